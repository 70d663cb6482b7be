"""What a batch system does: it signals, it limits the time, and it hands out other machines."""
import errno
import shutil
import signal
import time

from tests.faults.checker.stores import files_of
from tests.faults.harness import processes
from tests.faults.harness.jobs import LAUNCHER, Job, Mpirun, Nodes, Run, Supervise
from tests.faults.harness.probe import ARCHIVE_STAGES
from tests.faults.harness.trial import Trial
from tests.faults.scenarios.disks import damage
from tests.faults.scenarios.registry import BAD_INPUT, FENCED, HALTED, RUN_AGAIN, scenario

WALL_TIME_LIMIT_S = 12


def resume_on_new_machines(trial: Trial) -> None:
    trial.kill_all()
    trial.wipe(*trial.job.machines)
    shutil.rmtree(trial.site.out(0), ignore_errors=True)
    trial.launch(Mpirun, [7, 8, 9], archive=str(trial.site.archive))
    trial.finish()


@scenario(kind=[Nodes, Run, Supervise], name=["SIGTERM", "SIGUSR1"])
def stop_signal(trial: Trial, kind: type[Job], name: str) -> None:
    """Of the nodes, only one hears it."""
    trial.launch(kind, archive=str(trial.site.archive))
    trial.running()
    trial.note(name)
    trial.job.running[2 if kind is Nodes else LAUNCHER].send_signal(signal.Signals[name])
    time.sleep(1)
    trial.finish(RUN_AGAIN)
    stopped_at = trial.saved()[-1]
    resume_on_new_machines(trial)
    trial.expect_restored(stopped_at)


@scenario()
def wiped_members_resume_without_a_spare(trial: Trial) -> None:
    """After the stop, most disks are wiped and the spare does not come up."""
    trial.launch(Nodes, spares=1, options=["--wait=20"], archive=str(trial.site.archive))
    trial.running()
    trial.wait_until(trial.job.in_touch, "the spare")
    trial.job.running[2].send_signal(signal.SIGTERM)
    time.sleep(1)
    trial.finish(RUN_AGAIN)
    stopped_at = trial.saved()[-1]
    trial.kill_all()
    trial.wipe(0, 1, 2)
    trial.start(0, 1, 2, 3)
    trial.finish(0)
    trial.expect_restored(stopped_at)


@scenario(whom=["one_rank", "every_process"])
def terminate(trial: Trial, whom: str) -> None:
    """A scheduler signals all that a job has started."""
    trial.launch(Mpirun if whom == "one_rank" else Run)
    trial.running()
    trial.note(f"SIGTERM to {whom}")
    everyone = trial.job.processes()
    one = [trial.rng.choice([process for process in everyone if process.is_rank])]
    processes.send(signal.SIGTERM, one if whom == "one_rank" else everyone)
    trial.finish(RUN_AGAIN)
    trial.expect("stopped on request" in trial.logs(), "no rank says that it saved and stopped")
    trial.start()
    trial.finish()


@scenario(stage=["piece_read", "restored"])
def stop_during_restore(trial: Trial, stage: str) -> None:
    trial.launch(Run)
    trial.running()
    trial.kill(1)
    trial.reach(stage)
    trial.note("SIGTERM")
    trial.job.running[LAUNCHER].terminate()
    time.sleep(1)
    trial.finish(RUN_AGAIN)
    trial.start()
    trial.finish()


@scenario()
def kill_during_stop(trial: Trial) -> None:
    trial.launch(Run)
    trial.reach("piece_write")
    trial.note("SIGTERM")
    trial.job.running[LAUNCHER].terminate()
    time.sleep(1)
    trial.kill(0)
    trial.finish(RUN_AGAIN)
    trial.start()
    trial.finish()


@scenario(where=["machines", "archive"])
def damaged_beside_archive(trial: Trial, where: str) -> None:
    """A piece is bad on both machines or in the archive. The other must serve, and mend it."""
    trial.launch(Run, archive=str(trial.site.archive))
    trial.running()
    trial.job.running[LAUNCHER].terminate()
    time.sleep(1)
    trial.finish(RUN_AGAIN)
    newest = trial.saved()[-1]
    copies = files_of(trial.site.stores() if where == "machines" else [trial.site.archive])
    for name, paths in copies.items():
        if name.endswith("-rank1.piece"):
            damage(trial, paths, "flipped")
    trial.trap("restored")
    trial.start()
    trial.recovered()
    trial.expect_restored(newest)
    trial.job.running[LAUNCHER].terminate()
    time.sleep(1)
    trial.finish(RUN_AGAIN)
    resume_on_new_machines(trial)


