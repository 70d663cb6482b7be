"""Times whole runs of examples/elastic, which has a PML and attenuation, at each level.

Each run's traces are held against those of the first uncompressed one. Further KEY=VALUE words go
to the solver.
"""
import argparse
import importlib
import re
import shutil
import statistics
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from bench.accuracy import Array, trace_errors
from bench.rig import BUILD, Command, Job, Rig, RigError, run_benchmark
from bench.solver import TIMEOUT_S
from bench.trial import TOLERANCE

MACHINES = 4


@dataclass(frozen=True)
class Result:
    wall_s: float
    test_steps: float  # for each real one
    line: str  # the solver's own account
    traces: Array


def take(level: str, keys: list[str], folder: Path, rate_mb_s: float) -> Result:
    shutil.rmtree(folder, ignore_errors=True)
    program: Command = [BUILD / "examples/elastic", folder / "out", "steps=1200", "save=400",
                        f"compress={level}", *keys]
    with Rig(MACHINES, rate_mb_s * 1e6 or None) as rig:
        begin = time.perf_counter()
        job = Job(rig, folder, MACHINES, program)
        job.wait(TIMEOUT_S)
        wall_s = time.perf_counter() - begin
    found = re.search(r"RESULT (.*calls (\d+) for (\d+) steps.*)", job.log(0).read_text())
    if not found:
        raise RigError(f"{job.log(0)} has no result")
    traces = np.array(importlib.import_module("sbx").open(folder).traces())
    return Result(wall_s, int(found[2]) / int(found[3]) - 1, found[1], traces)


def main() -> bool:
    parser = argparse.ArgumentParser("python3 -m bench.pml", description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("keys", nargs="*", metavar="KEY=VALUE", help="see docs/elastic.md")
    parser.add_argument("--levels", nargs="+", default=["auto", "round_off"], help="beside off")
    parser.add_argument("--rate", type=float, default=25, help="MB/s a rank; 0 is no cap")
    parser.add_argument("--repeats", type=int, default=3, help="turns of each level")
    given = parser.parse_args()
    sys.path.insert(0, str(BUILD / "python"))
    results: dict[str, list[Result]] = {level: [] for level in ("off", *given.levels)}
    right = True
    with tempfile.TemporaryDirectory(prefix="sbx-pml-") as scratch:
        for _ in range(given.repeats):
            for level, turns in results.items():
                turns.append(result := take(level, given.keys, Path(scratch) / "run", given.rate))
                together, worst = trace_errors(result.traces, results["off"][0].traces)
                right &= together <= 2 * TOLERANCE and worst <= 10 * TOLERANCE
                print(f"{level}: {result.wall_s:.1f} s; errors {together:.1e} and {worst:.1e};",
                      result.line, flush=True)
    for level in given.levels:
        gains = [raw.wall_s / own.wall_s for raw, own in zip(results["off"], results[level])]
        print(f"{level}: {statistics.median(gains):.2f} times as fast as raw, and at worst"
              f" {min(gains):.2f}, with up to {max(r.test_steps for r in results[level]):.2f}"
              " test steps for each real one")
    return right


if __name__ == "__main__":
    run_benchmark(main)
