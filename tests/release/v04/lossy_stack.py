"""Shots with lossy exchanges count their steps in `Bytes` that they hand on.

Usage: lossy_stack.py FOLDER COMPRESS SHOT... With "always", the shot b stops after step 60.
"""
import os
import signal
import sys

import numpy as np
from mpi4py import MPI

import sbx

comm, (folder, compress, *shots) = MPI.COMM_WORLD, sys.argv[1:]
stack = np.zeros(1)

for shot in shots:
    u = np.random.default_rng(comm.rank).normal(size=(1, 8, 8))

    def after_step(steps_done: int) -> None:
        stack[0] += 1
        if (compress, shot, steps_done) == ("always", "b", 60):
            os.kill(os.getpid(), signal.SIGUSR1)

    with sbx.exit_on_error(), sbx.Run(comm, steps=300, progress=False,
                                      compress="always" if compress == "always" else "off",
                                      checkpoint_folder=f"{folder}/{shot}") as run:
        there = run.plan_alltoallv(u.dtype, comm, [32, 32], [0, 32], [32, 32], [0, 32])
        run.protect_field("u", u, (2, 8, 8), ((comm.rank, 0, 0), u.shape))
        run.protect_bytes("stack", stack.tobytes,
                          lambda saved: np.copyto(stack, np.frombuffer(saved)))
        run.solve(advance=lambda _: there.exchange(u.copy(), u), after_step=after_step,
                  energy=lambda: float(np.sum(u * u)))
if comm.rank == 0:
    print(int(stack[0]))
