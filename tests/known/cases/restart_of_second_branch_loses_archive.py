"""An archived run with no fingerprint, under sbx run. Between jobs its folder is restored from a
fresh backup, so each job gets a branch. From the third job on, one machine's ranks are lost once.
Right: each stop exits with 75. Happens, not in every job: the run's own archive is said to hold
"another run's checkpoint", and the stop exits with 70."""
import os
import subprocess
import sys
import tempfile
from pathlib import Path

if "INSIDE" not in os.environ:
    os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], os.environ | {"INSIDE": "1"})
os.system("ip link set lo up")
PREFIX = Path(os.environ["SBX_PREFIX"])
scratch = tempfile.TemporaryDirectory()
os.chdir(scratch.name)
os.environ.update(PYTHONPATH=str(next(PREFIX.glob("lib/python3*/*-packages"))), OPENBLAS_NUM_THREADS="1")
Path("client.py").write_text('''
import os, signal, sys, time, numpy as np, sbx
from mpi4py import MPI
c = MPI.COMM_WORLD; stop, die = map(int, sys.argv[1:]); u = np.zeros((1, 8, 8))
def body(n):
    if n == die and c.rank == 1 and not os.path.exists(f"died{n}"):
        open(f"died{n}", "w").close(); time.sleep(.5); os.kill(os.getppid(), 9); time.sleep(5)
    if n == stop: os.kill(os.getpid(), signal.SIGUSR1)
    time.sleep(.04)
with sbx.exit_on_error(), sbx.Run(c, steps=200, compress="lossless", checkpoint_folder="a", checkpoint_archive="archive", checkpoint_every_steps=3, progress=False) as run:
    run.protect_field("u", u, (c.size, 8, 8), ((c.rank, 0, 0), u.shape)); getattr(run, "no_inputs", int)()
    run.solve(sources=lambda n: [1.], advance=lambda s: np.add(u, s[0], out=u), energy=lambda: float(np.sum(u * u)), after_step=body)
''')
os.mkdir("a")
LAUNCH = "run --machines 3 --spares 1 --ranks 3 --timeout 2 --store stores --".split()
for stop in range(20, 100, 20):
    die = stop - 11 if stop > 40 else 0
    done = subprocess.run(["timeout", "-k", "3", "40", PREFIX / "bin/sbx", *LAUNCH, sys.executable, "client.py", str(stop), str(die)], capture_output=True, text=True)
    print(stop, "->", done.returncode, flush=True)
    if done.returncode != 75:
        sys.exit("\n".join(line for line in done.stderr.splitlines() if line.startswith("sbx")))
    os.system("cp -a a backup; rm -r a; cp -r backup a; rm -r backup")
