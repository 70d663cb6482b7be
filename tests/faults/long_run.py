"""The main job's 50,000 steps on a small grid, with traces, capped links and a dozen faults.

It takes some minutes, so the campaign leaves it out: python3 -m tests.faults.long_run FOLDER
"""
import argparse
import json
import random
import sys
import time
from pathlib import Path

from bench.workloads import BUDGET_STEPS, FOUR_SHOTS, Workload, random_medium
from tests.faults.checker.events import check_events, read_events
from tests.faults.checker.outputs import check_outputs
from tests.faults.harness.jobs import Nodes
from tests.faults.harness.probe import SAVE_STAGES
from tests.faults.harness.problem import Problem
from tests.faults.harness.trial import Trial
from tests.faults.scenarios import mixed

BYTES_PER_S = 25e6
KEYS = {"snapshot_every_steps": 5000, "checkpoint_every_steps": 1000}
FAULTS = [mixed.reboot, mixed.replace, mixed.freeze, mixed.isolate, mixed.kill_ranks,
          mixed.blackout]
STEPS_BETWEEN_FAULTS = 3000
SUMMARY = ("verdict", "steps_given_up", "restarts", "error_estimate", "why_exact")


def run(trial: Trial, ranks: int) -> None:
    """Every other fault strikes in a save. The rest come among the steps, and one after them."""
    trial.prepare(Nodes, 4, ranks, spares=1, environment={"SBX_HISTORY": ""})
    assert trial.rig
    trial.rig.set_rate(BYTES_PER_S)
    trial.start()
    trial.running(after=1)
    for number, fault in enumerate(trial.rng.sample(2 * FAULTS, 2 * len(FAULTS))):
        if number % 2:
            machine = trial.reach(trial.rng.choice(list(SAVE_STAGES)), after=STEPS_BETWEEN_FAULTS)
        else:
            trial.running(after=STEPS_BETWEEN_FAULTS)
            machine = trial.await_trap(trial.trap("saved", after=1), "a save")
            trial.trap("piece_write", after=1)
            time.sleep(trial.rng.uniform(0, 2))
        fault(trial, machine)
    trial.running(after=BUDGET_STEPS)
    time.sleep(trial.rng.uniform(0, 5))
    trial.kill_all()
    trial.start()
    trial.finish()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="a new one, which is kept")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--grid", type=int, nargs=3, default=(64, 64, 32))
    parser.add_argument("--ranks", type=int, default=4)
    parser.add_argument("--compress", default="auto")
    given = parser.parse_args()

    folder = given.folder.resolve()
    x, y, z = given.grid
    workload = Workload("box", (x, y, z), random_medium(1500, 4500, 0), FOUR_SHOTS, 1, 1,
                        steps=BUDGET_STEPS)
    problem = Problem.solved(workload.write(folder / "problem", given.seed), BUDGET_STEPS, KEYS,
                             "fft")
    trial = Trial(folder / "job", problem, random.Random(given.seed))
    trial.compress, verdict = given.compress, trial.verdict
    try:
        run(trial, given.ranks)
    finally:
        print("faults:", "; ".join(trial.faults))
        trial.close()

    check_events(read_events(trial.site.root.rglob("events.jsonl"), verdict), verdict)
    finished = [out for out in trial.site.outs() if (out / "summary.json").exists()]
    verdict.require(finished, "results", "there is no summary")
    for out in finished:
        check_outputs(out, problem.reference, problem.medium, verdict, problem.tolerance)
        summary = json.loads((out / "summary.json").read_text())
        print({key: summary.get(key) for key in SUMMARY})
        verdict.require(summary["steps_given_up"] == 0, "results", "the run started over")
    print("checked:", verdict.checked(), *verdict.violations, sep="\n")
    return 1 if verdict.violations else 0


if __name__ == "__main__":
    sys.exit(main())
