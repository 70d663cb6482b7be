"""Four teams of `world.rank % 4` run on four machines under `sbx run`, with no archive. One machine dies.

A copy of every piece is on a machine that has ranks, so the job must finish. But the ranks are spread anew, a team
lands on machines that hold none of its shot's pieces, and the job ends with 64.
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
Path("client.py").write_text('''
import os, time, numpy as np, sbx
from mpi4py import MPI
world = MPI.COMM_WORLD; sbx.join_job(world, "independent"); shot = world.rank % 4; c = world.Split(shot); u = np.zeros((1, 8, 8))
def body(n):
    time.sleep(.03)
    if n == 60 and world.rank == 7 and not os.path.exists("killed"):
        open("killed", "w").close(); time.sleep(1); os.kill(int(open(f"/proc/{os.getppid()}/stat").read().rsplit(")")[-1].split()[1]), 9)   # The node of this rank
with sbx.exit_on_error(), sbx.Run(c, steps=200, compress="lossless", checkpoint_folder=f"shot{shot}", checkpoint_every_steps=20, progress=False) as run:
    run.protect_field("u", u, (c.size, 8, 8), ((c.rank, 0, 0), u.shape)); run.no_inputs()
    run.solve(sources=lambda n: [1.], advance=lambda s: np.add(u, s[0], out=u), energy=lambda: float(np.sum(u * u)), after_step=body)
assert (u == 200).all()
''')
done = subprocess.run(["timeout", "150", PREFIX / "bin/sbx", *"run --machines 4 --ranks 8 --store stores --".split(), sys.executable, "client.py"], capture_output=True, text=True)
print(*[line for line in dict.fromkeys(done.stderr.splitlines()) if line.startswith("sbx")][-8:], f"exit {done.returncode}", sep="\n")
sys.exit(done.returncode != 0 or not Path("killed").exists())
