"""Solves 260 shots but one, and then a run that sums them. Usage: survey.py FOLDER SHOT"""
import os
import sys

import numpy as np
from mpi4py import MPI

import sbx

os.chdir(sys.argv[1])
u, stack, image = np.zeros((3, 1, 1, 1))
WHERE = (1, 1, 1), ((0, 0, 0), (1, 1, 1))


def open_run(folder: str) -> sbx.Run:
    run = sbx.Run(MPI.COMM_WORLD, steps=1, checkpoint_folder=folder, checkpoint_copies=1,
                  compress="off", progress=False)
    u[...] = 0
    run.protect_field("u", u, *WHERE)
    run.no_inputs()
    return run


def advance(amplitudes: object) -> None:
    u[...] += 1


def add(steps_done: int) -> None:
    image[...] += stack


def energy() -> float:
    return float(np.sum(u * u))


with sbx.exit_on_error():
    for shot in range(260):
        if shot != int(sys.argv[2]):
            with open_run(f"shot{shot}") as run:
                run.solve(advance=advance, energy=energy)
            stack += u
    with open_run("stack") as run:
        run.protect_image("image", image, *WHERE)
        run.solve(advance=advance, energy=energy, after_step=add)
print(int(image.sum()))
