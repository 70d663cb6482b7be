"""Times the loop of tasks against solve: mpirun -n 2 python3 -m bench.languages.tasks [--cpu]

Each step is one pass over two arrays, with no exchange, so the loop's own cost shows the most.
The times are of whole runs, with their checks, and each answer is checked.
"""

import ctypes
from collections import defaultdict
from statistics import median

import numpy as np
from mpi4py import MPI

from bench.languages.clock import clock
from bench.rig import BUILD

ROUNDS = 5
WAYS = {"solve": (False, 0), "tasks": (True, 0), "with ghosts": (True, 1)}
comm = MPI.COMM_WORLD
loops = ctypes.CDLL(str(BUILD / "test-bin/liblanguage_loops.so"))


def seconds(language: str, by_tasks: bool, ghosts: int, side: int, steps: int) -> float:
    start = np.pad(np.random.default_rng(comm.rank).random((side * side, side)),
                   ((0, 0), (ghosts, ghosts)))
    u, v = start.copy(), np.zeros_like(start)
    begin = clock()
    getattr(loops, f"run_{language}")(by_tasks, comm.rank, comm.size, side, ghosts, steps,
                                      u.ctypes, v.ctypes)
    end = clock()
    assert steps % 4 == 1 and np.array_equal(v, start) and not u.any()
    return float(end - begin)


for box_side, step_count in (8, 20001), (128, 301):
    for name in "cpp", "c", "fortran":
        times = defaultdict(list)
        for _ in range(ROUNDS):
            for way, choice in WAYS.items():
                times[way].append(1e6 * seconds(name, *choice, box_side, step_count) / step_count)
        if comm.rank == 0:
            print(f"{name}, {box_side}^3 a rank, us a step:", ", ".join(
                f"{way} {median(own):.1f} ({min(own):.1f} to {max(own):.1f})"
                for way, own in times.items()), flush=True)
