"""A float32 string that a Ricker wavelet drives from rest. Usage: FILE FOLDER JSON

Its energy and net input are summed in the type `sums`.
"""
import json
import sys
from pathlib import Path

import numpy as np
import sbx
from mpi4py import MPI

comm, out = MPI.COMM_WORLD, Path(sys.argv[1])
wide = np.dtype(json.loads(sys.argv[2])["sums"]).type
GRID, BOX = (32, 8, 8), ((16 * comm.rank, 0, 0), (16, 8, 8))
u, v, bent = np.zeros((3, *BOX[1]), "f4")
inputs = []


def sources(n):
    square = ((n - 200) / 20) ** 2
    return [(1 - 2 * square) * np.exp(-square)]


def force(field):
    bend.apply(field, bent)
    return np.float32(0.05) * bent - np.float32(0.01) * field


def advance(amplitudes):
    before = v[5, 1, 1]
    v[...] += force(u)
    if comm.rank == 1:
        v[5, 1, 1] += amplitudes[0]
        inputs.append(float(wide(amplitudes[0]) * (wide(before) + wide(v[5, 1, 1]))))
    u[...] += v


def energy():
    return float(np.sum(v.astype(wide) ** 2 - u * force(u - v).astype(wide)))


def report():
    net_input = sum(inputs, 0.0)
    inputs.clear()
    return energy(), net_input


with sbx.exit_on_error(), sbx.Run(comm, steps=200, checkpoint_folder=out, compress="round_off",
                                  checkpoint_every_steps=10, progress=False) as run:
    bend = run.plan_derivatives(u.dtype, GRID, (1, 1, 1), BOX, [sbx.Term(0, "second")])
    run.protect_field("u", u, GRID, BOX)
    run.protect_field("v", v, GRID, BOX)
    run.no_inputs()
    run.solve(advance=advance, sources=sources, energy=energy, report=report)
if comm.rank == 0:
    out.with_name("result").write_text("1")
