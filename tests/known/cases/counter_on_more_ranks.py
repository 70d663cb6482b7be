"""Every rank counts the terms of its image, in Bytes whose load replaces. From 2 ranks to 3, the new rank keeps the count of step 0,
though all saved ranks had the same other one. Exit 0, no warning, a wrong mean. Right: refused, or the right mean. With `control` the ranks stay."""
import glob, os, signal, subprocess, sys, tempfile

PREFIX = os.environ["SBX_PREFIX"]


def start(work, ranks, prefix=PREFIX, **env):
    """One start of this file, on two machines."""
    command = f"timeout -k 3 60 mpirun -q --allow-run-as-root --oversubscribe --bind-to none --mca mpi_yield_when_idle 1 -n {ranks}"
    wrapper = 'SBX_MACHINE=m$((OMPI_COMM_WORLD_RANK*2/OMPI_COMM_WORLD_SIZE)) exec "$@"'
    env |= {"ON_RANK": "1", "OMP_NUM_THREADS": "1", "PYTHONPATH": glob.glob(prefix + "/lib/python3*/*-packages")[0], "LD_LIBRARY_PATH": prefix + "/lib"}
    code = subprocess.run([*command.split(), "sh", "-c", wrapper, "sh", sys.executable, os.path.abspath(__file__), *sys.argv[1:]],
                          cwd=work, env=os.environ | env, stdin=subprocess.DEVNULL).returncode
    print(f"-- {ranks} ranks: exit code {code}", flush=True)
    return code


if "ON_RANK" not in os.environ:
    with tempfile.TemporaryDirectory() as work:
        assert start(work, 2, STOP="1") == 75
        sys.exit(start(work, 2 if "control" in sys.argv else 3) not in (0, 64) or os.path.exists(work + "/wrong"))

import numpy as np
from mpi4py import MPI
import sbx

world, N, STEPS = MPI.COMM_WORLD, 12, 40
a, b = N * world.rank // world.size, N * (world.rank + 1) // world.size
u = np.ones((b - a, N, N))

image, terms = np.zeros(N), np.zeros(1)


def add_term():
    image[a:b] += (u * u).mean((1, 2))
    terms[0] += 1


def protect(run):
    run.protect_bytes("image", image.tobytes, lambda saved: np.add(image, np.frombuffer(saved), out=image))
    run.protect_bytes("terms", terms.tobytes, lambda saved: np.copyto(terms, np.frombuffer(saved)))


def result():
    return world.allreduce(image / terms)


def after_step(n):
    add_term()
    if n == 10 and "STOP" in os.environ:
        os.kill(os.getpid(), signal.SIGUSR1)


with sbx.exit_on_error(), sbx.Run(world, steps=STEPS, checkpoint_folder="out", progress=False) as run:
    run.protect_field("u", u, (N, N, N), sbx.Box((a, 0, 0), u.shape))
    run.no_inputs()
    protect(run)
    run.solve(advance=lambda _: np.negative(u, out=u), energy=lambda: float((u * u).sum()), after_step=after_step)
mean = result()
if world.rank == 0:
    print("the mean of u^2 is 1, and the run gives", mean)
    if not np.allclose(mean, 1):
        open("wrong", "w").close()
