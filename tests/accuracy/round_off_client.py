"""Runs in float32 whose round-off is unlike white noise. It prints the error over its limit.

| Case | What it has |
| --- | --- |
| dipole | A receiver near the null of a dipole, whose field fills little of the grid |
| vector | The same, with the velocity's two components in one array |
| row | The mean along a row in which two plane waves nearly cancel |
| basin | Round-off that grows at the few nodes around a source |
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
NX, NZ, STEPS, TOLERANCE, IMBALANCE = {
    "dipole": (640, 640, 60, 1e-3, 3e-5), "vector": (896, 896, 60, 1e-3, 4.5e-5),
    "row": (8192, 32, 200, 1e-3, 1e-4), "basin": (1024, 1024, 500, 1.6e-5, 0),
    "shot": (256, 256, 60, 1e-3, 1)}[case]
own, X, Z = NX // 2, NX // 4, 3 * NZ // 4
rows = sbx.Box((own * comm.rank, 0, 0), (own, 1, NZ))
columns = sbx.Box((0, 0, NZ // 2 * comm.rank), (NX, 1, NZ // 2))
x, z = np.ix_(np.arange(own) + own * comm.rank - X, np.arange(NZ) - Z)
radius = np.hypot(x, z)
a, modulus, kept = (np.full((own, NZ), value, np.float32) for value in (1, 0.25, 0.8))
source = ((x == 0) | (case == "row")) * (1.0 * (z == -1) + (IMBALANCE - 1) * (z == 1))
if case == "basin":
    a[radius < 1.5], modulus[radius < 1.5], source = 1.18, 0.075, 1.0 * (radius == 0)
    kept[(radius < 3.5) | (radius > 16)] = 1
if case == "row":
    kept[...] = 1


def solve(compress: Any) -> tuple[Any, Any, float]:
    """Gives what has a bound, the square of what that is relative to, and the estimate."""
    p, q, slope = np.zeros((3, own, NZ), np.float32)
    v = np.zeros((own, NZ, 2), np.float32)
    vx, vz = (v[..., i] if case == "vector" else np.zeros_like(p) for i in (0, 1))
    lines, pattern, peaks = np.zeros(columns.extent, np.float32), source.astype(np.float32), [0.0]
    of_p, of_q = np.array([a, a / a]) / (a * a + 1) / np.sqrt(modulus)

    def advance(amplitudes: Any) -> None:
        there.exchange(p[:, None], lines)
        back.exchange(np.roll(lines, -1, 0) - lines, slope[:, None])
        vx[...] = kept * (vx + slope)
        vz[...] = kept * (vz + (np.roll(q, -1, 1) - q))
        before = np.roll(vx, 1, 0)
        before[0] = comm.sendrecv(vx[-1].copy(), 1 - comm.rank, source=1 - comm.rank)
        rate = modulus * (a * (vx - before) + (vz - np.roll(vz, 1, 1)))
        rate += np.float32(amplitudes[0]) * pattern
        p[...] += a * rate
        q[...] += rate

    def in_energy_norm() -> Any:
        return np.array([vx, vz, of_p * p + of_q * q], float)

    def energy() -> float:
        return float(np.sum(in_energy_norm()**2))

    def sample() -> list[float]:
        mean = comm.allreduce(p[:, Z].sum(dtype=float) / NX)
        return [] if comm.rank else [mean if case == "row" else p[X, Z]]

    with sbx.Run(comm, steps=STEPS, tolerance=TOLERANCE, compress=compress, progress=False) as run:
        there = run.plan_transpose(np.float32, rows, columns)
        back = run.plan_reverse(there)
        arrays = {"v": v.reshape(own, -1)} if case == "vector" else {"vx": vx, "vz": vz}
        for name, values in {"p": p, "q": q, **arrays}.items():
            run.protect_field(name, values[:, None], (NX, 1, values.shape[1]),
                              sbx.Box(rows.origin, (own, 1, values.shape[1])))
        run.no_inputs()
        run.output_steps(every=10)
        run.solve(advance=advance, energy=energy,
                  sources=lambda step: [min(step / 30, 1)**2 * math.sin(step / 4.8)],
                  traces=None if case == "basin" else sbx.Traces([0][comm.rank:], sample),
                  after_step=lambda step: peaks.append(comm.allreduce(energy())))
        estimate = run.statistics().error_estimate
        if case == "basin":
            return np.array(comm.allgather(in_energy_norm())), max(peaks), estimate
        trace = comm.bcast(run.traces())
        return trace, 4 * np.sum(trace**2), estimate


(exact, size, _), (lossy, _, estimate) = solve("off"), solve("always")
if comm.rank == 0:
    print(json.dumps({"error": math.sqrt(np.sum((lossy - exact)**2) / size) / TOLERANCE,
                      "estimate": estimate}))
