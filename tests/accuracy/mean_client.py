"""An MPI client that prints, for each way to a Laplacian, how much of the error is the box's mean.

The audit of traces takes it that no exchange kicks that mean, which would then drift for ever.
"""
import json
from collections.abc import Callable
from typing import Any, Literal

import numpy as np
import scipy.fft

import sbx
from tests.accuracy.traced_client import Array, comm, second_difference, slab

GRID, SPACING, STEPS = [64, 24, 20], (1, 1, 1), 700
BOX = slab(GRID, 0)


def plan_laplacian(run: sbx.Run, way: Any) -> Callable[[Array, Array], None]:
    if way == "fft":
        return run.plan_fft(float, GRID, SPACING, BOX).plan_laplacian().apply
    if way != "plans":
        terms = [sbx.Term(axis, "second") for axis in range(3)]
        return run.plan_derivatives(float, GRID, SPACING, BOX, terms, way).apply
    lines = np.zeros(slab(GRID, 1).extent)
    out = run.plan_transpose(float, BOX, slab(GRID, 1))
    back = run.plan_reverse(out)

    def apply(u: Array, result: Array) -> None:
        out.exchange(u, lines)
        back.exchange(second_difference(lines, 0), result)
        result += second_difference(u, 1) + second_difference(u, 2)
    return apply


def solve(way: str, compress: Literal["off", "always"]) -> Array:
    x, y, z = np.ix_(*(2 * np.pi * scipy.fft.fftfreq(n) for n in GRID))
    k2 = x**2 + y**2 + z**2
    white = np.fft.fftn(np.random.default_rng(1).normal(size=GRID))
    u = np.fft.ifftn(white * k2 * np.exp(-k2)).real[BOX.origin[0]:][:BOX.extent[0]].copy()
    previous, force = u.copy(), np.zeros_like(u)

    def step(_: int) -> None:
        laplacian(u, force)
        previous[...], u[...] = u.copy(), 2 * u - previous + force / 10

    def energy() -> float:
        laplacian(previous, force)
        return float(np.sum(10 * (u - previous)**2 - u * force))

    with sbx.Run(comm, steps=STEPS, compress=compress, memory_bytes=1 << 26) as run:
        laplacian = plan_laplacian(run, way)
        run.protect_field("u", u, GRID, BOX)
        run.protect_field("previous", previous, GRID, BOX)
        run.solve(step, energy)
    return np.concatenate(comm.allgather(u))


errors = {way: solve(way, "always") - solve(way, "off")
          for way in ("plans", "transposes", "edges", "fft")}
if comm.rank == 0:
    print(json.dumps({way: abs(error.mean()) / error.std() for way, error in errors.items()}))
