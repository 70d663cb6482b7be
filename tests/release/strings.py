"""Vibrating strings along x.

Ranks hold slabs of x, so each step transposes to whole strings and back. Run it with
`mpirun -n 4 python3 strings.py`, or with checkpoints under `sbx run`.
"""

import numpy as np
from mpi4py import MPI

import sbx

N, STEPS = 32, 200
comm = MPI.COMM_WORLD
first, end = N * comm.rank // comm.size, N * (comm.rank + 1) // comm.size
rows = sbx.Box((first, 0, 0), (end - first, N, N))
columns = sbx.Box((0, first, 0), (N, end - first, N))
x, y, z = np.ogrid[first:end, :N, :N]
u = np.cos(2 * np.pi * x / N) * np.cos(0.01 * (N * y + z))
v, force, lines = np.zeros_like(u), np.zeros_like(u), np.zeros(columns.extent)


def find_force() -> None:
    out.exchange(u, lines)
    back.exchange(0.25 * (np.roll(lines, 1, 0) + np.roll(lines, -1, 0)) - 0.51 * lines, force)


def step(steps_done: int) -> None:
    find_force()
    v[...] += force
    u[...] += v


def energy() -> float:
    find_force()
    return float(np.sum(v**2 - (u - v) * force) / 2)


with sbx.exit_on_error(), sbx.Run(comm, steps=STEPS, tolerance=1e-3) as run:
    out = run.plan_transpose(u.dtype, rows, columns)
    back = run.plan_reverse(out)
    run.protect_field("u", u, (N, N, N), rows)
    run.protect_field("v", v, (N, N, N), rows)

    run.no_test_steps()
    run.solve(step, energy)

if comm.rank == 0:
    print(f"u = {u[0, 0, 0]:.6f}")
