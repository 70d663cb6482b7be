"""A solver sums the displacement from its velocity, and protects it under the `l2` norm with a bound of 1e-2. The job is stopped once.

docs/library.md offers that for "a result that the step only adds to", and docs/checkpoint-codec.md says that the
bound holds over all restarts together. So the last displacement must be within 1e-2 of an unbroken run's. The waves
die away, and the ground comes nearly back to rest. The control is not stopped.
"""
import os
import signal
import sys
import tempfile
from pathlib import Path

from _job import CONTROL, run

import numpy as np

GRID, STEPS, BOUND = (32, 16, 16), 1200, 1e-2
X = np.indices(GRID)
STIFFNESS = 0.01 * (1.5 + np.sin(X[0] / 5) * np.cos(X[2] / 4))
KICK = np.random.default_rng(1).normal(size=GRID)


def advance(stress, velocity, displacement, stiffness):
    velocity += stress - 0.01 * velocity
    stress -= stiffness * velocity
    displacement += velocity


if "rank" in sys.argv:
    import sbx
    from mpi4py import MPI

    comm = MPI.COMM_WORLD
    box = sbx.Box((16 * comm.rank, 0, 0), (16, 16, 16))
    velocity, stiffness = (a[box.origin[0]:][:16].copy() for a in (KICK, STIFFNESS))
    stress, displacement = 0 * velocity, 0 * velocity

    def stop_once(steps_done):
        if steps_done == 60 and comm.rank == 0 and Path("stop").exists():
            Path("stop").unlink()
            os.kill(os.getpid(), signal.SIGUSR1)

    with sbx.exit_on_error(), sbx.Run(comm, steps=STEPS, checkpoint_folder="out") as job:
        job.protect_field("stress", stress, GRID, box)
        job.protect_field("velocity", velocity, GRID, box)
        job.protect_field("displacement", displacement, GRID, box, "l2", BOUND)
        job.input("stiffness", stiffness)
        job.solve(advance=lambda _: advance(stress, velocity, displacement, stiffness), after_step=stop_once,
                  energy=lambda: float(np.sum(stress ** 2 / stiffness + velocity ** 2 + stress * velocity)))
    np.save(f"part{comm.rank}", displacement)
    sys.exit()

with tempfile.TemporaryDirectory() as work:
    if not CONTROL:
        Path(work, "stop").touch()
    for wanted in [0] if CONTROL else [75, 0]:
        code, output = run(work, 2, sys.executable, Path(__file__).resolve(), "rank")
        print(output)
        if code != wanted:
            print(f"ended with {code}")
            sys.exit(1)
    got = np.concatenate([np.load(f"{work}/part{rank}.npy") for rank in range(2)])
exact = 0 * KICK, KICK.copy(), 0 * KICK
for _ in range(STEPS):
    advance(*exact, STIFFNESS)
error = np.linalg.norm(got - exact[2]) / np.linalg.norm(exact[2]) / BOUND
print(f"exit 0; the displacement errs by {error:.2f} x its bound")
sys.exit(bool(error > 1))
