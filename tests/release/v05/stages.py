"""Sums an earlier run's last field in two steps: stages.py FOLDER STEPS_OF_THE_EARLIER_RUN.

It reads that from a series if the folder is named so, and else from memory.
"""
import sys
from pathlib import Path

import numpy as np
from mpi4py import MPI

import sbx

comm = MPI.COMM_WORLD
u, v, total = np.zeros((3, 1, 1, 4))
where = (comm.size, 1, 4), ((comm.rank, 0, 0), u.shape)
series: list[sbx.Series] = []


def after_step(n: int) -> None:
    if len(series) == 1:
        series[0].append(n, u)
    else:
        total[...] += series[0].read(series[0].steps[-1]) if sys.argv[1].endswith("series") else u


for name, w, steps in ("first", u, int(sys.argv[2])), ("second", v, 2):
    with sbx.exit_on_error():
        run = sbx.Run(comm, steps=steps, compress="off", progress=False,
                      checkpoint_folder=Path(sys.argv[1], name), checkpoint_fingerprint=name)
        run.protect_field("w", w, *where)
        run.protect_image("total", total, *where)
        series.append(sbx.Series(run, "frames", u.dtype, *where))
        run.solve(sources=lambda n: [1.0], advance=lambda s: np.add(w, s[0], out=w),
                  energy=lambda: float(np.sum(w * w)), after_step=after_step)
if comm.rank == 0:
    print(int(total.max()))
