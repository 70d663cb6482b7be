"""Stores two frames before its first step: two_frames.py FOLDER COMPRESS."""
import sys
from pathlib import Path

import numpy as np
from mpi4py import MPI

import sbx

comm = MPI.COMM_WORLD
u = np.random.default_rng(comm.rank).normal(size=(6, 4, 4))
where = (12, 4, 4), ((6 * comm.rank, 0, 0), u.shape)
with sbx.exit_on_error(), sbx.Run(
        comm, steps=100, compress="off" if sys.argv[2] == "off" else "always", progress=False,
        checkpoint_folder=Path(sys.argv[1])) as run:
    plan = run.plan_alltoallv(u.dtype, comm, [48, 48], [0, 48], [48, 48], [0, 48])
    run.protect_field("u", u, *where)
    run.no_inputs()
    movie = sbx.Series(run, "movie", u.dtype, *where)

    def prepare(steps_done: int) -> None:
        if steps_done == 0:
            movie.append(0, 0 * u)
            movie.append(1, u)

    run.solve(advance=lambda _: plan.exchange(u.copy(), u), energy=lambda: float(np.sum(u * u)),
              before_steps=prepare, after_step=lambda n: movie.append(2, u) if n == 100 else None)
    assert movie.steps == [0, 1, 2]
