"""Starts a program on two machines, several times on the same stores."""
import glob, os, subprocess, sys, tempfile

CONTROL = any("control" in word for word in sys.argv[1:])
PRELUDE = """
import os, sys, numpy as np, sbx
from mpi4py import MPI
comm, k = MPI.COMM_WORLD, int(sys.argv[1])
os.environ.update(SBX_MACHINE=f"m{comm.rank}", SBX_STORE=f"stores/{comm.rank}")
u, v, image = np.zeros((3, 6, 4, 4))
where = (12, 4, 4), ((6 * comm.rank, 0, 0), u.shape)
def open_run(folder, steps):
    run = sbx.Run(comm, steps=steps, checkpoint_folder=folder, progress=False, compress="off")
    getattr(run, "no_inputs", lambda: None)()
    return run
def count(w):
    return dict(sources=lambda n: [1.0], advance=lambda s: np.add(w, s[0], out=w),
                energy=lambda: float(np.sum(w * w)))
def protect(run):
    run.protect_field("v", v, *where)
    run.protect_image("image", image, *where)
"""


def check(program, starts, right, may_refuse=True):
    prefix = os.environ["SBX_PREFIX"]
    env = dict(os.environ, PYTHONPATH=glob.glob(prefix + "/lib/python3*/*-packages")[0],
               LD_LIBRARY_PATH=prefix + "/lib", OMP_NUM_THREADS="1")
    text = PRELUDE + program + "\ncomm.rank or print(image.flat[0])"
    with tempfile.TemporaryDirectory() as folder:
        for k in starts:
            done = subprocess.run(
                ["mpirun", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none", "--timeout",
                 "30", "--mca", "mpi_yield_when_idle", "1", "--mca", "btl", "self,vader", "-n", "2",
                 sys.executable, "-c", text, str(k)], cwd=folder, env=env, text=True, capture_output=True)
            print(f"start {k}: code {done.returncode}, image {done.stdout.strip()}", done.stderr[:600].strip())
            if done.returncode:
                sys.exit(done.returncode != 64 or not may_refuse)
    print(f"right is {right}; error {abs(float(done.stdout) / right - 1):.2f}")
    sys.exit(float(done.stdout) != right)
