#!/usr/bin/python3
"""A linear implicit step iterates on sbx's FFT Laplacian until its residual is 1e-8 of the right side, which takes about
ten turns. The run must end within its tolerance, lossy or exact. The program gives
up after 1,000 turns; with no such limit it never ends. The control always takes twelve turns."""
from _job import CONTROL, build, end, run

SOURCE = '''
import sys
import numpy as np
from mpi4py import MPI
import sbx

comm, GRID, STEPS = MPI.COMM_WORLD, (32, 16, 16), int(sys.argv[3])
norm = lambda a: comm.allreduce(float(np.vdot(a, a))) ** 0.5

def force(field):
    result = np.empty_like(field)
    laplacian.apply(field, result)
    return 0.02 * (result - 0.01 * field)

def advance(amplitudes):
    """The implicit midpoint rule."""
    u, v = state
    mean = right = v + force(u) / 2
    for turn in range(1, 1001):
        residual = right + force(mean) / 4 - mean
        mean = mean + residual
        if turn == 12 if sys.argv[1] == "fixed" else not norm(residual) > 1e-8 * norm(right):
            break
    else:
        print("no convergence in 1000 turns", flush=True)
        comm.Abort(3)
    u += mean
    v[...] = 2 * mean - v

energy = lambda: float(np.sum(state[1] ** 2 - state[0] * force(state[0])) / 2)
with sbx.exit_on_error(), sbx.Run(comm, steps=STEPS, compress=sys.argv[2], checkpoint_folder="out") as run:
    box = run.decompose(GRID, "fft")
    laplacian = run.plan_fft(np.float64, GRID, (1, 1, 1), box).plan_laplacian()
    start = np.random.default_rng(comm.rank).normal(size=(2, *box.extent))
    state = start.copy()
    run.protect_field("u", state[0], GRID, box)
    run.protect_field("v", state[1], GRID, box)
    run.solve(advance=advance, energy=energy)
    result, state = state, start.copy()  # Outside a step, the FFT is exact.
    peak = comm.allreduce(energy())
    for _ in range(STEPS):
        advance(None)
    state -= result
    error = (comm.allreduce(energy()) / peak) ** 0.5
if comm.rank == 0:
    print("result", error / 1e-3)
'''
code, result = run(build(SOURCE, "py"), 2, "fixed" if CONTROL else "residual", "always", 50)
end(code == 0 and result[0] <= 1, f"exit {code}, error of {result} tolerances")
