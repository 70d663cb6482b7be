"""A tracer that drifts by a cell a step. Usage: FILE FOLDER JSON

Each of `flips` is a step, a bit, and the start in which that bit of one value flips, or -1 for all.
With a `source`, the tracer begins at 0, and gets that much in each step from step 200 on.
"""
import json
import sys
from pathlib import Path

import numpy as np
import sbx
from mpi4py import MPI

comm, out, words = MPI.COMM_WORLD, Path(sys.argv[1]), json.loads(sys.argv[2])
GRID, BOX = (8, 4, 8), ((4 * comm.rank, 0, 0), (4, 4, 8))
with open(out.with_name(f"starts{comm.rank}"), "ab") as starts:
    starts.write(b".")
    start = starts.tell() - 1
u = np.full(BOX[1], 0 if "source" in words else 0.3, "f4")
right, inputs = u.copy(), [0.0]


def energy():
    return float(np.sum(np.square(u, dtype=float)))


def move(field, n):
    field[...] = np.roll(field, 1, 2)
    field[:, :, 0] += np.float32(words.get("source", 0) * (n >= 200))


def step(n):
    before = energy()
    move(u, n)
    inputs[0] += energy() - before
    for when, bit, in_start in words["flips"]:
        if n == when and comm.rank == 1 and in_start in (start, -1):
            u.view("u4")[2, 2, 0] ^= np.uint32(1 << bit)


def report():
    net_input, inputs[0] = inputs[0], 0.0
    return energy(), net_input


with sbx.exit_on_error(), sbx.Run(comm, steps=300, checkpoint_folder=out, compress="round_off",
                                  checkpoint_every_steps=100, progress=False) as run:
    run.protect_field("u", u, GRID, BOX)
    run.no_inputs()
    run.solve(step, energy=energy, report=report)
for n in range(300):
    move(right, n)
off, size = (comm.allreduce(np.sum(np.square(part, dtype=float))) for part in (u - right, right))
if comm.rank == 0:
    out.with_name("result").write_text(str((off / size) ** 0.5))
