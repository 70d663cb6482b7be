"""Strings with a source and traces: loops.py FOLDER [untested].

If the folder's name ends in "sums", the output also adds to an image, a stream and a series. It
prints the step that it began at, and writes FOLDER.npz.
"""
import sys
from pathlib import Path

import numpy as np
from mpi4py import MPI

import sbx

N, STEPS = 8, 60
GRID = (N, N, N)
folder = Path(sys.argv[1])
has_sums = folder.name.endswith("sums")
comm = MPI.COMM_WORLD
first, end = N * comm.rank // comm.size, N * (comm.rank + 1) // comm.size
rows, columns = sbx.Box((first, 0, 0), (end - first, N, N)), ((0, first, 0), (N, end - first, N))
x, y, z = np.ogrid[first:end, :N, :N]
u = (x + 1) / (3 + y + N * z)
v, force, image = (np.zeros_like(u) for _ in range(3))
lines = np.zeros(columns[1])


def find_force() -> None:
    out.exchange(u, lines)
    back.exchange((np.roll(lines, 1, 0) + np.roll(lines, -1, 0) - 2.1 * lines) / 4, force)


def step(steps_done: int) -> None:
    find_force()
    v[...] += force + (x == 2) / (steps_done + 1)
    u[...] += v


def energy() -> float:
    find_force()
    return float(np.sum(v**2 - (u - v) * force) / 2)


def write(steps_done: int) -> None:
    if has_sums:
        image[...] += u * u
        log.append(steps_done, f"{steps_done},")
        frames.append(steps_done, u)


with sbx.exit_on_error(), sbx.Run(
        comm, steps=STEPS, compress="lossless", checkpoint_folder=folder, progress=False,
        checkpoint_every_steps=10, checkpoint_fingerprint="strings" * has_sums) as run:
    out = run.plan_transpose(u.dtype, rows, columns)
    back = run.plan_reverse(out)
    run.protect_field("u", u, GRID, rows)
    run.protect_field("v", v, GRID, rows)
    run.no_inputs()
    if has_sums:
        run.protect_image("image", image, GRID, rows)
        log, frames = sbx.Stream(run, "log"), sbx.Series(run, "frames", u.dtype, GRID, rows)
    traces = sbx.Traces(range(first, end), lambda: u[:, 1, 1])
    began: list[int] = []
    if "untested" in sys.argv:
        run.no_test_steps()
    run.solve(step, energy, traces, before_steps=began.append, after_step=write)
    table = run.traces()
    parts = comm.gather([u, v, image, *(map(frames.read, frames.steps) if has_sums else [])])
if parts and table is not None:
    np.savez(folder, arrays=np.concatenate(parts, 1), traces=table)
    print(*began)
