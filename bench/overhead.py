"""Times whole runs that spend their own budget, so that their audit and verdict have real size.

A run's overhead is its whole time over its steps times its median step, less 1. The shots of a
workload share their stores, so a later one finds the certificates of the first. Each answer is
held against an uncompressed run's.
"""
import argparse
import shutil
import statistics
import tempfile
import time
from dataclasses import dataclass, replace
from pathlib import Path

from bench import accuracy
from bench.rig import Command, Job, Rig, run_benchmark
from bench.solver import RAW, SBX, TIMEOUT_S, Network, Outcome, Side, settings_of, solve
from bench.trial import PARTS, TOLERANCE
from bench.workloads import FOUR_SHOTS, Workload, random_medium

SPREAD = [(0.15 + 0.07 * (i % 10), 0.15 + 0.07 * (i // 10), 0.3) for i in range(100)]
SHOT = Workload("shot", (192, 192, 64), random_medium(1500, 4500, 4), [(0.4, 0.5, 0.35)], 4, 4,
                sponge=True, layout="pencils", steps=2000, laplacian="fft", receivers=SPREAD)
BOX_SHOT = replace(SHOT, name="box_shot", sponge=False)
LONG = replace(BOX_SHOT, name="long", grid=(192, 192, 32), shots=FOUR_SHOTS, steps=50_000,
               receivers=SPREAD[::7])
LATER = [(0.6, 0.35, 0.35)]
SURVEYS = {"shot": [SHOT, replace(SHOT, shots=LATER)],
           "box_shot": [BOX_SHOT, replace(BOX_SHOT, shots=LATER)],
           "long": [LONG]}


@dataclass(frozen=True)
class Shot:
    workload: Workload
    run_file: Path
    reference: Path


@dataclass(frozen=True)
class Result:
    wall_s: float  # without the last state's snapshot, which only the check needs
    overhead: float
    violations: list[str]


def _with_saves(side: Side, workload: Workload) -> Side:
    return side.setting(budget_steps=workload.steps, snapshot_every_steps=workload.steps,
                        checkpoint_every_steps=-(-workload.steps // PARTS))


def prepare(workload: Workload, folder: Path, seed: int) -> Shot:
    """Writes the shot's files, and takes it uncompressed unless the folder has that already."""
    run_file, exact = workload.write(folder, seed), Outcome(folder / "reference")
    if not (exact.out / "summary.json").exists():
        side = _with_saves(RAW, workload).setting(checkpoint_every_steps=workload.steps)
        solve(workload, run_file, exact.folder, side)
    return Shot(workload, run_file, exact.out)


def take(shot: Shot, name: str, folder: Path, side: Side, network: Network) -> Result:
    """Runs the shot on the stores in `folder`, and prints where its time went."""
    workload, outcome = shot.workload, Outcome(folder / name)
    program: Command = [side.build / "bin/sbx-wave", shot.run_file, "--out", outcome.out,
                        *settings_of(_with_saves(side, workload))]
    rate = network.rate_mb_s * 1e6 * workload.ranks / workload.machines
    with Rig(workload.machines, rate or None) as rig:
        begin = time.perf_counter()
        Job(rig, folder, workload.ranks, program, build=side.build).wait(TIMEOUT_S)
        wall_s = time.perf_counter() - begin
    summary = outcome.summary
    wall_s -= summary["snapshot_s"]
    errors = accuracy.compare(outcome.out, shot.reference, accuracy.Medium.of(shot.run_file))
    step_s = summary["step_s_p50"]
    result = Result(wall_s, wall_s / (workload.steps * step_s) - 1, errors.violations(TOLERANCE))
    print(f"{name}, {side.name}: {wall_s:.1f} s, overhead {result.overhead:.0%},"
          f" step {1e3 * step_s:.2f} ms, p99 {summary['step_s_p99'] / step_s:.1f} medians",
          f"start {summary['startup_s']:.1f} s, steps {summary['steps_s']:.1f},"
          f" end {summary['finish_s']:.1f}, of which checks {summary['checks_s']:.1f}",
          f"{summary['verdict_steps']} steps to judge, {summary['steps_given_up']} given up,"
          f" {summary['checkpoints_saved']} saves, {summary['bytes_sent'] / 1e6:.0f} MB",
          f"errors {errors.state:.1e} and {errors.traces:.1e}", *result.violations,
          sep="; ", flush=True)
    return result


def compare(shots: list[Shot], sides: list[Side], folder: Path, network: Network,
            repeats: int) -> bool:
    """Takes the survey by each side in turn. Returns whether every answer was right."""
    names = [f"{shot.workload.name} {number + 1}" for number, shot in enumerate(shots)]
    results: dict[tuple[str, str], list[Result]] = {}
    for turn in range(repeats):
        for side in sides[::-1 if turn % 2 else 1]:
            shutil.rmtree(folder, ignore_errors=True)
            for name, shot in zip(names, shots):
                result = take(shot, name, folder, side, network)
                results.setdefault((name, side.name), []).append(result)
    for (name, side_name), turns in results.items() if repeats > 1 else ():
        times_s, overheads = [r.wall_s for r in turns], [r.overhead for r in turns]
        print(f"{name} at {network}, {side_name}: {statistics.median(times_s):.1f} s"
              f" ({max(times_s):.1f}), overhead {statistics.median(overheads):.0%}"
              f" ({max(overheads):.0%})")
    return not any(result.violations for turns in results.values() for result in turns)


def main() -> bool:
    parser = argparse.ArgumentParser("python3 -m bench.overhead", description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("surveys", nargs="+", choices=SURVEYS)
    parser.add_argument("--other", type=Path, metavar="BUILD", help="takes turns with this one")
    parser.add_argument("--raw", action="store_true", help="times uncompressed runs instead")
    parser.add_argument("--shots", type=int, help="takes only a survey's first so many")
    parser.add_argument("--rate", type=float, default=25, help="MB/s a rank; 0 is no cap")
    parser.add_argument("--grid", nargs=3, type=int, help="in place of the workload's")
    parser.add_argument("--steps", type=int, help="in place of the workload's")
    parser.add_argument("--repeats", type=int, default=3, help="turns of each side")
    parser.add_argument("--seed", type=int, default=1, help="for the random media")
    parser.add_argument("--keep", type=Path, metavar="FOLDER", help="for the uncompressed runs")
    given = parser.parse_args()
    own = RAW if given.raw else SBX
    sides = [own, *([Side("other", own.keys, build=given.other.resolve())] if given.other else [])]
    right = True
    with tempfile.TemporaryDirectory(prefix="sbx-overhead-") as scratch:
        folder = (given.keep or Path(scratch)).resolve()
        for survey in given.surveys:
            shots = []
            for number, usual in enumerate(SURVEYS[survey][:given.shots]):
                workload = replace(usual, steps=given.steps or usual.steps,
                                   grid=tuple(given.grid) if given.grid else usual.grid)
                words = survey, number, *workload.grid, workload.steps, given.seed
                shots.append(prepare(workload, folder / "-".join(map(str, words)), given.seed))
            right &= compare(shots, sides, folder / "timed", Network(given.rate), given.repeats)
    return right


if __name__ == "__main__":
    run_benchmark(main)
