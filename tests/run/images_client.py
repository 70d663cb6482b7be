"""Shots whose field counts its steps, and whose image is the sum of the fields. So it is known
exactly. Each word after the folder chooses a loop, a layout, an event or a mistake."""

import os
import sys
from typing import Any

import numpy as np
from mpi4py import MPI
from numpy.typing import NDArray

import sbx

comm, folder, words = MPI.COMM_WORLD, sys.argv[1], sys.argv[2:]
GRID, STEPS = (6, 4, 2), 20
axis = 1 if "columns" in words else 2 if "some_empty" in words else 0
origin, extent = [0, 0, 0], list(GRID)
origin[axis] = GRID[axis] * comm.rank // comm.size
extent[axis] = GRID[axis] * (comm.rank + 1) // comm.size - origin[axis]
box = origin, extent
weights = np.arange(48.0).reshape(GRID)[tuple(slice(a, a + n) for a, n in zip(*box))].copy()
unit = 1j if "complex" in words else 1
image: NDArray[Any] = np.zeros(extent, np.complex64 if "complex" in words else np.float32)
shots = [1, 3] if "dropped_shot" in words else [1, 2, 3]
calls = 0


def take_shot(run: sbx.Run, shot: int) -> None:
    u: NDArray[Any] = image if "overlap" in words else np.zeros(extent)

    def add_term(steps_done: int) -> None:
        if "no_image" not in words:
            image[...] += unit * u
        if "nan" in words:
            image[weights == 0] = np.nan
        if (shot, steps_done) == (3, 12) and "stop" in words:
            run.save_next()
        if (shot, steps_done) == (3, 15) and "stop" in words:
            comm.Barrier()
            os._exit(75)

    def advance(amplitudes: NDArray[np.float64]) -> None:
        global calls
        calls += 1
        u[...] += amplitudes[0] * weights
        if "in_step" in words:
            add_term(0)

    def before_steps(steps_done: int) -> None:
        image[...] += (steps_done == 0 and "first_term" in words) * weights + ("early" in words)

    run.protect_field("u", u, GRID, box, "energy", weights=np.ones(1, u.dtype))
    if "no_image" not in words:
        run.protect_image("image", image, GRID, box)
    if "nan" in words:
        run.allow_nan("image")
    run.input("weights", weights)
    if "no_test_steps" in words:
        run.no_test_steps()
    run.solve(sources=lambda step: [shot], advance=advance, energy=lambda: float(np.sum(u * u)),
              before_steps=before_steps, after_step=add_term)


with sbx.exit_on_error():
    for strength in shots:
        with sbx.Run(comm, steps=STEPS, compress="always" if "lossy" in words else "lossless",
                     checkpoint_folder=f"{folder}/{strength}", checkpoint_copies=1,
                     checkpoint_fingerprint=str(strength) if "no_test_steps" in words else "",
                     checkpoint_every_steps=12, progress=False) as opened:
            take_shot(opened, strength)
due = (unit * sum(shots) * STEPS * (STEPS + 1) / 2 + len(shots) * ("first_term" in words)) * weights
is_right = np.array_equal(image, np.where((weights == 0) & ("nan" in words), np.nan, due), True)
wrong_ranks = comm.allreduce(int(not is_right))
if comm.rank == 0:
    print("wrong" if wrong_ranks else "right", calls)
