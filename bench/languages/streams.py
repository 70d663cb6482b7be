"""Times a stream through each language, with each rank as a machine:

    PYTHONPATH=build/python mpirun -n 4 python3 -m bench.languages.streams SCRATCH_FOLDER

A cost is a whole run's time less that of the same run with no frames. Each file is checked.
"""

import os
import shutil
import sys
from pathlib import Path
from statistics import median

import numpy as np
from mpi4py import MPI

from tests.stream.loops import write_and_check

ROUNDS = 3
FRAMES = {"a line": (8, 50_000, 1), "4 KiB": (8, 10_000, 2), "16 MiB": (128, 30, 2)}
comm = MPI.COMM_WORLD
os.environ["SBX_MACHINE"] = f"m{comm.rank}"
folder = Path(sys.argv[1]) / "stream-bench"


def plain(side: int, steps: int, output: int) -> float:
    """What a program does without sbx: it gathers on rank 0, which writes, and syncs at the end."""
    own, whole = np.ones(side**3 // comm.size), np.ones(side**3)
    began = MPI.Wtime()
    with open(folder / "movie" if comm.rank == 0 else os.devnull, "wb") as file:
        for n in range(steps if output else 0):
            file.write(b"%d\n" % n)
            if output > 1:
                comm.Gather(own, whole)
                file.write(whole.data)
        file.flush()
        if comm.rank == 0:
            os.fsync(file)
    return float(MPI.Wtime() - began)


def seconds(way: str, side: int, steps: int, output: int) -> float:
    if comm.rank == 0:
        folder.mkdir(parents=True)
    comm.Barrier()
    taken = (plain(side, steps, output) if way == "plain" else
             write_and_check(way, folder, side, side, steps, output))
    if comm.rank == 0:
        shutil.rmtree(folder)
    return taken


for frame, (nodes, count, kind) in FRAMES.items():
    for name in "plain", "cpp", "c", "fortran", "python":
        costs = [1e6 * (seconds(name, nodes, count, kind) - seconds(name, nodes, count, 0)) / count
                 for _ in range(ROUNDS)]
        if comm.rank == 0:
            print(f"{frame}, {name}: {median(costs):.1f} us a step "
                  f"({min(costs):.1f} to {max(costs):.1f})", flush=True)
