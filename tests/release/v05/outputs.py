"""Sums the numbers of the steps that have output: outputs.py FOLDER STEPS ARCHIVE.

It prints the sum, and the steps given up.
"""
import sys
from pathlib import Path

import numpy as np
from mpi4py import MPI

import sbx

comm, steps = MPI.COMM_WORLD, int(sys.argv[2])
u, total = np.zeros((2, 1, 1, 4))
where = (comm.size, 1, 4), ((comm.rank, 0, 0), u.shape)
with sbx.exit_on_error(), sbx.Run(
        comm, steps=steps, compress="off", checkpoint_folder=Path(sys.argv[1]), progress=False,
        checkpoint_archive=Path(sys.argv[3]), checkpoint_fingerprint="outputs") as run:
    run.protect_field("u", u, *where)
    run.protect_image("total", total, *where)
    run.output_steps(every=10, at=[steps])
    run.solve(sources=lambda n: [1.0], advance=lambda s: np.add(u, s[0], out=u),
              energy=lambda: float(np.sum(u * u)), after_step=lambda n: np.add(total, n, out=total))
    given_up = run.statistics().steps_given_up
if comm.rank == 0:
    print(int(total.max()), given_up)
