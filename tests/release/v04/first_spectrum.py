"""A plain field that begins as a spectrum: first_spectrum.py FOLDER LAST_STEP."""
import sys

import numpy as np
import sbx
from mpi4py import MPI

GRID = 6, 6, 6
rows = 6 // MPI.COMM_WORLD.size
first = rows * MPI.COMM_WORLD.rank
box = sbx.Box((first, 0, 0), (rows, 6, 6))
u = np.sin(np.arange(6**3) ** 2).reshape(GRID)[first:first + rows] + 0j
psi = np.zeros_like(u)


def advance(amplitudes: object) -> None:
    psi[...] *= 1j


with sbx.exit_on_error(), sbx.Run(MPI.COMM_WORLD, steps=int(sys.argv[2]), compress="lossless",
                                  checkpoint_folder=sys.argv[1], checkpoint_copies=1,
                                  progress=False) as run:
    fft = run.plan_fft(complex, GRID, (1, 1, 1), box)
    fft.forward(u, psi.reshape(fft.spectrum_shape))
    run.protect_field("psi", psi, GRID, box)
    run.solve(advance=advance, energy=lambda: float(np.sum(abs(psi) ** 2)))
