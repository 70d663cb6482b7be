"""A shot on strings along x: shot.py FOLDER LAST_STEP [STIFFNESS [FINGERPRINT]].

It prints the step that it began at, and a sum of the last state. If the folder's name starts with
"loop", sbx takes no test steps.
"""
import sys
from pathlib import Path

import numpy as np
from mpi4py import MPI

import sbx

folder, last = Path(sys.argv[1]), int(sys.argv[2])
stiffness = float(sys.argv[3]) if len(sys.argv) > 3 else 0.25
N = 8
comm = MPI.COMM_WORLD
first, end = N * comm.rank // comm.size, N * (comm.rank + 1) // comm.size
rows = sbx.Box((first, 0, 0), (end - first, N, N))
columns = sbx.Box((0, first, 0), (N, end - first, N))
x, y, z = np.ogrid[first:end, :N, :N]
u = np.cos(2 * np.pi * x / N) * np.cos(0.1 * (N * y + z))
v, force, lines = np.zeros_like(u), np.zeros_like(u), np.zeros(columns.extent)


def find_force() -> None:
    out.exchange(u, lines)
    back.exchange(stiffness * (np.roll(lines, 1, 0) + np.roll(lines, -1, 0) - 2.1 * lines), force)


def step(steps_done: int) -> None:
    find_force()
    v[...] += force + np.exp(-((steps_done - 30) / 8) ** 2) * (x == 2)
    u[...] += v


def energy() -> float:
    find_force()
    return float(np.sum(v**2 - (u - v) * force) / 2)


with sbx.exit_on_error(), sbx.Run(comm, steps=120, compress="always", checkpoint_folder=folder,
                                  checkpoint_fingerprint="".join(sys.argv[4:])) as run:
    out = run.plan_transpose(u.dtype, rows, columns)
    back = run.plan_reverse(out)
    # Not in the order of their names, which is the order that today's records have.
    run.protect_field("v", v, (N, N, N), rows)
    run.protect_field("u", u, (N, N, N), rows)
    starts: list[int] = []
    if folder.name.startswith("loop"):
        run.no_inputs()
        run.no_test_steps()
    run.solve(step, energy, before_steps=starts.append, last_step=last)
total = comm.allreduce(float(np.sum(u**2)))
if comm.rank == 0:
    print(*starts, total)
