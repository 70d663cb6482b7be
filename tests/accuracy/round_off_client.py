"""A float32 run whose round-off is unlike white noise. It prints a trace's error over its limit.

| Case | What it has |
| --- | --- |
| dipole | A receiver near the null of a dipole, whose field fills little of the grid |
| vector | The same, with the velocity's two components in one array |
| row | The mean along a row in which two plane waves nearly cancel |
| shot | A plain source beside the receiver, which is sound |
"""
import json
import math
import sys
from typing import Any

import numpy as np

import sbx
from tests.accuracy.one_mode_search import comm

case = sys.argv[1]
TOLERANCE = 1e-3
NX, NZ, STEPS, IMBALANCE = {"dipole": (640, 640, 60, 3e-5), "vector": (640, 640, 60, 4e-5),
                            "row": (2048, 32, 300, 1e-4), "shot": (256, 256, 60, 1)}[case]
own, X, Z = NX // 2, NX // 4, 3 * NZ // 4
rows = sbx.Box((own * comm.rank, 0, 0), (own, 1, NZ))
columns = sbx.Box((0, 0, NZ // 2 * comm.rank), (NX, 1, NZ // 2))
x, z = np.ix_(np.arange(own) + own * comm.rank - X, np.arange(NZ) - Z)
gap, kept = (5, 1) if case == "row" else (1, 0.8)
source = ((x == 0) | (case == "row")) * (1.0 * (z == -gap) + (IMBALANCE - 1) * (z == gap))


def wavelet(step: int) -> list[float]:
    s = ((step - 40) / 10)**2
    steady = min(step / 30, 1)**2 * math.sin(step / 4.8)
    return [(1 - 2 * s) * math.exp(-s) if case == "row" else steady]


def solve(compress: Any) -> tuple[Any, float]:
    """Gives the trace and the estimate."""
    p, slope = np.zeros((2, own, NZ), np.float32)
    v = np.zeros((own, NZ, 2), np.float32)
    vx, vz = (v[..., i] if case == "vector" else np.zeros_like(p) for i in (0, 1))
    lines, pattern = np.zeros(columns.extent, np.float32), source.astype(np.float32)

    def advance(amplitudes: Any) -> None:
        there.exchange(p[:, None], lines)
        back.exchange(np.roll(lines, -1, 0) - lines, slope[:, None])
        vx[...] = kept * (vx + slope)
        vz[...] = kept * (vz + (np.roll(p, -1, 1) - p))
        before = np.roll(vx, 1, 0)
        before[0] = comm.sendrecv(vx[-1].copy(), 1 - comm.rank, source=1 - comm.rank)
        p[...] += ((vx - before) + (vz - np.roll(vz, 1, 1))) / 4 + float(amplitudes[0]) * pattern

    def energy() -> float:
        return float(np.sum(np.array([vx, vz, 2 * p], float)**2))

    def sample() -> list[float]:
        mean = comm.allreduce(p[:, Z].sum(dtype=float) / NX)
        return [] if comm.rank else [mean if case == "row" else p[X, Z]]

    with sbx.Run(comm, steps=STEPS, tolerance=TOLERANCE, compress=compress, progress=False,
                 noise_share=1e-4) as run:
        there = run.plan_transpose(np.float32, rows, columns)
        back = run.plan_reverse(there)
        arrays = {"v": v.reshape(own, -1)} if case == "vector" else {"vx": vx, "vz": vz}
        for name, values in {"p": p, **arrays}.items():
            run.protect_field(name, values[:, None], (NX, 1, values.shape[1]),
                              sbx.Box(rows.origin, (own, 1, values.shape[1])))
        run.solve(advance=advance, energy=energy, sources=wavelet,
                  traces=sbx.Traces([0][comm.rank:], sample))
        return comm.bcast(run.traces()), run.statistics().error_estimate


(exact, _), (lossy, estimate) = solve("off"), solve("always")
if comm.rank == 0:
    error = np.linalg.norm(lossy - exact) / np.linalg.norm(exact) / (2 * TOLERANCE)
    print(json.dumps({"error": float(error), "estimate": estimate}))
