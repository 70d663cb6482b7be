"""A wave solver on mpi4py-fft's pencils, with its steps under a Run. Usage: FILE STEPS."""

import sys

import numpy as np
from mpi4py import MPI
from mpi4py_fft import PFFT, newDistArray

import sbx

GRID = (24, 25, 26)
comm = MPI.COMM_WORLD
fft = PFFT(comm, GRID, dtype=np.float32, planner_effort="FFTW_ESTIMATE")
cells, modes = fft.local_slice(False), fft.local_slice(True)
axes = [np.minimum(np.arange(n), n - np.arange(n)) / n for n in GRID]
k2 = sum((2 * np.pi * k) ** 2 for k in np.ix_(*(k[own] for k, own in zip(axes, modes))))
x, _, z = np.ogrid[cells]
courant2 = (0.1 * (2 + np.sin(2 * np.pi * z / GRID[2] + np.sin(2 * np.pi * x / GRID[0])))) ** 2
noise = np.random.default_rng(comm.rank).normal(size=newDistArray(fft, False).shape)
u = fft.backward(fft.forward(noise) * (k2 < 0.5)).copy()
v = np.zeros_like(u)


def step(steps_done: int) -> None:
    v[...] -= courant2 * fft.backward(k2 * fft.forward(u))
    u[...] += v


def energy() -> float:
    return float(np.sum(v**2 / courant2 + (u - v) * fft.backward(k2 * fft.forward(u)),
                        dtype=float) / 2)


with sbx.exit_on_error(), sbx.Run(comm, steps=50_000, compress="always") as run:
    box = sbx.Box([own.start for own in cells], u.shape)
    run.protect_field("u", u, GRID, box)
    run.protect_field("v", v, GRID, box)
    run.solve(step, energy, last_step=int(sys.argv[2]))
    seen = run.statistics()

parts = comm.gather(u.ravel())
if parts:
    np.concatenate(parts).tofile(sys.argv[1])
    print(f"{seen.bytes_raw / max(seen.bytes_sent, 1):.2f}x smaller")
fft.destroy()
