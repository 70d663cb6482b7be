"""Machines that stand still or crawl, clocks that jump, and jobs that get in each other's way."""
import signal
import time
from pathlib import Path

from tests.faults.harness import processes
from tests.faults.harness.jobs import Job, Mpirun, Nodes, Run, Supervise
from tests.faults.harness.probe import GATE_STAGES, LIBRARY
from tests.faults.harness.problem import STEPS
from tests.faults.harness.trial import LEASH_STEPS, Trial
from tests.faults.scenarios.registry import FENCED, RUN_AGAIN, scenario

TIMEOUT_S = 5  # the nodes' default
FIRST_START_WRITES = "write stores/*/drafts/i000001-*/*.piece*"
WAKING_STAGES = ["piece_rename", "manifest_rename", "mark", "manifest_delete", "snapshot"]


@scenario(machine=[0, 2])
def short_pause(trial: Trial, machine: int) -> None:
    trial.launch(Nodes, options=["--timeout=15"])
    trial.running()
    paused = trial.pause(machine)
    time.sleep(TIMEOUT_S)
    trial.wake(paused)
    trial.finish()
    trial.expect_no_restart()


@scenario(stage=WAKING_STAGES)
def long_pause(trial: Trial, stage: str) -> None:
    """Rank 0 wakes between a check and a write, after it was replaced."""
    trial.site.shared_out = True
    trial.launch(Nodes, spares=1)
    trial.running(after=40)
    paused = trial.pause(trial.reach(stage, 0))
    trial.recovered()
    trial.wake([process for process in paused if process.is_rank])
    trial.running(after=20)
    trial.wake(paused)
    trial.finish()


@scenario(kind=[Nodes, Mpirun])
def pause_all(trial: Trial, kind: type[Job]) -> None:
    trial.launch(kind)
    trial.running()
    paused = trial.pause()
    time.sleep(1.5 * TIMEOUT_S)
    trial.wake(paused)
    trial.finish()


@scenario()
def pause_node_alone(trial: Trial) -> None:
    """Its ranks do not know that they are taken for dead."""
    trial.launch(Nodes)
    trial.reach("saved")
    trial.note("pause only the node of 0")
    node = [process for process in trial.job.processes([0]) if process.is_node]
    processes.send(signal.SIGSTOP, node)
    trial.wait_until(lambda: "starting incarnation" in trial.logs(), "a restart")
    trial.running(after=200)
    trial.wake(node)
    trial.finish()


