"""Appends `frame(step)` up to a given step. Usage: FOLDER STEPS [erase].

The series "kept" stays. With `erase`, the series "scratch" is erased after the run's end.
"""
import sys

import numpy as np
from numpy.typing import NDArray

GRID = (6, 4, 5)


def frame(step: int) -> NDArray[np.float64]:
    return np.asarray(np.cos(0.1 * step + np.arange(np.prod(GRID)))).reshape(GRID)


def main(folder: str, steps: int, erase: bool) -> None:
    import sbx
    from mpi4py import MPI

    comm = MPI.COMM_WORLD
    first, end = (GRID[0] * rank // comm.size for rank in (comm.rank, comm.rank + 1))
    box = ((first, 0, 0), (end - first, *GRID[1:]))
    with sbx.exit_on_error(), sbx.Run(comm, steps=steps, checkpoint_folder=folder,
                                      checkpoint_every_steps=5,
                                      checkpoint_fingerprint="cosines") as run:
        kept = sbx.Series(run, "kept", "f8", GRID, box)
        scratch = sbx.Series(run, "scratch", "f8", GRID, box)

        def append(steps_done: int) -> None:
            for series in kept, scratch:
                series.append(steps_done - 1, frame(steps_done - 1)[first:end])

        run.no_test_steps()
        run.solve(lambda step: None, after_step=append)
        if erase:
            scratch.erase(0, steps)


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]), "erase" in sys.argv[3:])
