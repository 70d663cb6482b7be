"""Shots hand a stack on as `Bytes`, beside a log that begins with the time.

Usage: stacks.py FOLDER solves|loops|clears|rounds stops|ends SHOT...
"""
import os
import signal
import sys
import time
from typing import Any

import numpy as np
from mpi4py import MPI

import sbx

comm, (folder, habit, ending, *shots) = MPI.COMM_WORLD, sys.argv[1:]
STEPS = 1000
rows = 6 // comm.size
stack, stops = np.zeros(1), [signal.SIGUSR1] * (ending == "stops")
header = b"2 ranks\n" * (habit == "clears")  # As from C's sbx_protect_memory.
copy: dict[str, Any] = {"per_rank": "copy"} if hasattr(sbx.Run, "no_inputs") else {}
note: dict[str, Any] = {"is_note": True} if hasattr(sbx.Run, "no_inputs") else {}

for shot in map(int, shots):
    u, log = np.zeros((rows, 1, 4)), [time.time_ns().to_bytes(8, "little")]

    def step(n: int) -> None:
        u[...] += 1

    def energy() -> float:
        return float(np.sum(u * u))

    def add(steps_done: int) -> None:
        stack[0] += shot
        if shot == 100 and stops:
            os.kill(os.getpid(), stops.pop())

    with sbx.exit_on_error(), sbx.Run(comm, steps=STEPS, progress=False, compress="off",
                                      checkpoint_folder=f"{folder}/{shot}") as run:
        run.protect_field("u", u, (6, 1, 4), ((comm.rank * rows, 0, 0), u.shape))
        stack *= habit != "clears"
        run.protect_bytes("stack", lambda: header + stack.tobytes(),
                          lambda saved: np.maximum(stack, np.frombuffer(saved[-8:]), out=stack),
                          **copy)
        run.protect_bytes("log", lambda: b"".join(log), log.append, **note)
        run.solve(step, energy, after_step=add)
if comm.rank == 0:
    print(int(stack[0]))
