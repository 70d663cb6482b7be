"""Times the elastic solver against its raw run or another build, and checks the accuracy.

The sides take turns. A run counts only if its error is at most tolerance * sqrt(steps / 50,000).
"""
import argparse
import json
import math
import statistics
import sys
import tempfile
from pathlib import Path
from typing import NamedTuple

from bench.rig import BUILD, Command, Job, Rig, run_benchmark

TOLERANCE = 1e-3
BUDGET_STEPS = 50_000
SAMPLE_STEPS = 30

Summary = dict[str, float]


class Side(NamedTuple):
    command: Command
    sample: bool  # raw steps are all alike, so a few stand for the run
    rival: str  # the side that it is held against


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("python3 -m bench.elastic", description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--side", type=int, default=112, help="nodes along each axis")
    parser.add_argument("--steps", type=int, default=600, help="the last half are timed")
    parser.add_argument("--ranks", type=int, default=16, help="in all")
    parser.add_argument("--machines", type=int, default=8, help="on the rig")
    parser.add_argument("--rate", type=float, default=25, help="MB/s a rank, or 0 for no cap")
    parser.add_argument("--repeats", type=int, default=3, help="turns of each side")
    parser.add_argument("--water", action="store_true", help="a layer with no shear strength")
    parser.add_argument("--plans", type=int, nargs="*", default=[4, 36], help="a side for each")
    parser.add_argument("--derivatives", nargs="*", default=[],
                        choices=["fft", "transposes", "edges"],
                        help="a side for each, on the library's plans")
    parser.add_argument("--other", type=Path, help="the solver built against another sbx, which "
                        "then takes the place of each raw side")
    return parser.parse_args()


def run_side(rig: Rig, folder: Path, ranks: int, command: Command) -> Summary:
    Job(rig, folder, ranks, [*command, "--out", folder / "out"]).wait(3600)
    return dict(json.loads((folder / "out/summary.json").read_text()))


def describe(name: str, runs: list[Summary], rival: list[Summary], limit: float) -> str:
    def over_rival(key: str) -> list[float]:
        return [theirs[key] / ours[key] for ours, theirs in zip(runs, rival)]

    def median(key: str) -> float:
        return statistics.median(run[key] for run in runs)

    gains = over_rival("late_step_s")
    return (f"| {name} | {1e3 * median('late_step_s'):.1f} | {statistics.median(gains):.2f}"
            f" | {min(gains):.2f} | {median('checks_s'):.1f} | {median('wall_s'):.1f}"
            f" | {32 * median('bytes_sent') / median('bytes_raw'):.2f}"
            f" | {1 / min(over_rival('memory_bytes')):.2f}"
            f" | {max(run.get('error', 0) for run in runs) / limit:.2f} |")


def sides_of(given: argparse.Namespace) -> dict[str, Side]:
    solver = BUILD / "bench-bin/elastic"
    forms = {f"{n} plans": ["--plans", str(n)] for n in given.plans}
    forms |= {way: ["--derivatives", way] for way in given.derivatives}
    sides = {}
    for name, form in forms.items():
        rival = f"{name}, {'other' if given.other else 'raw'}"
        sides[rival] = (Side([given.other.resolve(), *form], False, rival) if given.other
                        else Side([solver, *form, "--compress", "off"], True, rival))
        sides[name] = Side([solver, *form], False, rival)
    return sides


def main() -> bool:
    def problem(steps: int) -> Command:
        return ["--side", str(given.side), "--steps", str(steps),
                "--checkpoint-every-steps", str(steps // 5), *["--water"] * given.water]

    given = parse_arguments()
    sides = sides_of(given)
    runs: dict[str, list[Summary]] = {name: [] for name in sides}
    with Rig(given.machines) as rig, tempfile.TemporaryDirectory(prefix="sbx-elastic-") as scratch:
        exact = Path(scratch, "exact")
        run_side(rig, exact, given.ranks,
                 [BUILD / "bench-bin/elastic", *problem(given.steps), "--compress", "off"])
        rig.set_rate(given.rate * 1e6 * given.ranks / given.machines or None)
        for turn in range(given.repeats):
            for name, side in sides.items():
                options = (problem(SAMPLE_STEPS) if side.sample
                           else [*problem(given.steps), "--against", exact / "out"])
                runs[name].append(run_side(rig, Path(scratch, f"{name} {turn}"), given.ranks,
                                           [*side.command, *options]))
                print(name, runs[name][-1], file=sys.stderr)
    limit = TOLERANCE * math.sqrt(given.steps / BUDGET_STEPS)
    print("| Side | Late step, ms | Over its rival | Worst | Checks, s | Whole, s | Bits a value"
          " | Memory over the rival's | Error over its limit |\n" + "| --- " * 9 + "|")
    for name, side in sides.items():
        print(describe(name, runs[name], runs[side.rival], limit))
    return all(run.get("error", 0) <= limit for turns in runs.values() for run in turns)


if __name__ == "__main__":
    run_benchmark(main)
