"""Each machine has its own output folder at one path. A job is stopped, and rank 0's machine is lost before the next.
The same command on the other three is refused until it gets a fingerprint. With `control` the folder is shared.
"""
import os, subprocess, sys, tempfile
from pathlib import Path
PREFIX = Path(os.environ["SBX_PREFIX"])
os.environ.update(PYTHONPATH=str(next(PREFIX.glob("lib/python3*/*-packages"))), OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1")
scratch = tempfile.TemporaryDirectory()
PROGRAM = '''
import ctypes, os, signal, sys, time
machines, stop, control = eval(sys.argv[1]); me = machines[int(os.environ["OMPI_COMM_WORLD_RANK"])]
os.environ.update(SBX_MACHINE=f"m{me}", SBX_STORE=f"stores/{me}"); os.makedirs(f"disk{me}", exist_ok=True); os.makedirs("data", exist_ok=True)
assert ctypes.CDLL(None).unshare(0x20000) == 0 and os.system(f"mkdir -p disk0; mount --make-rprivate / && mount --bind disk{0 if control else me} data") == 0
import numpy as np, sbx
from mpi4py import MPI
comm = MPI.COMM_WORLD; u, image = np.zeros((2, 12 // comm.size, 4, 4)); where = (12, 4, 4), ((comm.rank * len(u), 0, 0), u.shape)
def body(n):
    if n % 10 == 0 and comm.rank == 0: os.makedirs("data/out", exist_ok=True); open(f"data/out/snap{n}", "w").close()
    if n == stop: os.kill(os.getpid(), signal.SIGUSR1); time.sleep(.3)
with sbx.exit_on_error(), sbx.Run(comm, steps=200, checkpoint_folder="data/out", checkpoint_every_steps=10, progress=False) as run:
    run.protect_field("u", u, *where); run.no_inputs()
    run.solve(sources=lambda n: [1.], advance=lambda s: np.add(u, s[0], out=u), energy=lambda: float(np.sum(u * u)), after_step=body)
'''
os.chdir(scratch.name)
Path("client.py").write_text(PROGRAM)
for machines, stop in (((0, 1, 2, 3), 50), ((1, 2, 3), 0)):
    done = subprocess.run([*f"mpirun -q --allow-run-as-root --oversubscribe --bind-to none -n {len(machines)}".split(), sys.executable, "client.py",
                           repr((machines, stop, "control" in sys.argv))])
sys.exit(done.returncode != 0)
