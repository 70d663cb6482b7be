"""Times whole default runs on the rig, in turns with another build's or with raw ones.

A run includes its start, the checks on the solver, the verdict and at least five checkpoints. It
counts only if its error is at most tolerance * sqrt(steps / 50,000).
"""
import argparse
import shutil
import statistics
import tempfile
import time
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

from bench import workloads
from bench.rig import Command, Job, Rig, run_benchmark
from bench.solver import RAW, SBX, TIMEOUT_S, Network, Side
from bench.trial import PARTS, TOLERANCE, Trial
from bench.workloads import BUDGET_STEPS
from tests.accuracy import acoustic

ACOUSTIC_RANKS, ACOUSTIC_MACHINES = 16, 8

# Gives a run's seconds, its state error over the limit, and the limits that it broke.
Timer = Callable[[Side, Network], tuple[float, float, list[str]]]


def wave_timer(given: argparse.Namespace, folder: Path) -> Timer:
    workload = replace(workloads.ALL[given.workload], steps=given.steps)
    trial = Trial(workload, folder, given.seed, whole=True)

    def timer(side: Side, network: Network) -> tuple[float, float, list[str]]:
        timing = trial.time(side, network)
        return timing.step_s * timing.steps, timing.errors.state / timing.limit, timing.violations
    return timer


def acoustic_timer(given: argparse.Namespace, folder: Path) -> Timer:
    def seconds(name: str, side: Side, network: Network) -> float:
        shutil.rmtree(folder / name, ignore_errors=True)
        options = {"out": folder / name / "out", "side": given.side, "steps": given.steps,
                   "budget-steps": BUDGET_STEPS, "checkpoint-every-steps": given.steps // PARTS,
                   **side.keys}
        program: Command = [side.build / "bin/sbx-acoustic",
                            *(f"--{k}={v}" for k, v in options.items())]
        rate = network.rate_mb_s * 1e6 * ACOUSTIC_RANKS / ACOUSTIC_MACHINES
        with Rig(ACOUSTIC_MACHINES, rate or None) as rig:
            begin = time.perf_counter()
            Job(rig, folder / name, ACOUSTIC_RANKS, program, build=side.build).wait(TIMEOUT_S)
            return time.perf_counter() - begin

    def timer(side: Side, network: Network) -> tuple[float, float, list[str]]:
        wall_s, share = seconds("timed", side, network), given.steps / BUDGET_STEPS
        errors = acoustic.compare(folder / "timed/out", folder / "reference/out")
        return wall_s, errors.state / (TOLERANCE * share**0.5), errors.violations(TOLERANCE, share)

    seconds("reference", RAW, Network())
    return timer


def main() -> bool:
    parser = argparse.ArgumentParser("python3 -m bench.whole", description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("workload", choices=[*workloads.ALL, "acoustic"])
    parser.add_argument("--other", type=Path, metavar="BUILD", help="takes the place of raw")
    parser.add_argument("--rates", nargs="+", type=float, default=[25], help="MB/s; 0 is no cap")
    parser.add_argument("--steps", type=int, default=2000, help="of each run")
    parser.add_argument("--repeats", type=int, default=3, help="turns of each side")
    parser.add_argument("--seed", type=int, default=1, help="for the random media")
    parser.add_argument("--side", type=int, default=128, help="of sbx-acoustic's cube")
    given = parser.parse_args()
    rival = Side("other", build=given.other.resolve()) if given.other else RAW
    right = True
    with tempfile.TemporaryDirectory(prefix="sbx-whole-") as scratch:
        timer = (acoustic_timer if given.workload == "acoustic" else wave_timer)(given,
                                                                                 Path(scratch))
        for network in map(Network, given.rates):
            gains = []
            for turn in range(given.repeats):
                times_s = {}
                for side in (rival, SBX)[::-1 if turn % 2 else 1]:
                    times_s[side.name], error, violations = timer(side, network)
                    print(f"{side.name}: {times_s[side.name]:.2f} s, error {error:.2f}",
                          *violations, sep="; ", flush=True)
                    right &= not violations
                gains.append(times_s[rival.name] / times_s[SBX.name])
            print(f"{given.workload} at {network}: {statistics.median(gains):.2f} times as fast"
                  f" as {rival.name}, and at worst {min(gains):.2f}", flush=True)
    return right


if __name__ == "__main__":
    run_benchmark(main)
