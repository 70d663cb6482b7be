"""Starts small Python clients of sbx. Each rank is a machine with a store of its own."""
import atexit, glob, os, shutil, subprocess, sys, tempfile
from pathlib import Path
PREFIX = Path(os.environ["SBX_PREFIX"])
CONTROL = any("control" in word for word in sys.argv[1:])
ROOT = Path(tempfile.mkdtemp(prefix="late-"))
atexit.register(shutil.rmtree, ROOT, True)
MPIRUN = ["mpirun", "--oversubscribe", "--bind-to", "none", "--mca", "mpi_yield_when_idle", "1"]


def environment(prefix=PREFIX):
    return dict(os.environ, OMPI_ALLOW_RUN_AS_ROOT="1", OMPI_ALLOW_RUN_AS_ROOT_CONFIRM="1", OMP_NUM_THREADS="1",
                OPENBLAS_NUM_THREADS="1", PYTHONPATH=":".join(glob.glob(f"{prefix}/lib/python3*/*-packages")))


PRELUDE = """
import os, pickle, signal, sys, numpy as np, sbx
from mpi4py import MPI
comm, words = MPI.COMM_WORLD, sys.argv[1:]
if "SBX_STORE" not in os.environ:
    os.environ.update(SBX_MACHINE=f"m{comm.rank}", SBX_STORE=f"stores/{comm.rank}", SBX_HOLDER_WAIT_S="1")
u, v, image = np.zeros((3, 12 // comm.size, 4, 4))
where = (12, 4, 4), ((len(u) * comm.rank, 0, 0), u.shape)
def open_run(folder, steps=100, **options):
    run = sbx.Run(comm, steps=steps, checkpoint_folder=folder, progress=False, **options)
    run.no_inputs()
    return run
def count(w):
    return dict(sources=lambda n: [1.0], advance=lambda s: np.add(w, s[0], out=w), energy=lambda: float(np.sum(w * w)))
def swapping(run, w, seed=0):
    "Two ranks swap halves of an array in each step, which may lose bits."
    w[...] = np.random.default_rng([seed, comm.rank]).normal(size=w.shape)
    plan = run.plan_alltoallv(w.dtype, comm, [48, 48], [0, 48], [48, 48], [0, 48])
    run.protect_field("u", w, *where)
    return dict(advance=lambda _: plan.exchange(w.copy(), w), energy=count(w)["energy"])
def tell(*what):
    if comm.rank == 0:
        print(*what, flush=True)
"""


def start(program, job, *words, ranks=2, launcher=None, prefix=PREFIX):
    folder = ROOT / job
    folder.mkdir(exist_ok=True)
    (folder / "client.py").write_text(PRELUDE + program)
    command = [*(launcher or [*MPIRUN, "-n", ranks]), sys.executable, "client.py", *words]
    return subprocess.run(list(map(str, command)), cwd=folder, env=environment(prefix), text=True,
                          stdin=subprocess.DEVNULL, capture_output=True, timeout=120)


def said(result):
    return "\n".join(line for line in result.stderr.splitlines() if "sbx" in line or "Error" in line)[-1200:]
