"""Times the elastic solver against its own raw run on the rig, and checks each run's accuracy.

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

from bench.rig import BUILD, Command, Job, Rig, RigError

TOLERANCE = 1e-3
BUDGET_STEPS = 50_000

Summary = dict[str, float]


class Side(NamedTuple):
    command: Command
    raw: str  # the side that it is held against
    checks_uncapped: bool = False  # in a start of one step, where they would take minutes


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("python3 -m bench.elastic", description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--side", type=int, default=112, help="nodes along each axis")
    parser.add_argument("--steps", type=int, default=200, help="the last half are timed")
    parser.add_argument("--ranks", type=int, default=16, help="in all")
    parser.add_argument("--machines", type=int, default=8, help="on the rig")
    parser.add_argument("--rate", type=float, default=25, help="MB/s a rank, or 0 for no cap")
    parser.add_argument("--repeats", type=int, default=3, help="turns of each side")
    parser.add_argument("--water", action="store_true", help="a layer with no shear strength")
    parser.add_argument("--plans", type=int, nargs="*", default=[4, 36], help="a side for each")
    parser.add_argument("--derivatives", nargs="*", default=[], choices=["transposes", "edges"],
                        help="a side for each, on the library's plan; it has a raw side of its own")
    parser.add_argument("--other", type=Path, help="the solver built against another sbx")
    return parser.parse_args()


def run_side(rig: Rig, folder: Path, ranks: int, command: Command) -> Summary:
    Job(rig, folder, ranks, [*command, "--out", folder / "out"]).wait(3600)
    return dict(json.loads((folder / "out/summary.json").read_text()))


def describe(name: str, runs: list[Summary], raw: list[Summary], limit: float) -> str:
    def over_raw(key: str) -> list[float]:
        return [theirs[key] / ours[key] for ours, theirs in zip(runs, raw)]

    def median(key: str) -> float:
        return statistics.median(run[key] for run in runs)

    gains = over_raw("late_step_s")
    return (f"| {name} | {1e3 * median('late_step_s'):.1f} | {statistics.median(gains):.2f}"
            f" | {min(gains):.2f} | {median('checks_s'):.1f} | {median('wall_s'):.1f}"
            f" | {32 * median('bytes_sent') / median('bytes_raw'):.2f}"
            f" | {1 / min(over_raw('memory_bytes')):.2f}"
            f" | {max(run.get('error', 0) for run in runs) / limit:.2f} |")


def main() -> bool:
    given = parse_arguments()
    problem = ["--side", str(given.side), "--checkpoint-every-steps", str(given.steps // 5),
               *["--water"] * given.water]
    solver = BUILD / "bench-bin/elastic"
    sides: dict[str, Side] = {}
    if given.plans or given.other:
        sides["raw"] = Side([solver, "--compress", "off"], "raw")
    sides |= {f"{n} plans": Side([solver, "--plans", str(n)], "raw") for n in given.plans}
    if given.other:
        sides["other, 36 plans"] = Side([given.other.resolve(), "--plans", "36"], "raw", True)
    if given.derivatives:
        sides["raw by axis"] = Side([solver, "--derivatives", "transposes", "--compress", "off"],
                                    "raw by axis")
    sides |= {way: Side([solver, "--derivatives", way], "raw by axis") for way in given.derivatives}

    runs: dict[str, list[Summary]] = {name: [] for name in sides}
    rate = given.rate * 1e6 * given.ranks / given.machines or None
    with Rig(given.machines) as rig:
        for _ in range(given.repeats):
            with tempfile.TemporaryDirectory(prefix="sbx-elastic-") as scratch:
                for name, (command, raw, checks_uncapped) in sides.items():
                    folder = Path(scratch, name)
                    if checks_uncapped:
                        rig.set_rate(None)
                        run_side(rig, folder, given.ranks, [*command, *problem, "--steps", "1"])
                    rig.set_rate(rate)
                    against = ["--against", f"{scratch}/{raw}/out"] if name != raw else []
                    runs[name].append(run_side(rig, folder, given.ranks, [
                        *command, *problem, "--steps", str(given.steps), *against]))
    limit = TOLERANCE * math.sqrt(given.steps / BUDGET_STEPS)
    print("| Side | Late step, ms | Over raw | Worst | Checks, s | Whole, s | Bits a value"
          " | Memory over raw | Error over its limit |\n" + "| --- " * 9 + "|")
    for name, side in sides.items():
        print(describe(name, runs[name], runs[side.raw], limit))
    return all(run.get("error", 0) <= limit for turns in runs.values() for run in turns)


if __name__ == "__main__":
    try:
        sys.exit(0 if main() else "a run's error is over its limit")
    except RigError as error:
        sys.exit(str(error))
