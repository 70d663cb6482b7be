#!/usr/bin/python3
"""Two of three ranks make an MPI_Alltoall of their own, as for a boundary. Then all transpose out and back, each way on
its own duplicate of the world, as FFT libraries do. With the preload library, the run must end with
the plain program's answer. In the control, all ranks make the first call."""
from _job import CONTROL, PRELOAD, build, end, run

SOURCE = '''
import sys
import numpy as np
from mpi4py import MPI
import sbx

comm, N, STEPS = MPI.COMM_WORLD, 24, 50
P, size = comm.size, N // comm.size
boundary = comm.Split(0 if comm.rank < int(sys.argv[1]) else MPI.UNDEFINED)
out, back = comm.Dup(), comm.Dup()
box = sbx.Box((size * comm.rank, 0, 0), (size, N, N))
start = np.random.default_rng(comm.rank).normal(size=(2, *box.extent))
u, v = state = start.copy()

def all_to_all(among, sent):
    received = np.empty(sent.shape)
    among.Alltoall(np.ascontiguousarray(sent), received)
    return received

def force():
    lines = all_to_all(out, u.reshape(size, P, size, N).swapaxes(0, 1)).reshape(N, size, N)
    lines = 0.25 * (np.roll(lines, 1, 0) + np.roll(lines, -1, 0)) - 0.51 * lines
    return all_to_all(back, lines).reshape(P, size, size, N).swapaxes(0, 1).reshape(box.extent)

def advance(amplitudes):
    if boundary:
        all_to_all(boundary, u[0])
    v[...] += force()
    u[...] += v

for _ in range(STEPS):
    advance(None)
plain, state[...] = state.copy(), start
with sbx.exit_on_error(), sbx.Run(comm, steps=STEPS, compress="always", checkpoint_folder="out") as run:
    run.protect_field("u", u, (N, N, N), box)
    run.protect_field("v", v, (N, N, N), box)
    run.solve(advance=advance, energy=lambda: float(np.sum(v * v - (u - v) * force()) / 2))
if comm.rank == 0:
    print("result", np.linalg.norm(v - plain[1]) / np.linalg.norm(plain[1]))
'''
code, result = run(build(SOURCE, "py"), 3, 3 if CONTROL else 2, seconds=25, LD_PRELOAD=PRELOAD)
end(code == 0 and result[0] < 2e-3, "hung for 25 s" if code == 124 else f"exit {code}, error {result}")
