"""Faults in places that were used before: by a trial, by an earlier run, or by another machine."""
import json
import shutil
from pathlib import Path

import numpy as np

from tests.faults.checker.events import SetId
from tests.faults.checker.stores import files_of
from tests.faults.harness.jobs import Mpirun, Run, Supervise
from tests.faults.harness.probe import ASIDE_STAGES
from tests.faults.harness.problem import STEPS, TURN
from tests.faults.harness.trial import Trial
from tests.faults.scenarios.disks import crash_between_saves
from tests.faults.scenarios.passes import in_the_shadow
from tests.faults.scenarios.registry import BAD_INPUT, FENCED, scenario

OWN, ADDED = [0, 1, 2, 3], [4, 5]
THROUGH = ["archive", "stores"]
FOREIGN_STATES = ["state_7.npy", "state_8.npy", "state_9.npy"]


def bring_in_another_job(trial: Trial, through: str, lengths: list[int]) -> None:
    """It starts once for each length, off this trial's record. Prepares a job that meets it."""
    other = Trial(trial.site.root.with_name(f"{trial.site.root.name}-other"), trial.problem,
                  trial.rng)
    other.compress = trial.compress
    try:
        if trial.site.archive.exists():
            shutil.move(trial.site.archive, other.site.archive)
        for steps in lengths:
            other.launch(Mpirun, ADDED, steps=steps, archive=str(other.site.archive))
            other.finish()
    finally:
        other.close()
    trial.note(f"another job's step {lengths[-1]} in the {through}")
    if through == "archive":
        shutil.move(other.site.archive, trial.site.archive)
        trial.prepare(Mpirun, OWN, archive=str(trial.site.archive))
    else:
        for machine in ADDED:
            # A store that names another job's --out would be left alone, and be no rival.
            for name in "events.jsonl", "folders", "tenants":
                (other.site.store(machine) / name).unlink(missing_ok=True)
            shutil.move(other.site.store(machine), trial.site.store(machine))
        trial.prepare(Mpirun, OWN + ADDED)
    shutil.rmtree(other.site.root)


def kill_all_at(trial: Trial, stage: str) -> None:
    """At that stage of the next start."""
    trial.trap(stage, after=0)
    trial.start()
    trial.reach(stage, after=0)
    trial.kill_all()


def resume_from(trial: Trial, checkpoint: SetId) -> None:
    trial.trap("restored")
    trial.start()
    trial.reach("restored")
    trial.expect_restored(checkpoint)
    trial.finish()


@scenario(through=THROUGH, stage=["claim", "piece_read", "started", "roster", "restored",
                                  "manifest_delete", "piece_delete"])
def shorter_trial_kill_all(trial: Trial, through: str, stage: str) -> None:
    """The trial's starts have the higher numbers. One of the run's own disks is lost too."""
    trial.launch(Mpirun, OWN)
    crash_between_saves(trial)
    bring_in_another_job(trial, through, [10, 20, 30])
    kill_all_at(trial, stage)
    trial.wipe(trial.rng.choice(OWN))
    trial.start()
    trial.finish()


