"""Starts a Python client under mpirun in a temporary folder. Each rank is a machine, unless `per` says otherwise."""
import atexit, glob, json, os, shutil, subprocess, sys, tempfile

PREFIX, CONTROL = os.environ["SBX_PREFIX"], "control" in sys.argv[1:]
PRELUDE = '''
import json, os, signal, sys, numpy as np
from mpi4py import MPI
import sbx
comm, get = MPI.COMM_WORLD, json.loads(sys.argv[1]).get
machine = comm.rank // get("per", 1)
os.environ.update(SBX_MACHINE=f"m{machine}", SBX_STORE=f"stores/{machine}")
GRID, T = tuple(get("grid", (24, 24, 24))), np.dtype(get("type", "f8")).type
def slab(axis):
    first, extent = [0, 0, 0], list(GRID)
    first[axis] = GRID[axis] * comm.rank // comm.size
    extent[axis] = GRID[axis] * (comm.rank + 1) // comm.size - first[axis]
    return sbx.Box(tuple(first), tuple(extent))
def d2(a, axis): return np.roll(a, 1, axis) + np.roll(a, -1, axis) - 2 * a
def tell(**figures):
    if comm.rank == 0: print("told", json.dumps(figures), flush=True)
'''


def folder():
    made = tempfile.mkdtemp()
    atexit.register(shutil.rmtree, made, True)
    return made


def start(program, ranks=2, preload=False, seconds=90, cwd=None, **words):
    env = dict(os.environ, PYTHONPATH=glob.glob(PREFIX + "/lib/python3*/*-packages")[0], OMP_NUM_THREADS="1",
               OPENBLAS_NUM_THREADS="1", LD_LIBRARY_PATH=PREFIX + "/lib")
    command = ["timeout", "-k", "5", str(seconds), "mpirun", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none",
               "--mca", "btl", "self,vader", "--mca", "mpi_yield_when_idle", "1", "-n", str(ranks)]
    if preload: command += ["-x", f"LD_PRELOAD={PREFIX}/lib/libsbx_preload.so"]
    done = subprocess.run([*command, "/usr/bin/python3", "-c", PRELUDE + program, json.dumps(words)], env=env,
                          cwd=cwd or folder(), text=True, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    told = [json.loads(line[5:]) for line in done.stdout.splitlines() if line.startswith("told ")]
    if os.environ.get("VERBOSE"): print(done.stdout)
    return done.returncode, told[-1] if told else {}, done.stdout


def end(is_right, figure):
    print(figure)
    sys.exit(0 if is_right else 1)
