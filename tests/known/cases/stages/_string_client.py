"""A string that is driven from a table of amplitudes. Usage: _string_client.py FOLDER JSON

`starts` has one entry for each start, and the last serves the rest. Its `edits` add to the table, and it may end at `kill` or `stop`.
`cut` gives other boxes, and `moved` moves that source.
"""
import json
import os
import signal
import sys
from pathlib import Path

import numpy as np
from mpi4py import MPI

import sbx

comm, out, words = MPI.COMM_WORLD, Path(sys.argv[1]), json.loads(sys.argv[2])
with open(out.with_name(f"starts{comm.rank}"), "ab") as starts:
    starts.write(b".")
    start = words["starts"][min(starts.tell(), len(words["starts"])) - 1]
STEPS, GRID = start.get("steps", 2600), (16 * comm.size, 4, 4)
CUT = start.get("cut", 16)
BOX = ((CUT * comm.rank, 0, 0), (32 - CUT if comm.rank else CUT, 4, 4))
table = np.zeros((STEPS, words.get("count", 2)))
table[words.get("onset", 0):, :1] = np.sin(0.05 * np.arange(STEPS))[words.get("onset", 0):, None]
for step, source, size, *ranks in words.get("pulses", []) + start.get("edits", []):
    if not ranks or comm.rank in ranks:
        table[step, source] += float(size)
whole = table.copy()
u, v, force = np.zeros((3, *BOX[1]))
u[3] = words.get("pluck", 0) * (comm.rank == 0)


calls = [0]


def sources(n):
    calls[0] += 1
    return comm.bcast(table[n]) if "collective" in words else table[n]


def advance(amplitudes):
    bend.apply(u, force)
    v[...] += 0.05 * force - 0.01 * u
    if comm.rank == comm.size - 1:
        for source, amplitude in enumerate(amplitudes):
            v[-2 - source // 16 - 3 * (source == start.get("moved")), source // 4 % 4, source % 4] += amplitude
    v[...] *= 1 - words.get("damping", 0)
    u[...] += v


def energy():
    bend.apply(u - v, force)
    return float(np.sum(v * v + u * (0.01 * (u - v) - 0.05 * force)))


def after_step(n):
    if calls[0] >= 0 and comm.rank == 0:
        print(f"sbx asked for {calls[0]} lists before step {n}", flush=True)
    calls[0] = -10 ** 9
    if n == words.get("mute"):
        table[:, 1] = 0
    if n == start.get("kill"):
        os.kill(os.getpid(), signal.SIGKILL)
    if n == start.get("stop") and comm.rank == 0:
        os.kill(os.getpid(), signal.SIGUSR1)


options = dict(compress="lossless", checkpoint_every_steps=500, progress=False) | words.get("options", {})
with sbx.exit_on_error(), sbx.Run(comm, steps=STEPS, checkpoint_folder=out, **options) as run:
    bend = run.plan_derivatives(u.dtype, GRID, (1, 1, 1), BOX, [sbx.Term(0, "second")])
    run.protect_field("u", u, GRID, BOX)
    run.protect_field("v", v, GRID, BOX)
    run.no_inputs()
    run.solve(advance=advance, sources=sources, after_step=after_step, energy=energy)
    got, u[...], v[...] = u.copy(), 0, 0
    u[3] = words.get("pluck", 0) * (comm.rank == 0)
    for row in whole:
        advance(row)
off = (comm.allreduce(np.sum((got - u) ** 2)) / comm.allreduce(np.sum(u ** 2))) ** 0.5
if comm.rank == 0:
    out.with_name("off").write_text(str(off))