@scenario(wakes=["before_its_start", "during_it"])
def sleep_into_the_next_job(trial: Trial, wakes: str) -> None:
    """The sleeper holds a member's port, and the command of a job that has finished."""
    old = trial.launch(Nodes, 5, options=["--wait=30"], steps=STEPS // 2)
    trial.running(after=40)
    paused = trial.pause(4)
    sleeper = old.running.pop(4)
    trial.recovered()
    trial.finish()
    trial.trap("restored")
    trial.prepare(Nodes, 5, old.ranks)
    if wakes == "before_its_start":
        trial.wake(paused)
    trial.start(0, 1, 2, 3)
    trial.recovered()
    trial.wake(paused)
    trial.running(after=20)
    trial.kill(1)
    trial.recovered()
    trial.expect_machines(3)
    trial.finish()
    trial.wait_until(lambda: sleeper.poll() is not None, "the sleeper's end")


@scenario(kind=[Nodes, Supervise])
def rank_hangs(trial: Trial, kind: type[Job]) -> None:
    trial.launch(kind, options=["--stall-timeout=10"])
    trial.running()
    trial.note("pause a rank for good")
    # mpirun wakes its ranks a second before it kills them, and a second is enough to finish in.
    trial.probe.set("first start", FIRST_START_WRITES, step=trial.step + LEASH_STEPS)
    ranks = [process for process in trial.job.processes() if process.is_rank]
    processes.send(signal.SIGSTOP, [trial.rng.choice(ranks)])
    trial.recovered()
    trial.finish()


@scenario(stage=[*WAKING_STAGES, "piece_write", "piece_delete", *GATE_STAGES])
def replaced_job_wakes(trial: Trial, stage: str) -> None:
    """Nothing stops the old ranks but the library, and a supervisor must not start them again."""
    old = trial.launch(Supervise if stage in ("mark", "snapshot") else Mpirun)
    trial.running(after=40)
    trial.reach(stage, 0)
    paused = trial.pause()
    trial.trap("restored")
    trial.launch(Mpirun)
    trial.recovered()
    if trial.rng.random() < 0.5:
        trial.finish()
    trial.wake(paused)
    trial.finish(FENCED, job=old)
    trial.finish()


@scenario(stage=["claim", "gate_close", "manifest_read", "manifest_rewrite", "roster"])
def replaced_restore_wakes(trial: Trial, stage: str) -> None:
    trial.launch(Mpirun)
    trial.running()
    trial.kill_all()
    trial.trap(stage)
    old = trial.launch(Mpirun)
    trial.reach(stage)
    paused = trial.pause()
    trial.trap("restored")
    new = trial.launch(Mpirun)
    trial.recovered()
    trial.wake(paused)
    trial.finish(FENCED, job=old, release=False)
    trial.finish(job=new)


@scenario(first=[Mpirun, Run])
def second_job_takes_over(trial: Trial, first: type[Job]) -> None:
    trial.site.shared_out = True
    old = trial.launch(first)
    trial.reach("piece_write")
    trial.probe.set("first start", FIRST_START_WRITES, step=STEPS - 100)
    number = trial.trap("started")
    trial.launch(Mpirun)
    trial.await_trap(number, "the second job's start")
    trial.probe.drop("first start")
    trial.finish(FENCED, job=old)
    trial.finish()


@scenario()
def second_launcher_is_refused(trial: Trial) -> None:
    first = trial.launch(Run)
    trial.running()
    trial.launch(Run)
    trial.finish(FENCED, release=False)
    trial.finish(job=first)
    trial.expect_no_restart()


@scenario(attempt=range(3))
def two_jobs_race(trial: Trial, attempt: int) -> None:
    """Both may lose, but both may not win. The first attempt is on empty stores."""
    if attempt:
        trial.launch(Mpirun, 4, 4)
        trial.running()
        trial.kill_all()
    trial.trap("piece_write", after=200)
    rivals = [trial.launch(Mpirun, 4, 4), trial.launch(Mpirun, 4, 4)]
    trial.wait_until(lambda: any(None not in job.exit_codes().values() for job in rivals),
                     "the end of either job")
    for job in rivals:
        trial.finish(0, FENCED, job=job)
    trial.start()
    trial.finish()


@scenario(how=["processor", "link"])
def slow_machine(trial: Trial, how: str) -> None:
    """It is not taken for dead. If it stays slow for long enough to be named, the job may save and
    go on without it, once. No other restart is allowed."""
    trial.launch(Nodes)
    trial.running()
    assert trial.rig
    machine = trial.rng.randrange(4)
    trial.note(f"slow the {how} of {machine}")
    if how == "link":
        trial.rig.set_rate(300e3, [machine])
    with trial.rig.slowed(machine, 5 if how == "processor" else 1):
        trial.running(after=200)
    trial.rig.set_rate(None, [machine])
    trial.finish()
    named = [event["reason"].split()[0] for event in trial.events("machine_slow")]
    trial.expect(named in ([], [f"machine{machine}"]), f"{named} are called slow")
    if not (named and trial.events("machines_changing")):
        trial.expect_no_restart()
        return
    stops = [event["step"] for event in trial.events("run_halted") if event["exit"] == RUN_AGAIN]
    starts = [(event["step"], event["machines"]) for event in trial.events("run_started")]
    trial.expect(len(stops) == 1 and starts == [(0, 4), (stops[0], 3)],
                 f"it stopped at {stops}, and started at {starts}")


@scenario()
def clocks_jump(trial: Trial) -> None:
    """Later checkpoints get earlier dates, and no two machines agree."""
    [faketime] = Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")
    job = trial.prepare(Nodes, wall_time_limit_s=7200)
    clocks = [trial.site.root / f"clock{machine}" for machine in job.machines]

    def jump(*offsets: str) -> None:
        trial.note(f"clocks {' '.join(offsets)}")
        for clock, offset in zip(clocks, offsets):
            clock.with_suffix(".draft").write_text(offset)
            clock.with_suffix(".draft").replace(clock)

    for machine, clock in enumerate(clocks):
        job.machine_environments[machine] = {
            "LD_PRELOAD": f"{LIBRARY} {faketime}", "FAKETIME_TIMESTAMP_FILE": str(clock),
            "FAKETIME_NO_CACHE": "1", "FAKETIME_DONT_FAKE_MONOTONIC": "1", "NO_FAKE_STAT": "1"}
    jump("+0", "+0", "+0", "+0")
    job.start()
    trial.running(after=40)
    jump("+1h", "-1h", "+400d", "+0")
    trial.running(after=40)
    jump("-30d", "+2d", "-1y", "+1h")
    trial.running(after=40)
    trial.expect_no_restart()
    jump("+1d", "+2d", "+3d", "+4d")
    trial.kill(3)
    trial.finish(RUN_AGAIN)  # A new start of the ranks finds the wall-time limit a day behind it.
    trap = trial.trap("restored")
    trial.start(0, 1, 2)
    trial.await_trap(trap, "a restart")
    trial.reach("saved", after=1)
    trial.kill_all()
    jump("-2y", "-2y", "-2y", "+0")
    trial.start()
    trial.finish()
