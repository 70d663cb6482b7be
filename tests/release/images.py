"""Sums a field into an image under each norm: images.py FOLDER STOP_AT [NORM BOUND].

Each bound is 0.01 unless it is given. It prints the steps at which its passes began.
"""
import os
import signal
import sys

import numpy as np
from mpi4py import MPI
from numpy.typing import NDArray

import sbx

GRID = (4, 16, 16)
BOX = sbx.Box((0, 0, 0), GRID)
bounds = dict.fromkeys(["absolute", "relative", "l2", "gradient"], 0.01)
if len(sys.argv) > 3:
    bounds[sys.argv[3]] = float(sys.argv[4])
u = np.sin(np.arange(np.prod(GRID)) ** 2.0).reshape(GRID)
images = {norm: np.zeros(GRID) for norm in bounds}


def advance(amplitudes: NDArray[np.float64]) -> None:
    u[...] = np.roll(u, 1)
    for image in images.values():
        image += u


def after_step(step: int) -> None:
    if step == int(sys.argv[2]):
        os.kill(os.getpid(), signal.SIGTERM)


with sbx.exit_on_error(), sbx.Run(MPI.COMM_WORLD, steps=200, checkpoint_folder=sys.argv[1],
                                  checkpoint_copies=1, progress=False) as run:
    run.protect_field("u", u, GRID, BOX)
    for norm, image in images.items():
        run.protect_field(norm, image, GRID, BOX, norm=norm,  # type: ignore[arg-type]
                          bound=bounds[norm])
    run.no_inputs()
    run.solve(advance=advance, energy=lambda: float(np.sum(u * u)), after_step=after_step,
              before_steps=print)
