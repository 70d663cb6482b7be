"""A fading field with a body. Each word after the folder adds a fault, or a line that sbx asks for.
lines_client.c and lines_client.f90 are the same program."""

import os
import sys

import numpy as np
from mpi4py import MPI
from numpy.typing import NDArray

import sbx

N, STEPS = 8, 20
GRID = (N, N, N)
folder, words = sys.argv[1], set(sys.argv[2:])
comm: MPI.Comm = MPI.COMM_WORLD
if "join" in words:
    sbx.join_job(comm, "independent")
if "teams" in words:
    folder += str(comm.rank)
    comm = MPI.COMM_SELF
first, count = N * comm.rank // comm.size, N // comm.size
rows, columns = sbx.Box((first, 0, 0), (count, N, N)), sbx.Box((0, first, 0), (N, count, N))
u, lines, c = np.ones(rows.extent), np.zeros(columns.extent), np.full(rows.extent, 0.9)
image = np.zeros(rows.extent)
total, clock = np.array([float("other_start" in words)]), np.array([os.getpid()])
starts: list[int] = []


def advance(amplitudes: object) -> None:
    out.exchange(u, lines)
    back.exchange(lines, u)
    u[...] *= c


def open_run(folder: str) -> sbx.Run:
    return sbx.Run(comm, steps=STEPS, compress="always", checkpoint_folder=folder,
                   checkpoint_copies=1, progress=False, block_tolerance=1e-3 * ("blocks" in words))


def protect_memory(name: str, values: NDArray[np.generic], is_note: bool = False) -> None:
    run.protect_bytes(name, values.tobytes, is_note=is_note,
                      per_rank=("copy" if "copy" in words else
                                "share" if "share" in words else "undeclared"),
                      load=lambda saved: np.copyto(values, np.frombuffer(saved, values.dtype)))


def note_start(steps_done: int) -> None:
    starts.append(steps_done)
    total[0] += "early" in words


def after_step(step: int) -> None:
    global c
    total[0] += step
    image[...] += step * (comm.rank * u.size + np.arange(u.size).reshape(u.shape))
    if step == 5 and "edit" in words:
        c[-1, -1, -1] += comm.rank
    if step == 5 and "move" in words:
        c = c + comm.rank
    if step == 6 and "save_next" in words:
        run.save_next()
    if step == 10 and "for_good" in words:
        run.end_here()
    if step == 10 and "for_now" in words:
        run.end_here("for_now")
    if step == 10 and "fails" in words:
        raise sbx.Error("as asked", sbx.Exit.HALTED)


with sbx.exit_on_error(), open_run(folder) as run:
    out = run.plan_transpose(float, rows, columns)
    back = run.plan_reverse(out)
    run.protect_field("u", u, GRID, rows, in_space="in_space" in words)
    if "image" in words:
        run.protect_image("image", image, GRID, rows)
    if "sum" in words:
        protect_memory("total", total)
    if "clock" in words:
        protect_memory("clock", clock, "note" in words)
    if "fft" in words:
        fft = run.plan_fft(complex, GRID, (1, 1, 1), rows)
        fft.forward(u.astype(complex), np.zeros(fft.spectrum_shape, complex))
    if "input" in words:
        run.input("c", c)
    if "follow" in words:
        run.input("c", lambda: c)
    if "no_inputs" in words:
        run.no_inputs()
    run.solve(advance=advance, energy=lambda: float(np.sum(u * u)), before_steps=note_start,
              after_step=after_step)
    if "image" in words:
        total[0] = image[-1, -1, -1]
    if MPI.COMM_WORLD.rank == 0:
        print(starts[-1], run.steps_done(), int(total[0]), run.statistics().lossy_uses)
