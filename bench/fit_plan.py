"""Compares `sbx plan` with runs of sbx-wave, and fits the constants of apps/plan/constants.hpp.

    python3 -m bench.fit_plan OUT... --plan "--link 25 --cores 2"

Give raw and compressed runs of several sizes, from one kind of machine. A run's step is the mean of
its last quarter.
"""
import argparse
import json
import subprocess
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import numpy as np
import scipy.optimize

from bench.accuracy import Array
from bench.rig import BUILD

# By the name of an option. The codec's time is by the name of a way.
Speeds = Mapping[str, float]
GUESS = {"compute-ns": 8.0, "message-us": 100.0, "latency-ms": 1.0}


class Measured(NamedTuple):
    way: str
    compress: str
    grid: tuple[int, ...]
    machines: int
    ranks: int
    options: tuple[str, ...]
    step_s: float = 0
    bits_a_rank: float = 0  # sent in a late step
    checks_s: float = 0

    @staticmethod
    def of(out: Path, options: Sequence[str]) -> "Measured":
        summary = json.loads((out / "summary.json").read_text())
        steps, ranks = summary["steps"], summary["ranks"]
        late = [row for row in summary["series"] if row["step"] >= steps * 3 // 4]
        sent = np.polyfit([row["step"] for row in late], [row["bytes_sent"] for row in late],
                          1)[0] if len(late) > 1 else 0
        settings = [word for key in ("precision", "tolerance", "budget_steps", "steps")
                    for word in ("--set", f"{key}={summary[key]}")]
        return Measured(summary["laplacian"], summary["compress"], summary["grid"],
                        summary["machines"], ranks, (*options, *settings),
                        float(np.mean(summary["step_s"][steps * 3 // 4:])), 8 * sent / ranks,
                        summary["checks_s"] + summary["verdict_s"])

    def forecast(self, speeds: Speeds, side: str = "sbx") -> dict[str, float]:
        given = {name.replace(self.way, "codec-ns"): value for name, value in speeds.items()
                 if name in (*GUESS, self.way)}
        forecast: dict[str, float] = json.loads(subprocess.check_output(
            [BUILD / "bin/sbx", "plan", "--json", *self.options, f"--machines={self.machines}",
             f"--ranks={self.ranks}", "--set", f"grid={list(self.grid)}",
             "--set", f"laplacian={self.way}", "--set", f"compress={self.compress}",
             *(f"--{name}={value}" for name, value in given.items())]))[side]
        return forecast


def fit(runs: Sequence[Measured]) -> dict[str, float]:
    """The speeds with the least squared logarithms of forecast over measured steps."""
    guess = GUESS | {run.way: 8.0 for run in runs if run.compress != "off"}
    start = np.log(list(guess.values()))

    def speeds(logs: Array) -> dict[str, float]:
        return dict(zip(guess, map(float, np.exp(logs))))

    def misses(logs: Array) -> Array:
        def ratio(run: Measured) -> float:
            return run.forecast(speeds(logs))["step_s"] / run.step_s

        with ThreadPoolExecutor(4) as pool:
            return np.asarray(np.log(list(pool.map(ratio, runs))))

    return speeds(scipy.optimize.least_squares(misses, start, bounds=(start - 5, start + 5),
                                               diff_step=1e-4, xtol=1e-3, ftol=1e-3).x)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("outs", type=Path, nargs="+")
    parser.add_argument("--plan", required=True, help="options for sbx plan")
    given = parser.parse_args()
    runs = [Measured.of(out, given.plan.split()) for out in given.outs]
    speeds = fit(runs)

    print("| Way | `compress` | Machines | Step, ms | Error | Error, refitted |")
    print("| --- " * 6 + "|")
    for run in runs:
        before = run.forecast({})["step_s"] / run.step_s - 1
        after = run.forecast(speeds)["step_s"] / run.step_s - 1
        print(f"| {run.way} | {run.compress} | {run.machines} | {1e3 * run.step_s:.1f} "
              f"| {before:+.0%} | {after:+.0%} |")
    print("kComputeNs {:.3g}, kMessageUs {:.3g}, kLatencyMs {:.3g}".format(*speeds.values()))
    coded = [run for run in runs if run.compress != "off"]
    for way in sorted({run.way for run in coded}):
        more = [run.bits_a_rank / (plan := run.forecast(speeds))["values"] - plan["bits"]
                for run in coded if run.way == way]
        print(f"kBy{way.title()}: codec_ns {speeds[way]:.3g}; add {np.mean(more):+.2f} to its bits")
    if coded:
        factors = [run.checks_s / planned for run in coded
                   if (planned := run.forecast(speeds)["checks_s"])]
        print("kSlownessOfChecks: multiply it by", *(f"{factor:.2f}" for factor in sorted(factors)))


if __name__ == "__main__":
    main()
