"""Searches seeded random runs for one that breaks promise 5.

Usage: python3 -m tests.accuracy.search FAMILY FIRST_SEED COUNT, with sbx-wave on the PATH.
"""
import argparse
import math
import sys
import tempfile
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path
from random import Random

import numpy as np

from bench.accuracy import Array
from bench.workloads import random_medium
from tests.accuracy.cases import SPACING_M, Case
from tests.wave.solver import Keys

Grid = tuple[int, int, int]


def log_uniform(draw: Random, low: float, high: float) -> float:
    return math.exp(draw.uniform(math.log(low), math.log(high)))


def any_grid(draw: Random) -> Grid:
    """A cube, a plane or a rod."""
    x, y, z = draw.choice([((16, 44),) * 3, ((16, 44),) * 3, ((40, 120), (1, 2), (40, 120)),
                           ((100, 300), (3, 8), (8, 16))])
    return draw.randint(*x), draw.randint(*y), draw.randint(*z)


def any_medium(draw: Random, grid: Grid) -> Array:
    """Random rock, or two speeds in a wall, a block or a layer. The second kind casts shadows."""
    slow, fast = 1500, 1500 * log_uniform(draw, 1.001, 10)
    if draw.random() < 0.4:
        return random_medium(slow, fast, 0)(grid, draw.randrange(1 << 30))
    inside, outside = draw.sample([slow, fast], 2)
    speeds = np.full(grid, outside, float)
    starts = [draw.randrange(n // 2 + 1) if draw.random() < 0.6 else None for n in grid]
    speeds[tuple(slice(None) if start is None else slice(start, start + 1 + n // 3)
                 for start, n in zip(starts, grid))] = inside
    return speeds


def any_run(draw: Random) -> Case:
    grid = any_grid(draw)
    speeds = any_medium(draw, grid)
    steps = round(log_uniform(draw, 20, 5000))

    def position_m() -> list[float]:
        return [SPACING_M * draw.randrange(n) for n in grid]

    def source() -> Keys:
        peak_hz = speeds.min() / SPACING_M * log_uniform(draw, 0.03, 0.8)
        return {"position_m": position_m(), "peak_hz": peak_hz,
                "delay_s": draw.choice([0, 0.5, 1.5, 1.5, 1.5, 3]) / peak_hz,
                "amplitude": log_uniform(draw, 1e7, 1e9)}

    sponge = {"kind": "sponge", "width_cells": draw.randint(1, 8),
              "g_max_per_s": log_uniform(draw, 0.1, 1000)}
    return Case(speeds, {
        "grid": list(grid), "steps": steps, "snapshot_every_steps": steps // 10,
        "budget_steps": draw.choice([steps, steps, 10 * steps, 50_000, steps // 2]),
        "precision": draw.choice(["float32", "float32", "float64"]),
        "tolerance": draw.choice([1e-3, 1e-3, log_uniform(draw, 1e-5, 0.1)]),
        "boundary": sponge if min(grid) > 16 and draw.random() < 0.6 else {"kind": "periodic"},
        "sources": [source() for _ in range(draw.randint(1, 3))],
        "receivers_m": [position_m() for _ in range(draw.choice([1, 1, 3, 8]))],
    }, draw.choice([0.85, 0.99, draw.uniform(0.2, 1)]), (1, 1))


def near_round_off(draw: Random) -> Case:
    """In float32, around the least tolerance that is not lossless."""
    case = any_run(draw)
    steps = round(log_uniform(draw, 500, 8000))
    return replace(case, keys={
        **case.keys, "steps": steps, "budget_steps": steps, "snapshot_every_steps": steps // 10,
        "precision": "float32", "tolerance": log_uniform(draw, 10, 80) * 2**-24 * steps**0.5,
        "receivers_m": draw.choice([[], case.keys["receivers_m"]])})


def plate_at_a_cut(draw: Random) -> Case:
    """Noise enters at the cuts, so it does most harm where a thin, fast plate lies there."""
    air, water, salt, steel = 340, 1480, 4500, 5900
    around, plate = draw.choice([(water, steel), (water, salt), (air, steel), (water, air)])
    grid = 4 * draw.randint(12, 24), 2 * draw.randint(12, 20), draw.randint(16, 32)
    layout, ranks = draw.choice([("slabs", (1, 1)), ("slabs", (1,) * 4), ("slabs", (3, 1)),
                                 ("pencils", (1,) * 4)])
    # Every layout has a cut at the ends of an axis, however unequal its boxes are.
    axis = draw.randrange(2 if layout == "pencils" else 1)
    cut = draw.choice([0, 0, grid[axis] // 2, 3 * grid[axis] // 4])
    speeds = np.full(grid, around, float)
    speeds.swapaxes(0, axis)[draw.choice([[cut], [cut - 1], [cut - 1, cut]])] = plate
    peak_hz = around / SPACING_M * draw.uniform(0.1, 0.25)
    steps = draw.randint(1000, 3000)
    return Case(speeds, {
        "grid": list(grid), "steps": steps, "snapshot_every_steps": steps // 10, "layout": layout,
        "laplacian": draw.choice(["fft", "fft", "fft_edges", "transposes", "edges"]),
        "sources": [{"position_m": [SPACING_M * (n // 8) for n in grid], "peak_hz": peak_hz,
                     "delay_s": 1.3 / peak_hz, "amplitude": 1e9}],
        "receivers_m": [], "tolerance": 1e-3}, ranks=ranks)


FAMILIES: dict[str, Callable[[Random], Case]] = {
    "any": any_run, "round_off": near_round_off, "plates": plate_at_a_cut}


def attempt(family: str, seed: int) -> bool:
    """Prints each error as a share of its limit, and returns whether the promise held."""
    case = FAMILIES[family](Random(seed))
    with tempfile.TemporaryDirectory() as folder:
        errors, report = case.measure(Path(folder))
    tolerance = case.keys["tolerance"]
    broken = errors.violations(tolerance)
    if family == "plates" and errors.state > report["error_estimate"]:
        broken.append("the estimate")
    print(f"{seed} state {errors.state / tolerance:.2f} traces {errors.traces / 2 / tolerance:.2f}"
          f" worst {errors.worst_trace / 10 / tolerance:.2f}"
          f" estimate {report['error_estimate'] / tolerance:.2f}"
          f" ratio {report['bytes_raw'] / report['bytes_sent']:.1f}"
          f" passes {1 + report['steps_given_up'] // report['steps']}"
          f"{' guard tripped' * report['guard_tripped']}{' BROKEN' * bool(broken)}", flush=True)
    return not broken


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("family", choices=FAMILIES)
    parser.add_argument("first_seed", type=int)
    parser.add_argument("count", type=int)
    parser.add_argument("--jobs", type=int, default=4)
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.count)
    with ProcessPoolExecutor(arguments.jobs) as pool:
        held = list(pool.map(partial(attempt, arguments.family), seeds))
    print(f"{sum(held)} passed, {len(held) - sum(held)} failed")
    return 0 if all(held) else 1


if __name__ == "__main__":
    sys.exit(main())
