"""A rank of strings, which asks its job to stop once it has taken `calls` steps of any kind.

It notes in FOLDER.late how many it takes after that.
Usage: _strings.py FOLDER KEY=VALUE...
"""
import itertools
import signal
import sys
from pathlib import Path

import numpy as np
from mpi4py import MPI

import sbx

keys = dict(steps=2000, calls=0, validated=0, faintness=0.0, kept=0.9999, type="float64",
            tolerance=1e-3)
keys |= {key: type(keys[key])(value) for key, value in (w.split("=") for w in sys.argv[2:])}
N, comm = 48, MPI.COMM_WORLD
first, end = N * comm.rank // comm.size, N * (comm.rank + 1) // comm.size
rows = sbx.Box((first, 0, 0), (end - first, 1, N))
columns = sbx.Box((0, 0, first), (N, 1, end - first))
x, _, z = np.meshgrid(np.arange(first, end), [0], np.arange(N), indexing="ij")
u = np.cos(2 * np.pi * x / N) * np.where(z == N - 1, keys["faintness"] or 1, np.cos(0.1 * z))
u = u.astype(keys["type"])
v, force, lines = (np.zeros(box.extent, u.dtype) for box in (rows, rows, columns))
calls = itertools.count(1)


def find_force():
    there.exchange(u, lines)
    back.exchange(0.25 * (np.roll(lines, 1, 0) + np.roll(lines, -1, 0)) - 0.6 * lines, force)
    return force


def advance(amplitudes):
    call = next(calls)
    if call == keys["calls"]:
        signal.raise_signal(signal.SIGTERM)
    if call >= keys["calls"] > 0 and comm.rank == 0:
        Path(sys.argv[1] + ".late").write_text(str(call - keys["calls"]))
    v[...] = keys["kept"] * (v + find_force())
    u[...] += v


def energy():
    speed = v.astype(float)
    return float(np.sum(speed * speed - (u - speed) * find_force()))


with sbx.exit_on_error(), sbx.Run(comm, steps=keys["steps"], compress="always",
                                  validated=bool(keys["validated"]), tolerance=keys["tolerance"],
                                  checkpoint_folder=sys.argv[1]) as run:
    there = run.plan_transpose(u.dtype, rows, columns)
    back = run.plan_reverse(there)
    run.protect_field("u", u, (N, 1, N), rows)
    run.protect_field("v", v, (N, 1, N), rows)
    own = [0] if comm.rank == 0 else []
    traces = sbx.Traces(own, lambda: u[own, 0, -1]) if keys["faintness"] else None
    run.solve(advance=advance, energy=energy, traces=traces)
