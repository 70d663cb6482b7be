"""A solver with no test steps moves a slow tracer in every second step, in place. It swaps no buffers.

The program is sound, and must run. It is refused as one that swaps its arrays. Control: every fourth step.
"""
from _ranks import CONTROL, judge, result

judge(2)

import os

import numpy as np
import sbx
from mpi4py import MPI

comm, PERIOD = MPI.COMM_WORLD, 4 if CONTROL else 2
u, tracer = np.zeros((2, 8, 8, 8))


def step(n):
    u[...] += 1
    if n % PERIOD == 0:
        tracer[...] += u


with sbx.exit_on_error(), sbx.Run(comm, steps=100, checkpoint_folder=os.environ["WORK"] + "/out", checkpoint_fingerprint="tracer") as run:
    for name, values in ("u", u), ("tracer", tracer):
        run.protect_field(name, values, (16, 8, 8), ((8 * comm.rank, 0, 0), u.shape))
    run.no_test_steps()
    run.solve(step)
result((tracer == sum(range(1, 101, PERIOD))).all(), "the run has finished")
