"""Each rank counts its own samples, and the load replaces. Equal boxes give equal shares. bytes.md: "A resume is refused if a load
drops a share". From 4 ranks to 2 it exits with 0 and a wrong mean. Right: refused. With `control` the ranks stay."""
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
        assert start(work, 4, STOP="1") == 75
        sys.exit(start(work, 4 if "control" in sys.argv else 2) not in (0, 64) or os.path.exists(work + "/wrong"))

import numpy as np
from mpi4py import MPI
import sbx

world, N, STEPS = MPI.COMM_WORLD, 12, 40
a, b = N * world.rank // world.size, N * (world.rank + 1) // world.size
u = np.ones((b - a, N, N))

total, samples = np.zeros(1), np.zeros(1)


def add_term():
    total[0] += (u * u).sum()
    samples[0] += u.size


def protect(run):
    run.protect_bytes("total", total.tobytes, lambda saved: np.add(total, np.frombuffer(saved), out=total))
    run.protect_bytes("samples", samples.tobytes, lambda saved: np.copyto(samples, np.frombuffer(saved)))


def result():
    return world.allreduce(total) / world.allreduce(samples)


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
