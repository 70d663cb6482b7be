"""Searches for a run whose state passes the verdict and yet breaks the promise.

Usage: python3 -m tests.accuracy.twin_search FIRST_SEED COUNT [FAMILY [WIDENING]], on two ranks
that differ in SBX_MACHINE. It prints a line of JSON for each seed, and ends with 1 if a run broke
the promise.

The twin is one draw of the noise, so it may all but miss one mode. Each sheet here has one that
grows just enough to take the error a little past the tolerance. The field has none of it.
"""
import json
import math
import sys
from random import Random
from typing import Any

import numpy as np
from mpi4py import MPI
from numpy.typing import NDArray

import sbx

Array = NDArray[np.float64]
comm = MPI.COMM_WORLD
TOLERANCE = 1e-3
# A standing wave has two random numbers in a draw, and the others one. In `shear` one mode feeds
# another, whose energy then grows by a power of the time. `chain` has a third between them, and
# `closed_chain` is that with no damping, four times the steps and a tenth of the budget. Those two
# must be asked for.
FAMILIES = ("wave", "creep", "two_nodes", "shear")


def log_uniform(draw: Random, low: float, high: float) -> float:
    return math.exp(draw.uniform(math.log(low), math.log(high)))


def d2(values: Array, axis: int) -> Array:
    return np.asarray((np.roll(values, 1, axis) + np.roll(values, -1, axis)) - 2 * values)


class Sheet:
    """Its field is even along the second axis, and its modes are odd."""

    def __init__(self, draw: Random, family: str, widening: int) -> None:
        self.shape = nx, ny = 2 * widening * draw.randint(8, 32), 2 * widening * draw.randint(8, 32)
        self.swings = family == "wave"
        self.steps = draw.randint(150, 300)
        self.noise_share = draw.choice([1, log_uniform(draw, 1e-4, 1e-2)])
        self.damping = draw.choice([0, 1, 1, 1]) * log_uniform(draw, 0.01, 3) / self.steps
        if family == "closed_chain":
            family, self.steps, self.damping, self.noise_share = "chain", 4 * self.steps, 0, 0.1
        x, y = np.ix_(np.arange(nx), np.arange(ny) - (ny - 1) / 2)
        self.field = np.exp(-((x - 5)**2 + y * y) / 6) + np.cos(2 * np.pi * x / nx)

        def wave(along_y: int) -> Array:
            mode = np.sin(2 * np.pi * along_y * y / ny) * np.cos(
                2 * np.pi * draw.randint(1, 6) * x / nx + draw.uniform(0, 6))
            if family == "two_nodes":
                mode = np.sign(y) * (abs(y) == along_y + 0.5) * (x == draw.randrange(nx))
            return np.asarray(mode / np.linalg.norm(mode))

        fed = wave(draw.randint(1, 3))
        feeder = wave(draw.randint(4, 6)) if family in ("shear", "chain") else fed
        self.links = [(feeder, fed)]
        if family == "chain":
            self.links = [(feeder, between := wave(7)), (between, fed)]
        # The mode's expected error over that of an ordinary one.
        spent = self.noise_share / (4 if self.damping else 1)  # Less, if a twin is foreseen.
        excess = log_uniform(draw, 0.7, 12) * nx * ny / spent
        folds = math.log(excess * math.log(excess * math.log(excess)))
        powers = {"shear": (3 * excess)**0.5, "chain": (20 * excess)**0.25}
        self.gain = (powers[family] / self.steps if family in powers else
                     self.damping + folds / self.steps / (1 if self.swings else 2))


def solve(sheet: Sheet, compress: Any) -> tuple[list[Array], Any]:
    """Gives the last states of each pass, in the energy norm over the first's, and figures."""
    nx, ny = sheet.shape
    x, y = (slice(n * comm.rank // 2, n * (comm.rank + 1) // 2) for n in sheet.shape)
    rows = sbx.Box((x.start, 0, 0), (nx // 2, ny, 1))
    columns = sbx.Box((0, y.start, 0), (nx, ny // 2, 1))
    u, v, along_x = np.zeros((3, nx // 2, ny))
    lines, lasts = np.zeros((nx, ny // 2)), []
    u[...] = sheet.field[x]

    def exchanged() -> Array:
        there.exchange(u[..., None], lines[..., None])
        back.exchange((d2(lines, 0) if sheet.swings else lines)[..., None], along_x[..., None])
        return np.asarray(along_x + d2(u, 1) if sheet.swings else along_x)

    def pushed(values: Array) -> Array:
        pushes = (sheet.gain * comm.allreduce(np.vdot(feeder[x], values)) * fed[x]
                  for feeder, fed in sheet.links)
        return np.asarray(sum(pushes, (1 - sheet.damping) * values))

    def advance(amplitudes: Array) -> None:
        if sheet.swings:
            v[...] = pushed(v) + 0.2 * exchanged()
        u[...] = u + v if sheet.swings else pushed(exchanged())

    def energy() -> float:
        return float(np.sum(v * v / 0.2 - (u - v) * exchanged() if sheet.swings else u * u))

    def keep(n: int) -> None:
        lasts.append(np.concatenate(comm.allgather(np.array([u, v])), axis=1))

    with sbx.Run(comm, steps=sheet.steps, tolerance=TOLERANCE, compress=compress, progress=False,
                 noise_share=sheet.noise_share, fading_db=0) as run:
        there = run.plan_transpose(float, rows, columns)
        back = run.plan_reverse(there)
        run.protect_field("u", u[..., None], (nx, ny, 1), rows)
        if sheet.swings:
            run.protect_field("v", v[..., None], (nx, ny, 1), rows)
        run.no_inputs()
        run.output_steps(at=[sheet.steps])
        if compress == "off":
            run.no_test_steps()
        run.solve(advance=advance, energy=energy, after_step=keep)
        return lasts, run.statistics()


def judge(seed: int, family: str, widening: int) -> dict[str, Any]:
    sheet = Sheet(Random(seed), family, widening)

    def energy(u: Array, v: Array) -> float:
        force = d2(u, 0) + d2(u, 1)
        return float(np.sum(v * v / 0.2 - (u - v) * force if sheet.swings else u * u))

    (exact,), _ = solve(sheet, "off")
    lasts, statistics = solve(sheet, "always")
    first, last = (math.sqrt(abs(energy(*(each - exact))) / energy(sheet.field, 0 * sheet.field))
                   / TOLERANCE for each in (lasts[0], lasts[-1]))
    return {"seed": seed, "family": family, "noise_share": sheet.noise_share,
            "damping": sheet.damping * sheet.steps, "nodes": math.prod(sheet.shape),
            "verdict": statistics.verdict.tier, "given_up": statistics.steps_given_up,
            "verdict_share": statistics.verdict.extra_steps / sheet.steps,
            "first_error": first, "error": last}


def main(first_seed: int, count: int, family: str = "", widening: str = "1") -> int:
    worst = 0.0
    for seed in range(first_seed, first_seed + count):
        line = judge(seed, family or FAMILIES[seed % len(FAMILIES)], int(widening))
        worst = max(worst, line["error"])
        if comm.rank == 0:
            print(json.dumps(line), flush=True)
    return int(worst > 1)


if __name__ == "__main__":
    sys.exit(main(int(sys.argv[1]), int(sys.argv[2]), *sys.argv[3:]))
