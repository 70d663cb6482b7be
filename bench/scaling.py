"""Boxes of any size whose answer is known: they repeat a small periodic problem.

`box` prints a run file. Run it, and run the box of one period with compress = "off" and the same
steps. `check` then compares the two output folders.
"""
import argparse
import itertools
import json
import sys
from pathlib import Path

import numpy as np

from bench.accuracy import trace_errors
from bench.workloads import BUDGET_STEPS, SPACING_M, as_toml

PERIOD = 108  # Few rank counts give blocks that are a multiple of it.
SHOTS = [(11, 23, 47), (61, 79, 13), (37, 97, 83), (89, 53, 71)]  # They fill it in 250 steps.
RECEIVERS = 512


def box(periods: list[int]) -> str:
    """Receivers lie in every part of the box, each at the same place in its period at any size."""
    def position_m(cell: tuple[int, ...], node: tuple[int, ...]) -> list[float]:
        return [SPACING_M * (PERIOD * int(c) + int(i)) for c, i in zip(cell, node)]

    random = np.random.RandomState(1)
    nodes, shares = random.randint(PERIOD, size=(RECEIVERS, 3)), random.rand(RECEIVERS, 3)
    keys = {
        "grid": [PERIOD * n for n in periods], "spacing_m": [SPACING_M] * 3, "dt_s": 0.001388,
        "steps": 400, "budget_steps": BUDGET_STEPS, "model_grid": [PERIOD] * 3,
        "model": {"kind": "random", "min_m_per_s": 1500.0, "max_m_per_s": 4500.0},
        "receivers_m": [position_m(share * periods, node) for share, node in zip(shares, nodes)],
        "sources": [{"position_m": position_m(cell, shot), "peak_hz": 10.0, "delay_s": 0.15,
                     "amplitude": 1e9}
                    for cell in itertools.product(*map(range, periods)) for shot in SHOTS],
    }
    return "".join(f"{key} = {as_toml(value)}\n" for key, value in keys.items())


def check(out: Path, period: Path) -> dict[str, float]:
    """The relative errors of a large box's traces and energy."""
    copies = np.prod(json.loads((out / "summary.json").read_text())["grid"]) / PERIOD**3
    energy, truth = (np.loadtxt(folder / "energy.csv", delimiter=",", skiprows=1)[:, 1]
                     for folder in (out, period))
    traces, worst = trace_errors(np.load(out / "traces.npy"), np.load(period / "traces.npy"))
    return {"energy": float(np.max(abs(energy / copies - truth)) / truth.max()),
            "traces": traces, "worst_trace": worst}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("box").add_argument("periods", type=int, nargs=3, help="along x, y and z")
    commands.add_parser("check").add_argument("folders", type=Path, nargs=2, help="large, small")
    arguments = parser.parse_args()
    if arguments.command == "box":
        print(box(arguments.periods), end="")
        return 0
    errors = check(*arguments.folders)
    print(json.dumps(errors))
    limits = {"energy": 1e-3, "traces": 2e-3, "worst_trace": 1e-2}
    return 0 if all(errors[name] <= limit for name, limit in limits.items()) else 1


if __name__ == "__main__":
    sys.exit(main())
