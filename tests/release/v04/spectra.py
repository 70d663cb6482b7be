"""A complex field of a spectrum's size: spectra.py FOLDER USE LAST_STEP [in_space].

Each step adds a pattern to it. It is transformed `itself`, or as a `copy`, or it is a `summed`
spectrum, which no transform sees. An `unplanned` one is saved before there is an FFT, and is a
spectrum from step 5 on.
"""
import sys
from typing import Any

import numpy as np
import sbx
from mpi4py import MPI

GRID = 6, 6, 6
folder, use, last_step = sys.argv[1], sys.argv[2], int(sys.argv[3])
declaration: dict[str, Any] = {word: True for word in sys.argv[4:]}
whole = np.arange(6**3).reshape(GRID) * (1 + 2j)

with sbx.exit_on_error(), sbx.Run(MPI.COMM_WORLD, steps=20, checkpoint_folder=folder,
                                  checkpoint_fingerprint=use, checkpoint_copies=1,
                                  progress=False) as run:
    rows = 6 // MPI.COMM_WORLD.size
    first = rows * MPI.COMM_WORLD.rank
    box = sbx.Box((first, 0, 0), (rows, 6, 6))
    if use != "unplanned" or last_step > 5:
        fft = run.plan_fft(complex, GRID, (1, 1, 1), box)
    pattern = whole[first:first + rows]
    if use == "summed":
        pattern = whole[np.ix_(*map(fft.indices, range(3)))].reshape(box.extent)
    psi = np.zeros(box.extent, complex)
    run.protect_field("psi", psi, GRID, box, **declaration)

    def take(step: int) -> None:
        psi[...] += pattern
        if use != "unplanned":
            fft.forward(psi if use == "itself" else 0 * psi, np.zeros(fft.spectrum_shape, complex))
        elif step >= 5:
            fft.backward(psi.reshape(fft.spectrum_shape), np.zeros_like(psi))

    run.no_test_steps()
    run.solve(take, last_step=last_step)
assert np.array_equal(psi, last_step * pattern)
