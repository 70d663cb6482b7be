"""The head of a Python solver with transposes: vibrating strings. Its first argument is
`compress`."""
HEAD = """
import os, signal, sys
import numpy as np
from mpi4py import MPI
import sbx
N, STEPS = 16, 60
comm = MPI.COMM_WORLD
first, end = N * comm.rank // comm.size, N * (comm.rank + 1) // comm.size
grid, box = (N, N, N), ((first, 0, 0), (end - first, N, N))
columns = (0, first, 0), (N, end - first, N)
x, y, z = np.ogrid[first:end, :N, :N]
u = np.cos(2 * np.pi * x / N) * np.cos(0.01 * (N * y + z))
v, force, lines = np.zeros_like(u), np.zeros_like(u), np.zeros(columns[1])
def find_force():
    out.exchange(u, lines)
    back.exchange(0.25 * (np.roll(lines, 1, 0) + np.roll(lines, -1, 0)) - 0.51 * lines, force)
def advance(amplitudes):
    find_force()
    v[...] += force
    u[...] += v
def energy():
    find_force()
    return float(np.sum(v**2 - (u - v) * force) / 2)
def result(*numbers):
    if comm.rank == 0:
        print("result", *numbers)
with sbx.exit_on_error(), sbx.Run(comm, steps=STEPS, checkpoint_folder="out",
                                  compress=sys.argv[1]) as run:
    out = run.plan_transpose(u.dtype, box, columns)
    back = run.plan_reverse(out)
    run.protect_field("u", u, grid, box)
    run.protect_field("v", v, grid, box)
    run.no_inputs()
"""
