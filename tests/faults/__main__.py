"""Runs the fault campaign: real processes under load, each run then held to every promise."""
import argparse
import os
import random
import shutil
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor, as_completed
from fnmatch import fnmatch
from pathlib import Path

from tests.faults.campaign import run_scenario
from tests.faults.checker.verdict import Verdict
from tests.faults.harness.problem import Problem
from tests.faults.scenarios import SCENARIOS


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/faults", description=__doc__)
    parser.add_argument("patterns", nargs="*", default=["*"], help="scenarios, such as 'kill_*'")
    parser.add_argument("--seed", type=int, default=1, help="draws the medium, shapes and victims")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 3),
                        help="scenarios at a time")
    parser.add_argument("--laplacian", default="transposes", help="the run file's key")
    parser.add_argument("--keep", action="store_true", help="keep the files of those that pass")
    parser.add_argument("--list", action="store_true", help="only print the names")
    return parser.parse_args()


def main() -> int:
    given = parse_arguments()
    names = [name for name in SCENARIOS if any(fnmatch(name, glob) for glob in given.patterns)]
    if given.list or not names:
        print("\n".join(names) or "no scenario matches; see --list")
        return 0 if names else 2

    began = time.monotonic()
    folder = Path(tempfile.mkdtemp(prefix="sbx-faults-"))
    problem = Problem.solve(folder / "problem", given.seed, given.laplacian)
    # Those that wait for timeouts then run beside those that compute.
    random.Random(given.seed).shuffle(names)
    total, failed, skipped = Verdict(), [], 0
    with ProcessPoolExecutor(given.jobs) as pool:
        for future in as_completed([pool.submit(run_scenario, name, given.seed, problem, folder,
                                                given.keep) for name in names]):
            print(outcome := future.result(), flush=True)
            total.counts += outcome.verdict.counts
            for name, value in outcome.verdict.worst.items():
                total.measure(name, value)
            failed += [outcome.name] if outcome.verdict.violations else []
            skipped += bool(outcome.skipped)

    print(f"\nchecked: {total.checked()}\nseed {given.seed}: {len(names)} scenarios, "
          f"{len(failed)} failed, {skipped} skipped, in {time.monotonic() - began:.0f} s")
    if failed:
        print(f"again: scripts/faults --seed {given.seed} --laplacian {given.laplacian}", *failed)
    if failed or given.keep:
        print(f"the files are in {folder}")
    else:
        shutil.rmtree(folder)
    return 1 if failed else 0


sys.exit(main())
