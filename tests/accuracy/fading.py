"""What following a fading field costs and gains: python3 -m tests.accuracy.fading"""
import tempfile
from pathlib import Path

import numpy as np

from bench.accuracy import Medium
from bench.workloads import layered, random_medium
from tests.accuracy.cases import SPACING_M, Case, shot
from tests.wave.solver import Keys, solve, summary

GRID = (64, 56, 60)
SNAPSHOTS = range(200, 2001, 200)
FLOORS = {"float32": 1e-6, "float64": 1e-8}


def source(shares: tuple[float, ...] = (0.4, 0.5, 0.3), **wavelet: float) -> Keys:
    return shot(**wavelet) | {"position_m": [SPACING_M * int(a * n) for a, n in zip(shares, GRID)]}


ROUGH = random_medium(1500, 4500, 0)(GRID, 1)
STRONG = {"kind": "sponge", "width_cells": 12, "g_max_per_s": 80.0}
WEAK = {"kind": "sponge", "width_cells": 8, "g_max_per_s": 25.0}
RUNS = {
    "one shot": (ROUGH, STRONG, [source()]),
    "a weak sponge": (ROUGH, WEAK, [source()]),
    "a second shot 50 dB down": (layered(GRID, 1), STRONG,
                                 [source(), source((0.6, 0.4, 0.6), periods=16, amplitude=3e6)]),
    "shots to the end": (ROUGH, STRONG, [source(periods=1.5 + 3.1 * i) for i in range(12)]),
}


def worst_error(out: Path, raw: Path, medium: Medium, floor: float) -> float:
    """Against the energy at each snapshot, or `floor` times the peak if that is more."""
    peak = np.loadtxt(raw / "energy.csv", delimiter=",", skiprows=1)[:, 1].max()
    worst = 0.0
    for step in SNAPSHOTS:
        lossy, true = (np.load(side / f"state_{step}.npy").astype(float) for side in (out, raw))
        worst = max(worst, medium.energy(lossy - true) / max(medium.energy(true), floor * peak))
    return float(np.sqrt(worst))


def describe(folder: Path, name: str, precision: str) -> str:
    speeds, boundary, sources = RUNS[name]
    run_file = Case(speeds, {
        "grid": list(GRID), "steps": SNAPSHOTS[-1], "snapshot_every_steps": SNAPSHOTS.step,
        "precision": precision, "boundary": boundary, "sources": sources,
        "receivers_m": []}).write(folder)
    raw = solve(run_file, folder / "raw", [1], compress="off", checkpoint_copies=1)
    cells = [name, precision]
    for out in (solve(run_file, folder / "default", [1, 1]),
                solve(run_file, folder / "off", [1, 1], fading_db=0)):
        bits = int(precision[-2:]) * summary(out)["bytes_sent"] / summary(out)["bytes_raw"]
        error = worst_error(out, raw, Medium.of(run_file), FLOORS[precision])
        cells += [f"{error:.1e}", f"{bits:.2f}"]
    return "| " + " | ".join(cells) + " |"


if __name__ == "__main__":
    print("| Run | Type | Error | Bits | Error with fading_db = 0 | Bits |")
    for run in RUNS:
        for kind in FLOORS:
            with tempfile.TemporaryDirectory() as scratch:
                print(describe(Path(scratch), run, kind), flush=True)
