"""A model of the lab's job, which keeps its ratios. README.md has them as a table."""
import json
import time
from pathlib import Path

import numpy as np

from bench.workloads import SPACING_M
from tests.faults.harness.jobs import Job, Nodes, Supervise
from tests.faults.harness.problem import STEPS, Problem
from tests.faults.harness.trial import Trial
from tests.faults.scenarios.registry import RUN_AGAIN, scenario

GRID, MACHINES = (96, 64, 64), 4
STATE_BYTES = 8 * GRID[0] * GRID[1] * GRID[2]
# The lab loses a machine every 210 s. All times are in these periods.
PERIOD_S = 12.0
STALL_TIMEOUT = 60 / 210
SNAPSHOT_ON_STORAGE = 1000 / 210  # 2 TB at 2 GB/s
SHARE_ON_A_LINK = 20 / 210  # 2 GB at 100 MB/s
TRACES_FILE = 400 / 210  # 20 GB, fetched twice by one link
WALL_TIME = 20  # The lab's is 400, which only adds steps.
MOST_LOSSES = 80


def program(trial: Trial) -> dict[str, object]:
    """Makes the problem, and returns the keys that only the harmed job has."""
    count = round(TRACES_FILE / SNAPSHOT_ON_STORAGE * STATE_BYTES / (4 * STEPS))
    receivers = [[SPACING_M * trial.rng.randrange(n) for n in GRID] for _ in range(count)]
    trial.problem = Problem.solve(
        trial.site.root / "problem", trial.rng.randrange(1000), trial.problem.laplacian, GRID,
        receivers_m=receivers, snapshot_every_steps=STEPS // 2, checkpoint_every_steps=0)
    return {"archive": str(trial.site.archive), "wall_time_limit_s": WALL_TIME * PERIOD_S,
            "checkpoint_every_s": 600 / 210 * PERIOD_S, "snapshot_file_limit_gb": 1e-4}


def has_ended(job: Job) -> bool:
    return any(code is not None for code in job.exit_codes().values())


def lose_machines(trial: Trial, lost: list[int]) -> None:
    """Until the job ends. The one that has lasted longest goes, and comes back with an empty disk."""
    while True:
        due = time.monotonic() + PERIOD_S
        trial.wait_until(lambda: has_ended(trial.job) or time.monotonic() > due, "the next loss")
        if has_ended(trial.job):
            return
        if busy := sorted({p.machine for p in trial.job.processes()
                           if p.is_rank and p.machine is not None}):
            trial.expect(len(lost) < MOST_LOSSES, f"no end after {MOST_LOSSES} losses")
            lost.insert(0, victim := max(busy, key=lambda machine: [*lost, machine].index(machine)))
            trial.kill(victim)
            trial.wipe(victim)
            if isinstance(trial.job, Nodes):
                trial.start(victim)


def join_parts(out: Path) -> None:
    """Into the files that the judge compares."""
    for file in out.glob("state_*.json"):
        state = np.full((2, *GRID), np.nan, np.float32)
        for part in json.loads(file.read_text())["parts"]:
            values = np.load(out / part["file"])
            box = (slice(at, at + n) for at, n in zip(part["origin"], values.shape[1:]))
            state[(slice(None), *box)] = values
        np.save(file.with_suffix(".npy"), state)


@scenario(kind=[Nodes, Supervise])
def lab(trial: Trial, kind: type[Job]) -> None:
    """Each allocation gets wiped machines."""
    trial.compress, trial.site.shared_out = "always", True
    trial.probe.drop("trap")
    keys = program(trial)
    storage = {"SBX_FAULTS_SHARED_RATE": str(STATE_BYTES / (SNAPSHOT_ON_STORAGE * PERIOD_S))}
    lost: list[int] = []
    while True:
        trial.prepare(kind, MACHINES, MACHINES, int(kind is Nodes),
                      [f"--stall-timeout={STALL_TIMEOUT * PERIOD_S}"], storage, **keys)
        if trial.rig:
            trial.rig.set_rate(STATE_BYTES / MACHINES / (SHARE_ON_A_LINK * PERIOD_S))
        trial.start()
        lose_machines(trial, lost)
        ended = {code for code in trial.job.exit_codes().values() if code is not None}
        trial.expect(ended <= {0, RUN_AGAIN}, f"the job ended with {trial.job.exit_codes()}")
        if 0 in ended:
            break
        trial.kill_all()
        trial.wipe(*trial.job.machines)
    trial.finish(0)
    trial.verdict.counts["machines lost"] = len(lost)
    trial.expect(len(list(trial.site.out(0).glob("*.parts"))) == 2, "abandoned parts are left")
    join_parts(trial.site.out(0))
