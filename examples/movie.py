"""Vibrating strings that write a movie and a table of their own, which follow the checkpoints.

    sbx run --machines 3 --ranks 3 --store stores -- python3 movie.py out

Kill or stop it at any time, and give the command again. The same works under `sbx node`.
"""

import sys

import numpy as np
from mpi4py import MPI
from numpy.typing import NDArray

import sbx

N, STEPS, EVERY = 32, 400, 10
comm = MPI.COMM_WORLD
first, end = N * comm.rank // comm.size, N * (comm.rank + 1) // comm.size
grid, box = (N, N, N), sbx.Box((first, 0, 0), (end - first, N, N))
x, y, z = np.ogrid[first:end, :N, :N]
u = np.cos(2 * np.pi * z / N) * np.cos(0.01 * (N * x + y))
v = np.zeros_like(u)


def force() -> NDArray[np.float64]:
    return np.asarray(0.25 * (np.roll(u, 1, 2) + np.roll(u, -1, 2)) - 0.51 * u)


def advance(amplitudes: object) -> None:
    v[...] += force()
    u[...] += v


def energy() -> float:
    return float(np.sum(v**2 - (u - v) * force()) / 2)


def write(n: int) -> None:
    movie.append_field(n, u.astype("<f4"), grid, box)
    table.append(n, f"{n},{comm.allreduce(np.abs(u).max(), MPI.MAX):.8f}\n")


layout = {"descr": "<f4", "fortran_order": False, "shape": (STEPS // EVERY + 1, *grid)}
header = b"\x93NUMPY" + bytes([1, 0, 118, 0]) + f"{layout!r:117}\n".encode()

with sbx.exit_on_error(), sbx.Run(comm, steps=STEPS, checkpoint_folder=sys.argv[1],
                                  checkpoint_every_steps=50) as run:
    run.protect_field("u", u, grid, box)
    run.protect_field("v", v, grid, box)
    run.no_inputs()
    run.output_steps(every=EVERY)
    movie, table = sbx.Stream(run, "movie.npy"), sbx.Stream(run, "peaks.csv")
    movie.append(movie.HEADER, header)
    movie.append_field(movie.HEADER, u.astype("<f4"), grid, box)
    table.append(table.HEADER, "# step,peak\n")
    run.solve(advance=advance, energy=energy, after_step=write)
    table.append(table.TRAILER, "# finished\n")
