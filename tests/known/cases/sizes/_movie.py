"""A rank that writes a movie to a stream, and notes what it reads and writes up to its first frame.

Usage: _movie.py FOLDER KEY=VALUE...
"""
import sys
from pathlib import Path

import numpy as np
from mpi4py import MPI

import sbx

out = Path(sys.argv[1])
keys = dict(n=256, last_step=0, every=1)
keys |= {key: int(value) for key, value in (word.split("=") for word in sys.argv[2:])}
N, comm = keys["n"], MPI.COMM_WORLD
first, end = N * comm.rank // comm.size, N * (comm.rank + 1) // comm.size
box = sbx.Box((first, 0, 0), (end - first, 1, N))
u = np.arange(first * N, end * N, dtype=np.float32).reshape(box.extent)


def moved_bytes():
    counts = dict(line.split(": ") for line in Path("/proc/self/io").read_text().splitlines())
    return int(counts["rchar"]) + int(counts["wchar"])


def film(n):
    if n % keys["every"] == 0:
        movie.append_field(n, u, (N, 1, N), box)
        moved.append(moved_bytes() - before)


before, moved = moved_bytes(), []
with sbx.exit_on_error(), sbx.Run(comm, steps=1000, checkpoint_folder=out,
                                  checkpoint_fingerprint="movie") as run:
    run.protect_field("u", u, (N, 1, N), box)
    movie = sbx.Stream(run, "movie.bin")
    run.no_test_steps()
    run.solve(step=lambda n: np.add(u, 1, out=u), after_step=film, last_step=keys["last_step"])
if comm.rank == 0:
    (out / "moved").write_text(str(moved[0]))