@scenario(through=THROUGH, stage=["claim", "manifest_read", "piece_read"])
def further_trial_kill_all(trial: Trial, through: str, stage: str) -> None:
    """A start that was killed on its way to the refusal must not spare the next one."""
    first = trial.launch(Mpirun, OWN)
    _, newest = crash_between_saves(trial)
    bring_in_another_job(trial, through, [STEPS // 2])
    places = [*trial.site.stores(), trial.site.archive]
    before = {name: len(paths) for name, paths in files_of(places).items()}
    kill_all_at(trial, stage)
    trial.start()
    trial.finish(BAD_INPUT)
    trial.expect("from another job" in trial.logs(), "the refusal does not name its cause")
    after = files_of(places)
    trial.expect(all(len(after[name]) == count for name, count in before.items()),
                 "the refused start deleted something")
    for machine in ADDED:
        shutil.rmtree(trial.site.store(machine), ignore_errors=True)
    trial.jobs.append(first)
    resume_from(trial, newest)


@scenario(kill_at=["none", "claim", "roster", "restored"], lost=[0, 2])
def branched_trial(trial: Trial, kill_at: str, lost: int) -> None:
    """The trial resumed from the run's archive, so it bears the run's name."""
    fork = STEPS // 2
    trial.launch(Mpirun, OWN, steps=fork, archive=str(trial.site.archive))
    trial.finish()
    trial.trap("saved", after=fork + 40)
    trial.launch(Mpirun, OWN)
    trial.reach("saved", after=fork + 40)
    _, newest = crash_between_saves(trial)
    bring_in_another_job(trial, "archive", [fork + 1, fork + 2, fork + 3])
    if kill_at != "none":
        kill_all_at(trial, kill_at)
    trial.wipe(lost)
    trial.start()
    trial.finish()
    trial.verdict.require(trial.events("restored")[-1]["step"] >= newest.step, "promise 2",
                          f"the trial replaced step {newest.step}")


@scenario(lost=[1, 3])
def two_machines_share_a_store(trial: Trial, lost: int) -> None:
    """One folder must never count as two copies."""
    trial.site.same_store = {4: 1}
    trial.launch(Mpirun, 5)
    _, newest = crash_between_saves(trial)
    trial.wipe(lost)
    resume_from(trial, newest)


def extend_in_a_used_out(trial: Trial, stage: str, supervised: bool = False) -> dict[str, bytes]:
    """Holds the longer run at `stage`. Returns the files that must end up in superseded/."""
    trial.launch(Mpirun, steps=STEPS // 2)
    trial.finish()
    out = trial.site.out(0)
    for name in FOREIGN_STATES:
        np.save(out / name, np.array(trial.rng.random()))
    earlier = {name: (out / name).read_bytes() for name in ["summary.json", *FOREIGN_STATES]}
    trial.trap(stage, after=0)
    trial.launch(Supervise if supervised else Mpirun)
    trial.reach(stage, after=0)
    return earlier


def steps_in_summary(out: Path) -> int | None:
    summary = out / "summary.json"
    return json.loads(summary.read_text())["steps"] if summary.exists() else None


def expect_superseded(trial: Trial, earlier: dict[str, bytes]) -> None:
    out = trial.site.out(0)
    found = {path.name: path.read_bytes() for path in out.glob("superseded/*")}
    trial.expect(found == earlier, f"superseded/ has {sorted(found)}, or other bytes")
    left = [path.name for path in out.iterdir()
            if path.name in FOREIGN_STATES or path.name.startswith(".staging")]
    trial.expect(not left, f"--out still has {left}")
    trial.expect(steps_in_summary(out) == STEPS, "the summary is not the finished run's")


@scenario(stage=[*ASIDE_STAGES, "traces", "summary"])
def used_out_kill_all(trial: Trial, stage: str) -> None:
    earlier = extend_in_a_used_out(trial, stage)
    trial.kill_all()
    out = trial.site.out(0)
    trial.expect(steps_in_summary(out) in (None, len(np.load(out / "traces.npy"))),
                 "a summary stands beside another run's traces")
    trial.start()
    trial.finish()
    expect_superseded(trial, earlier)


@scenario(stage=ASIDE_STAGES)
def used_out_replaced_job_wakes(trial: Trial, stage: str) -> None:
    """It is about to move a file, and its successor has finished."""
    earlier = extend_in_a_used_out(trial, stage, supervised=True)
    old, paused = trial.job, trial.pause()
    trial.launch(Mpirun)
    trial.finish()
    trial.wake(paused)
    trial.finish(FENCED, job=old)
    expect_superseded(trial, earlier)


@scenario(stage=["piece_write", "manifest_rename", "saved", "piece_delete", "state_aside"])
def two_passes_drop_snapshots(trial: Trial, stage: str) -> None:
    """All snapshots of the first pass move aside, also those that the second does not replace."""
    def snapshots(pattern: str) -> dict[str, bytes]:
        return {path.name: path.read_bytes() for path in trial.site.out(0).glob(pattern)}

    in_the_shadow(trial)
    trial.site.shared_out = True
    trial.launch(Mpirun, snapshot_every_steps=45)
    trial.reach("saved", after=200)
    trial.kill_all()
    given_up = snapshots("state_*.npy")
    trial.expect(given_up, "the first start took no snapshot")
    trial.trap("state_aside", after=0)
    trial.launch(Mpirun)
    trial.reach("state_aside", after=0)
    resumed = trial.events("restored")[-1]["step"]
    names = {*given_up, *(f"state_{step}.npy" for step in range(40, TURN, 40) if step > resumed)}
    if stage != "state_aside":
        trial.reach(stage, after=TURN + 100 - trial.step)
    trial.kill_all()
    of_the_second_pass = {} if stage == "state_aside" else snapshots("state_*.npy")
    trial.wipe(trial.rng.randrange(4))
    trial.launch(Run, 4, 5)
    trial.finish()
    if trial.events("restored")[-1]["step"] <= TURN:  # It has started over once more.
        given_up |= of_the_second_pass
    found = snapshots("superseded/*")
    trial.expect(found.keys() == names | given_up.keys() and given_up.items() <= found.items(),
                 f"superseded/ has {sorted(found)}, not {sorted(names | given_up.keys())}")
