"""A run that fails the audit of its traces and starts over. Its checkpoints count both passes."""
import signal
import time

from tests.faults.harness import processes
from tests.faults.harness.jobs import LAUNCHER, TO_A_SHARED_OUT, Job, Mpirun, Nodes, Run
from tests.faults.harness.problem import STEPS, TURN, Problem
from tests.faults.harness.trial import Trial
from tests.faults.scenarios.batch import resume_on_new_machines
from tests.faults.scenarios.registry import FENCED, RUN_AGAIN, scenario

AROUND_THE_TURN = [TURN - 100, TURN, TURN + 100]


def in_the_shadow(trial: Trial) -> None:
    trial.problem = Problem.shadow(trial.site.root / "problem", trial.problem.laplacian)
    trial.compress = "always"
    trial.steps_given_up = TURN


@scenario(step=AROUND_THE_TURN, stage=["piece_write", "manifest_rename", "saved"])
def two_passes_kill_all(trial: Trial, step: int, stage: str) -> None:
    """One disk is lost, and the run goes on with other ranks."""
    in_the_shadow(trial)
    trial.launch(Mpirun, 4, 8, layout="pencils")
    trial.reach(stage, after=step)
    trial.kill_all()
    trial.wipe(trial.rng.randrange(4))
    trial.launch(Run, 4, trial.rng.choice([4, 5, 7]), environment=TO_A_SHARED_OUT, layout="slabs")
    trial.finish()


@scenario(step=[*AROUND_THE_TURN, STEPS], fault=["kill", "pause"])
def two_passes_lose_first(trial: Trial, step: int, fault: str) -> None:
    """The new first machine must write the snapshots of the second pass, and none of the first."""
    in_the_shadow(trial)
    trial.launch(Nodes)
    trial.reach("saved", 0, after=step)
    if fault == "kill":
        trial.kill(0)
        trial.wipe(0)
    else:
        paused = trial.pause(0)
        trial.reach("restored")
        trial.wake(paused)
    trial.finish()
    trial.expect_machines(3)


@scenario(stage=["snapshot", "manifest_rename", "saved"])
def two_passes_replaced_job_wakes(trial: Trial, stage: str) -> None:
    """It wakes at the end of the first pass, when its successor is in the second."""
    in_the_shadow(trial)
    old = trial.launch(Mpirun)
    trial.reach(stage, 0, after=TURN)
    paused = trial.pause()
    trial.trap("restored")
    trial.launch(Mpirun)
    trial.reach("restored")
    trial.reach("saved", after=TURN + 200 - trial.step)
    trial.wake(paused)
    trial.finish(FENCED, job=old)
    trial.finish()


@scenario(step=[TURN - 40, TURN, TURN + 100], stage=["snapshot", "piece_write"])
def two_passes_stop(trial: Trial, step: int, stage: str) -> None:
    in_the_shadow(trial)
    trial.launch(Run, archive=str(trial.site.archive))
    trial.reach("piece_write" if step > TURN else stage, 0, after=step)
    if step > TURN and stage == "snapshot":
        trial.reach(stage, 0, after=0)
    trial.note("SIGTERM")
    trial.job.running[LAUNCHER].terminate()
    time.sleep(1)
    trial.finish(RUN_AGAIN)
    stopped_at = trial.saved()[-1]
    resume_on_new_machines(trial)
    trial.expect_restored(stopped_at)


@scenario()
def two_passes_restart_after_every_save(trial: Trial) -> None:
    in_the_shadow(trial)
    trial.launch(Run, 3, 3, checkpoint_every_steps=20)
    trial.reach("saved", after=0)
    while trial.step < STEPS - 100:
        ranks = [process for process in trial.job.processes() if process.is_rank]
        processes.send(signal.SIGKILL, [trial.rng.choice(ranks)])
        trial.recovered()
    trial.note("kill a rank, after each save")
    trial.finish()


@scenario(kind=[Run, Mpirun])
def two_passes_then_extend(trial: Trial, kind: type[Job]) -> None:
    """The same command must not start over again, and a longer run keeps the lower tolerance."""
    in_the_shadow(trial)
    trial.steps_given_up = shorter = TURN - 40
    trial.launch(kind, steps=shorter)
    trial.finish()
    saves = len(trial.saved())
    trial.wipe(0)
    trial.start()
    trial.finish()
    trial.expect(len(trial.saved()) == saves, "the finished run was computed again")
    trial.trap("piece_write", after=2 * shorter + 40)
    trial.launch(kind)
    trial.reach("piece_write", after=2 * shorter + 40)
    trial.kill_all()
    trial.start()
    trial.finish()