@scenario()
def archive_hangs(trial: Trial) -> None:
    """The machines' own saves must go on."""
    trial.launch(Run, archive=str(trial.site.archive), environment={"SBX_DISK_PATIENCE_S": "8"})
    trial.running()
    trial.note("archive hung")
    trial.probe.set("disk", "* archive/*")
    trial.running(after=200)
    trial.probe.drop("disk")
    trial.finish()
    trial.expect_no_restart()


@scenario()
def archive_takes_a_manifest_late(trial: Trial) -> None:
    """Its drain has been given up by then. The next ones fail, and their pruning must spare it."""
    trial.launch(Run, archive=str(trial.site.archive), environment={"SBX_DISK_PATIENCE_S": "8"})
    trial.running()
    trial.note("archive hung at a manifest")
    hang = trial.probe.set("disk", "rename archive/checkpoints/*.manifest *")
    trial.running(after=200)
    trial.wait_until(lambda: trial.probe.was_hit(hang) and trial.events("archive_failed"),
                     "a failed drain")
    trial.note("archive full")
    trial.probe.set("disk", "write archive/*.piece*", errno=errno.ENOSPC)
    trial.running(after=200)
    trial.probe.drop("disk")
    trial.finish()
    trial.expect_no_restart()


@scenario(kind=[Run, Mpirun])
def wall_time_limit(trial: Trial, kind: type[Job]) -> None:
    trial.trap("piece_write", after=200)
    trial.launch(kind, archive=str(trial.site.archive), wall_time_limit_s=WALL_TIME_LIMIT_S)
    trial.wait_until(lambda: trial.events("run_started"), "the start")
    trial.note("wall-time limit")
    time.sleep(WALL_TIME_LIMIT_S)
    trial.finish(RUN_AGAIN)
    stopped_at = trial.saved()[-1]
    resume_on_new_machines(trial)
    trial.expect_restored(stopped_at)


@scenario(stage=ARCHIVE_STAGES)
def lose_all_while_draining(trial: Trial, stage: str) -> None:
    trial.launch(Run, archive=str(trial.site.archive))
    trial.await_trap(trial.probe.set("trap", 'event *"checkpoint_archived"*', step=100), "a drain")
    trial.reach(stage, after=20)
    archived = trial.events("checkpoint_archived")[-1]["step"]
    trial.may_lose = None
    resume_on_new_machines(trial)
    trial.expect(trial.events("restored")[-1]["step"] >= archived, "an archived step was lost")


@scenario()
def new_machines_without_archive(trial: Trial) -> None:
    """The mark in --out must keep the run from quietly starting again."""
    trial.site.shared_out = True
    first = trial.launch(Mpirun)
    trial.running()
    trial.kill_all()
    trial.launch(Mpirun, [7, 8, 9])
    trial.finish(BAD_INPUT)
    first.start()
    trial.finish(job=first)


@scenario()
def archive_fences_old_machines(trial: Trial) -> None:
    old = trial.launch(Mpirun, archive=str(trial.site.archive))
    trial.await_trap(trial.probe.set("trap", 'event *"checkpoint_archived"*', step=100), "a drain")
    paused = trial.pause()
    trial.trap("restored")
    trial.may_lose = None
    trial.launch(Mpirun, [7, 8, 9], archive=str(trial.site.archive))
    trial.recovered()
    trial.wake(paused)
    trial.finish(FENCED, job=old)
    trial.finish()


@scenario()
def archive_is_full(trial: Trial) -> None:
    """The run goes on, but a stop must not claim that it can resume elsewhere."""
    trial.launch(Mpirun, archive=str(trial.site.archive))
    trial.running()
    trial.note("archive full")
    trial.probe.set("disk", "write archive/*", errno=errno.ENOSPC)
    trial.running()
    trial.note("SIGUSR1")
    processes.send(signal.SIGUSR1, [p for p in trial.job.processes() if p.is_rank])
    trial.finish(HALTED)
    trial.probe.drop("disk")
    trial.start()
    trial.finish()
