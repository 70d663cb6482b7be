"""A model of the lab's job, which keeps its ratios. README.md has them as a table."""
import json
import os
import time
from pathlib import Path
from typing import IO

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
START = 35 / 210  # from a loss until the ranks run again
STALL_TIMEOUT = 60 / 210
SNAPSHOT_IN_OUT = 1000 / 210  # 2 TB at 2 GB/s
SNAPSHOT_IN_ARCHIVE = 200 / 210  # at 10 GB/s
SHARE_ON_A_LINK = 20 / 210  # 2 GB at 100 MB/s
TRACES_FILE = 400 / 210  # 20 GB, fetched twice by one link
WALL_TIME = 24 * 3600 / 210
# The first allocation is nearly over as the model begins.
FIRST_WALL_TIME = 20
MOST_LOSSES = 200
ARCHIVE_RATE = STATE_BYTES / (SNAPSHOT_IN_ARCHIVE * PERIOD_S)
STORAGE = {"SBX_FAULTS_OUT_RATE": str(STATE_BYTES / (SNAPSHOT_IN_OUT * PERIOD_S)),
           "SBX_FAULTS_ARCHIVE_RATE": str(ARCHIVE_RATE)}
# sbx syncs a MiB of a piece at a time at any scale, which takes the lab no time to speak of.
STALL_TIMEOUT_S = STALL_TIMEOUT * PERIOD_S + 2**20 / ARCHIVE_RATE


def program(trial: Trial) -> dict[str, object]:
    """Makes the problem, and returns the keys that only the harmed job has."""
    count = round(TRACES_FILE / SNAPSHOT_IN_OUT * STATE_BYTES / (4 * STEPS))
    receivers = [[SPACING_M * trial.rng.randrange(n) for n in GRID] for _ in range(count)]
    # In so small a box every exact position would have a near field, which few of the lab's have.
    trial.problem = Problem.solve(
        trial.site.root / "problem", trial.rng.randrange(1000), trial.problem.laplacian, GRID,
        receivers_m=receivers, positions="nearest", snapshot_every_steps=STEPS // 2,
        checkpoint_every_steps=0)
    return {"archive": str(trial.site.archive), "checkpoint_every_s": 600 / 210 * PERIOD_S,
            "snapshot_file_limit_gb": 1e-4}


def has_ended(job: Job) -> bool:
    return any(code is not None for code in job.exit_codes().values())


def await_loss(trial: Trial, journal: IO[str]) -> str:
    """Returns what the journal got meanwhile. A restart gets its share of the period, even if a
    busy host or the few links stretch it. But the ranks must be stepping within a period."""
    due, text = time.monotonic() + PERIOD_S, ""

    def has_logged(event: str) -> bool:
        nonlocal text
        text += journal.read()
        return f'"event": "{event}"' in text or has_ended(trial.job)

    trial.wait_until(lambda: has_logged("store_claimed"), "the next start")
    due = max(due, time.monotonic() + (1 - START) * PERIOD_S)
    trial.wait_until(lambda: has_logged("checked") or time.monotonic() > due, "the checks")
    if has_logged("checked"):
        due = max(due, time.monotonic() + (1 - START) * PERIOD_S)
    trial.wait_until(lambda: has_ended(trial.job) or time.monotonic() > due, "the next loss")
    return text + journal.read()


def lose_machines(trial: Trial, lost: list[int]) -> None:
    """Until the job ends. The one that has lasted longest goes, and comes back with an empty disk.

    That is a quarter of all disks, where the lab loses a thousandth. A restore from the archive and
    the last test keep their work on one disk, and an audit's saves leave four links no time for
    repairs. So before the first restore and after the last step, it comes back with its disk.
    """
    has_run, has_last_step = False, False
    with trial.probe.journal.open() as journal:
        journal.seek(0, os.SEEK_END)
        trial.start()
        while True:
            news = await_loss(trial, journal)
            if has_ended(trial.job):
                return
            has_run |= '"run_started"' in news
            has_last_step |= f'"step": {STEPS},' in news
            if busy := sorted({p.machine for p in trial.job.processes()
                               if p.is_rank and p.machine is not None}):
                trial.expect(len(lost) < MOST_LOSSES, f"no end after {MOST_LOSSES} losses")
                lost.insert(0, victim := max(busy, key=lambda one: [*lost, one].index(one)))
                trial.kill(victim)
                journal.read()
                if has_run and not has_last_step:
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
    lost: list[int] = []
    for wall_time in FIRST_WALL_TIME, WALL_TIME:
        trial.prepare(kind, MACHINES, MACHINES, int(kind is Nodes),
                      [f"--stall-timeout={STALL_TIMEOUT_S}"], STORAGE,
                      wall_time_limit_s=wall_time * PERIOD_S, **keys)
        if trial.rig:
            trial.rig.set_rate(STATE_BYTES / MACHINES / (SHARE_ON_A_LINK * PERIOD_S))
        began = time.monotonic()
        lose_machines(trial, lost)
        trial.verdict.measure("time / limit", (time.monotonic() - began) / (wall_time * PERIOD_S))
        ended = {code for code in trial.job.exit_codes().values() if code is not None}
        trial.expect(ended == {0 if wall_time == WALL_TIME else RUN_AGAIN},
                     f"the job ended with {trial.job.exit_codes()}")
        if wall_time == FIRST_WALL_TIME:
            trial.kill_all()
            trial.wipe(*trial.job.machines)
    trial.finish(0)
    trial.verdict.counts["machines lost"] = len(lost)
    trial.expect(len(list(trial.site.out(0).glob("*.parts"))) == 2, "abandoned parts are left")
    join_parts(trial.site.out(0))
