"""Sound by finite differences, whose receivers read one part of a split pressure.

It is given a folder. A first start stops on the way, and the next prints the steps given up.
"""
import os
import signal
import sys
from pathlib import Path

import numpy as np
from mpi4py import MPI
from numpy.typing import NDArray

import sbx

Array = NDArray[np.float32]
folder, SIDE = Path(sys.argv[1]), 368
stops = not folder.exists()
p, q, x, y = arrays = np.zeros((4, 1, SIDE, SIDE), np.float32)
i, j = np.ogrid[-SIDE // 2:SIDE // 2, -SIDE // 2:SIDE // 2]
spot = np.exp(-(i * i + j * j) / 9).astype(np.float32)


def ahead(values: Array, axis: int) -> Array:
    return np.roll(values, -1, axis) - values


def behind(values: Array, axis: int) -> Array:
    return values - np.roll(values, 1, axis)


def sources(n: int) -> list[float]:
    phase = ((n - 40) / 8)**2
    return [(1 - 2 * phase) * np.exp(-phase) if phase < 25 else 0.0]


def advance(amplitudes: Array) -> None:
    x[...] -= ahead(p + q, 1) / 2
    y[...] -= ahead(p + q, 2) / 2
    p[...] += np.float32(amplitudes[0]) * spot - behind(x, 1) / 2
    q[...] -= behind(y, 2) / 2


def energy() -> float:
    whole = p + q
    return float(np.sum(np.square(whole, dtype=float) + x * (x - ahead(whole, 1) / 2)
                        + y * (y - ahead(whole, 2) / 2)))


def after_step(n: int) -> None:
    if n == 100 and stops:
        os.kill(os.getpid(), signal.SIGUSR1)


with sbx.exit_on_error(), sbx.Run(MPI.COMM_WORLD, steps=400, compress="always", progress=False,
                                  checkpoint_folder=folder, checkpoint_copies=1) as run:
    for name, values in zip("pqxy", arrays):
        run.protect_field(name, values, values.shape, ((0, 0, 0), values.shape))
    run.no_inputs()
    run.solve(advance=advance, sources=sources, energy=energy, after_step=after_step,
              traces=sbx.Traces([0, 1], lambda: [p[0, 194, 184], p[0, 144, 234]]))
    print(run.statistics().steps_given_up)
