"""A folder with no fingerprint is copied from home to scratch for each job, at one path, with one archive and wiped disks.
The second job stops with 75, but its folder is not copied home.

The third job should go on from the archive's step. It ends with 64, since the archive holds the second job's branch, of
which this folder has no mark. A fingerprint is the way on.
"""
import os, subprocess, sys, tempfile
from pathlib import Path
if "INSIDE" not in os.environ:
    os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], os.environ | {"INSIDE": "1"})
os.system("ip link set lo up")
PREFIX = Path(os.environ["SBX_PREFIX"])
scratch = tempfile.TemporaryDirectory()
os.chdir(scratch.name)
os.environ.update(PYTHONPATH=str(next(PREFIX.glob("lib/python3*/*-packages"))), OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1")
MPIRUN = "mpirun -q --allow-run-as-root --oversubscribe --bind-to none --mca mpi_yield_when_idle 1 --mca btl tcp,self --mca btl_tcp_if_include lo -n".split()


def start(*words, ranks=2, before=(), limit=60):
    done = subprocess.run(["timeout", "-k", "3", str(limit), *map(str, before), *MPIRUN, str(ranks), sys.executable, "client.py", *map(str, words)], capture_output=True, text=True)
    print(*words, "->", done.returncode, done.stdout.strip(), "|", " / ".join(list(dict.fromkeys(done.stderr.splitlines()))[-2:]), flush=True)
    return done.returncode, done.stdout.strip()


Path("client.py").write_text('''
import os, signal, sys, time, numpy as np, sbx
from mpi4py import MPI
c = MPI.COMM_WORLD; os.environ.update(SBX_MACHINE=f"m{c.rank}", SBX_STORE=f"stores/{c.rank}")
out, steps, stop = sys.argv[1], int(sys.argv[2]), int(sys.argv[3]); u = np.zeros((1, 8, 8))
def body(n):
    if c.rank == 0 and n % 10 == 0: np.save(f"{out}/snap{n}", u)
    if n == stop: os.kill(os.getpid(), signal.SIGUSR1)
    time.sleep(.01)
os.makedirs(out, exist_ok=True)
with sbx.exit_on_error(), sbx.Run(c, steps=steps, compress="lossless", checkpoint_folder=out, checkpoint_archive=os.environ.get("ARCHIVE", ""), progress=False) as run:
    run.protect_field("u", u, (c.size, 8, 8), ((c.rank, 0, 0), u.shape)); run.no_inputs()
    run.solve(sources=lambda n: [1.], advance=lambda s: np.add(u, s[0], out=u), energy=lambda: float(np.sum(u * u)), after_step=body)
''')
os.environ["ARCHIVE"] = "archive"
assert start("a", 100, 5)[0] == 75
os.system("cp -a a home; rm -r a stores; cp -a home a")
assert start("a", 100, 45)[0] == 75
os.system("rm -r a stores; cp -a home a")
code = start("a", 100, 0)[0]
if code:
    os.environ["SBX_FINGERPRINT"] = "p"
    start("a", 100, 0)
sys.exit(code != 0)
