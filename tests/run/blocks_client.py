"""A nonlinear solver, u' = laplacian(u) + u - u^3, by plans, by sbx's FFT or by MPI's own calls.
It is given a folder, the way, and options in JSON. It prints its results in JSON."""

import json
import os
import sys
from typing import Any

import numpy as np
from mpi4py import MPI
from numpy.typing import NDArray

import sbx

Array = NDArray[np.float64]
comm, (folder, way, given) = MPI.COMM_WORLD, sys.argv[1:]
options: dict[str, Any] = {"steps": 40, "compress": "always", "checkpoint_fingerprint": way}
options |= json.loads(given)
stop_at = options.pop("stop_at", None)
N = 24
GRID, part = (N, N, N), N // comm.size
rows = sbx.Box((part * comm.rank, 0, 0), (part, N, N))
columns = sbx.Box((0, part * comm.rank, 0), (N, part, N))
x, y, z = np.ix_(*[2 * np.pi * np.arange(N) / N] * 3)
k = np.ix_(*[2 * np.pi * np.fft.fftfreq(N, 1)] * 3)
# The blocks' sizes differ by orders of magnitude.
whole = np.sin(3 * y + np.cos(2 * z + x)) * np.exp(4 * np.sin(x) - 4)
mine = slice(rows.origin[0], rows.origin[0] + part)
u, lines, force = whole[mine].copy(), np.zeros(columns.extent), np.zeros(rows.extent)
worst_block = latest_block = 0.0


def second_derivative(values: Array, *axes: int) -> Array:
    return np.asarray(sum(np.fft.ifft(-k[axis]**2 * np.fft.fft(values, axis=axis), axis=axis).real
                          for axis in axes))


def by_transposes() -> None:
    global latest_block
    blocks = np.stack(np.split(u, comm.size, 1))
    out.exchange(u, lines) if way == "plans" else comm.Alltoall(blocks, lines)
    sent = [each[comm.rank] for each in comm.allgather(blocks)]
    latest_block = max(float(np.linalg.norm(got - due) / (np.linalg.norm(due) or 1))
                       for got, due in zip(np.split(lines, comm.size), sent))
    lines[...] = second_derivative(lines, 0)
    if way == "plans":
        back.exchange(lines, force)
    else:
        comm.Alltoall(lines, blocks)
        force[...] = np.concatenate(list(blocks), 1)
    force[...] += second_derivative(u, 1, 2)


def advance(amplitudes: Array) -> None:
    laplacian.apply(u, force) if way == "fft" else by_transposes()
    u[...] += 0.03 * (force + u - u**3)


def after_step(steps_done: int) -> None:
    global worst_block
    worst_block = max(worst_block, latest_block)
    if steps_done == stop_at:
        run.save_next()
    if steps_done - 3 == stop_at:
        comm.Barrier()
        os._exit(75)


np.seterr(all="ignore")
with sbx.exit_on_error(), sbx.Run(comm, checkpoint_folder=folder, **options) as run:
    if way == "fft":
        laplacian = run.plan_fft(float, GRID, (1, 1, 1), rows).plan_laplacian()
    if way == "plans":
        out = run.plan_transpose(float, rows, columns)
        back = run.plan_reverse(out)
        run.pair(out, back, 0, np.fft.ifft(-k[0].ravel()**2).real)
    run.protect_field("u", u, GRID, rows)
    run.solve(advance=advance, energy=lambda: float(np.sum(u * u)), after_step=after_step)
    totals = run.statistics()
for _ in range(options["steps"]):
    whole += 0.03 * (second_derivative(whole, 0, 1, 2) + whole - whole**3)
error = comm.allreduce(float(np.sum((u - whole[mine])**2)))**0.5 / np.linalg.norm(whole)
worst_block = comm.allreduce(worst_block, MPI.MAX)
if comm.rank == 0:
    print(json.dumps({"error": error, "worst_block": worst_block, "verdict": totals.verdict.tier,
                      "estimate": totals.error_estimate, "given_up": totals.steps_given_up,
                      "ratio": totals.bytes_raw / max(totals.bytes_sent, 1)}))
