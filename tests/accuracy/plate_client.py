"""An MPI client: sound in air, with a plane of steel at a cut between boxes like fitted ones.

Those are unequal, and in any order. Usage: plate_client.py SEED FOLDER, on four ranks.
"""
import hashlib
import json
import sys
from typing import Any

import numpy as np
import scipy.fft

import sbx
from tests.accuracy.traced_client import Array, comm

GRID, STEPS = [80, 40, 24], 400
draw = np.random.default_rng(int(sys.argv[1]))
parts = [(4, 1), (2, 2)][int(sys.argv[1]) % 2]
cuts = [[0, *(int(n * (i + draw.uniform(-0.15, 0.15)) / count) for i in range(1, count)), n]
        for n, count in zip(GRID, parts)]
seat = divmod(int(draw.permutation(comm.size)[comm.rank]), parts[1])
x, y = (slice(*along[at:at + 2]) for along, at in zip(cuts, seat))
box = sbx.Box((x.start, y.start, 0), (x.stop - x.start, y.stop - y.start, GRID[2]))

c2_dt2 = np.full(GRID, 0.1 * (340 / 5900)**2)
c2_dt2[cuts[0][1]] = 0.1
kx, ky, kz = np.ix_(*(2 * np.pi * scipy.fft.fftfreq(n) for n in GRID))
k2 = (kx**2 + ky**2 + kz**2)[..., :GRID[2] // 2 + 1]


def filtered(values: Array, gains: Array) -> Array:
    return np.asarray(scipy.fft.irfftn(gains * scipy.fft.rfftn(values)))


def energy_of(u: Array, v: Array, force: Array, where: Any = ...) -> float:
    return float(np.sum(v * v / c2_dt2[where] - (u - v) * force))


def solve(start: Array) -> tuple[Array, float]:
    u = start[x, y].copy()
    v, force = np.zeros_like(u), np.zeros_like(u)

    def advance(_: Array) -> None:
        laplacian.apply(u, force)
        v[...] += c2_dt2[x, y] * force
        u[...] += v

    def energy() -> float:
        laplacian.apply(u, force)
        return energy_of(u, v, force, (x, y))

    with sbx.Run(comm, steps=STEPS, compress="always", checkpoint_folder=sys.argv[2]) as run:
        laplacian = run.plan_fft(float, GRID, (1, 1, 1), box).plan_laplacian()
        run.protect_field("u", u, GRID, box)
        run.protect_field("v", v, GRID, box)
        run.solve(advance=advance, energy=energy)
        estimate = run.statistics().error_estimate
    whole = np.zeros((2, *GRID))
    whole[:, x, y] = u, v
    return comm.allreduce(whole), estimate


def error_of(state: Array, start: Array) -> float:
    u, v = start.copy(), np.zeros(GRID)
    peak = energy_of(u, v, filtered(u, -k2))
    for _ in range(STEPS):
        v += c2_dt2 * filtered(u, -k2)
        u += v
    u, v = state[0] - u, state[1] - v
    return float(np.sqrt(energy_of(u, v, filtered(u, -k2)) / peak))


first = filtered(draw.normal(size=GRID), np.exp(-2.5 * k2))
last, estimated = solve(first)
if comm.rank == 0:
    print(json.dumps({"error": error_of(last, first), "estimate": estimated,
                      "digest": hashlib.sha256(last.tobytes()).hexdigest()}))
