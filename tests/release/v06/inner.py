"""inner.py FOLDER STEPS [inside | series]. Release 0.6 made inner.tar.xz with `inside`, and solved
a run in every step. `series` is what such a program does now."""
import sys
from pathlib import Path

import numpy as np
from mpi4py import MPI

import sbx

folder, steps, way = Path(sys.argv[1]), int(sys.argv[2]), sys.argv[3]
GRID = (1, 1, 4)
BOX = ((0, 0, 0), GRID)


def solve(name: str, last_step: int, is_outer: bool) -> None:
    u = np.zeros(GRID)
    with sbx.Run(MPI.COMM_WORLD, steps=last_step, checkpoint_folder=folder / name, progress=False,
                 checkpoint_fingerprint=name, checkpoint_copies=1, compress="off") as run:
        run.protect_field("u", u, GRID, BOX)
        run.no_inputs()
        frames = sbx.Series(run, "frames", u.dtype, GRID, BOX) if way == "series" else None

        def after_step(n: int) -> None:
            if frames is not None:
                frames.append(n, u)
            elif is_outer:
                solve(f"inner{n}", 1, False)

        run.solve(sources=lambda n: [1.0], advance=lambda s: np.add(u, s[0], out=u),
                  energy=lambda: float(np.sum(u * u)), after_step=after_step)
    print(u.max())


with sbx.exit_on_error():
    solve("outer", steps, True)
