"""Machines and processes that die."""
import signal

from bench.rig import Rig
from tests.faults.harness import processes
from tests.faults.harness.jobs import LAUNCHER, TO_A_SHARED_OUT, Job, Mpirun, Nodes, Run, Supervise
from tests.faults.harness.probe import ENDING_STAGES, GATE_STAGES, RESTORE_STAGES, SAVE_STAGES
from tests.faults.harness.problem import STEPS
from tests.faults.harness.trial import Trial
from tests.faults.scenarios.registry import BAD_INPUT, scenario

RANK_0_STAGES = ("mark", "snapshot")


@scenario(compress=["always", "lossless"])
def no_fault(trial: Trial, compress: str) -> None:
    trial.compress = compress
    trial.launch(Run)
    trial.finish()
    trial.expect_no_restart()


@scenario(kind=[Nodes, Run], machine=range(4))
def kill_one(trial: Trial, kind: type[Job], machine: int) -> None:
    trial.launch(kind)
    trial.running()
    trial.kill(machine)
    trial.finish()
    trial.expect_machines(3)


@scenario(memos=["whole", "damaged", "one_left"])
def warm_restart_on_a_spare(trial: Trial, memos: str) -> None:
    """The nodes keep what a start has worked out. The spare has none of it, and runs rank 0."""
    trial.launch(Nodes, spares=1)
    trial.running()
    folders = sorted({folder for machine in (1, 2, 3) for process in trial.job.processes([machine])
                      for folder in process.shared_memory if folder.is_dir()})
    kept = [sorted(folder.glob("*.memo-*")) for folder in folders]
    trial.expect(len(kept) == 3 and all(kept), "a node has kept nothing")
    for path in (path for paths in kept[memos == "one_left":] for path in paths):
        if memos == "one_left":
            path.unlink()
        elif memos == "damaged":
            path.write_bytes(bytes(byte ^ 1 for byte in path.read_bytes()))
    trial.kill(0)
    trial.finish()
    trial.expect_machines(4)


@scenario(kind=[Nodes, Run, Mpirun, Supervise], compress=["always", "lossless"])
def kill_all(trial: Trial, kind: type[Job], compress: str) -> None:
    trial.compress = compress
    trial.launch(kind)
    for _ in range(2):
        trial.running()
        trial.kill_all()
        trial.start()
    trial.finish()


@scenario(kind=[Nodes, Supervise], victim=["rank", "machine"])
def kill_and_return(trial: Trial, kind: type[Job], victim: str) -> None:
    trial.launch(kind)
    trial.running()
    if victim == "rank":
        trial.note("kill a rank")
        ranks = [process for process in trial.job.processes() if process.is_rank]
        processes.send(signal.SIGKILL, [trial.rng.choice(ranks)])
    else:
        trial.kill(machine := trial.rng.randrange(4))
        if kind is Nodes:
            trial.start(machine)
    trial.recovered()
    trial.finish()


@scenario(part=["node", "shepherd"], machine=[0, 2])
def kill_only(trial: Trial, part: str, machine: int) -> None:
    """Its ranks and its shared memory must not outlive it."""
    trial.launch(Run)
    trial.running()
    trial.note(f"kill only the {part} of {machine}")
    processes.send(signal.SIGKILL,
                   [p for p in trial.job.processes([machine]) if p.arguments[1:2] == [part]])
    trial.recovered()
    trial.finish()


@scenario(kind=[Run, Supervise], name=["SIGKILL", "SIGINT"])
def signal_only_the_launcher(trial: Trial, kind: type[Job], name: str) -> None:
    trial.launch(kind)
    trial.running()
    trial.note(f"{name} to the launcher")
    trial.job.running[LAUNCHER].send_signal(signal.Signals[name])
    trial.wait_until(lambda: not trial.job.processes(), "the end of its processes")
    trial.start()
    trial.finish()


@scenario(stage=["first_claim", "roster", "piece_write"], machine=[0, 2])
def kill_one_before_any_save(trial: Trial, stage: str, machine: int) -> None:
    trial.trap(stage, machine, after=0)
    trial.launch(Nodes)
    trial.reach(stage, machine, after=0)
    trial.kill(machine)
    trial.wipe(machine)
    trial.finish()


@scenario(way=["auto", "combined", "slabs", "pencils"])
def kill_one_exchanging(trial: Trial, way: str) -> None:
    """On links slow enough for the automatic mode to compress."""
    trial.compress = "auto" if way == "auto" else "always"
    trial.prepare(Nodes, 4, 8, environment={"SBX_COMBINE": str(int(way == "combined"))},
                  layout=way if way in ("slabs", "pencils") else "auto")
    assert trial.rig
    trial.rig.set_rate(10e6)
    trial.start()
    trial.running(after=200)
    trial.kill(trial.rng.randrange(4))
    trial.finish()


@scenario(apart=[1, 2, 3])
def kill_two_of_six(trial: Trial, apart: int) -> None:
    trial.launch(Nodes, 6, environment={"SBX_HOLDER_WAIT_S": "5"})
    trial.running()
    trial.kill(0, apart)
    trial.wipe(0, apart)
    trial.may_lose = 1
    trial.finish()


@scenario(kind=[Run, Mpirun])
def extend_after_the_end(trial: Trial, kind: type[Job]) -> None:
    trial.launch(kind, steps=STEPS // 2)
    trial.finish()
    trial.wipe(0)
    trial.launch(kind)
    trial.finish()


@scenario(stage=SAVE_STAGES)
def kill_one_in_save(trial: Trial, stage: str) -> None:
    """The machine's disk goes with it."""
    trial.launch(Nodes, spares=trial.rng.randrange(2))
    trial.running(after=40)
    victim = trial.reach(stage, 0 if stage in RANK_0_STAGES else trial.rng.randrange(4))
    trial.kill(victim)
    trial.wipe(victim)
    trial.finish()


@scenario(stage=[*SAVE_STAGES, *GATE_STAGES])
def kill_all_in_save(trial: Trial, stage: str) -> None:
    """One machine is held at the stage while the others go as far as they can. One disk is lost."""
    trial.launch(trial.rng.choice([Run, Mpirun]))
    trial.running(after=40)
    trial.reach(stage, 0 if stage in RANK_0_STAGES else trial.rng.randrange(4))
    trial.kill_all()
    trial.wipe(trial.rng.randrange(4))
    trial.start()
    trial.finish()


@scenario(stage=["piece_write", "manifest_rename", "mark"])
def kill_all_in_first_save(trial: Trial, stage: str) -> None:
    trial.launch(Run)
    trial.reach(stage, 0, after=0)
    trial.kill_all()
    trial.start()
    trial.finish()


@scenario(stage=RESTORE_STAGES)
def kill_all_in_restore(trial: Trial, stage: str) -> None:
    """A disk is lost first, so that the restore has copies to repair."""
    trial.launch(trial.rng.choice([Run, Mpirun]))
    trial.running()
    trial.kill_all()
    trial.wipe(trial.rng.randrange(4))
    trial.trap(stage)
    trial.start()
    trial.reach(stage)
    trial.kill_all()
    trial.start()
    trial.finish()


@scenario(stage=RESTORE_STAGES)
def kill_second_in_restore(trial: Trial, stage: str) -> None:
    """The second machine comes back, since it may hold the only copies."""
    trial.launch(Nodes, 5)
    trial.reach("saved")
    trial.kill(trial.rng.randrange(5))
    second = trial.reach(stage)
    trial.kill(second)
    trial.start(second)
    trial.finish()


@scenario(stage=ENDING_STAGES)
def kill_first_at_the_end(trial: Trial, stage: str) -> None:
    trial.launch(Nodes)
    trial.reach(stage, 0, after=STEPS)
    trial.kill(0)
    trial.wipe(0)
    trial.finish()


@scenario(machine=["wiped", "gone"], kind=[Nodes, Mpirun])
def lose_first_after_the_end(trial: Trial, machine: str, kind: type[Job]) -> None:
    trial.launch(kind)
    trial.finish()
    trial.kill_all()
    trial.wipe(0)
    if machine == "wiped":
        trial.start()
    elif kind is Nodes:
        trial.start(1, 2, 3)
    else:
        trial.launch(Mpirun, [1, 2, 3])
    trial.finish()
    trial.expect([event["step"] for event in trial.events("restored")] == [STEPS],
                 "the run was computed again")


@scenario()
def spares_then_survivors(trial: Trial) -> None:
    trial.launch(Nodes, 5, spares=2)
    trial.running()
    for victim, machines in (0, 5), (5, 5), (3, 4):
        trial.kill(victim)
        trial.wipe(victim)
        trial.recovered()
        trial.expect_machines(machines)
    trial.finish()


@scenario(then=["goes_on", "is_given_again"])
def machines_are_added(trial: Trial, then: str) -> None:
    """The spare is used up. The second loss would leave no majority of the listed members."""
    trial.rig = Rig(5)
    trial.launch(Nodes, 2, spares=1)
    trial.running()
    for victim, newcomer in (0, 3), (1, 4):
        trial.kill(victim)
        trial.wipe(victim)
        trial.recovered()
        trial.start(newcomer)
        trial.wait_until(trial.job.in_touch, "the newcomer's place")
    if then == "is_given_again":
        trial.kill_all()
        trial.start(2, 3, 4)
        trial.recovered()
        trial.wait_until(trial.job.in_touch, "every node's return")
    trial.kill(2)
    trial.wipe(2)
    trial.recovered()
    trial.expect_machines(2)
    trial.finish()


@scenario()
def waiting_job_takes_a_newcomer(trial: Trial) -> None:
    trial.rig = Rig(4)
    trial.launch(Nodes, 3, checkpoint_copies=3)
    trial.running()
    trial.kill(1)
    trial.wipe(1)
    trial.wait_until(lambda: "too few machines" in trial.logs(), "word that machines are lacking")
    trial.start(3)
    trial.recovered()
    trial.expect_machines(3)
    trial.finish()


@scenario()
def new_run_lacks_a_member(trial: Trial) -> None:
    """The wait is longer than the harness's patience."""
    trial.prepare(Nodes, spares=1, options=["--new-run", "--wait=3600"])
    trial.start(0, 2, 3, 4)
    trial.running()
    trial.start(1)
    trial.wait_until(trial.job.in_touch, "the late member")
    trial.kill(3)
    trial.recovered()
    trial.expect_machines(4)
    trial.finish()


@scenario()
def two_machines_cannot_run_the_first_rank(trial: Trial) -> None:
    """They are in opposite seats, so the rank is moved from one to the other."""
    job = trial.prepare(Nodes, 4, spares=1)
    for machine in 0, 2:
        job.wrappers[machine] = ["sh", "-c", '[ "$PMIX_RANK" != 0 ] || exit 3; exec "$@"', "sh"]
    job.start()
    trial.running()
    trial.expect("rank 0 on machine2 exited" in trial.logs(), "the rank met only one of them")
    trial.finish()


@scenario()
def kill_idle_spare(trial: Trial) -> None:
    trial.launch(Nodes, spares=1)
    trial.running()
    trial.kill(4)
    trial.finish()
    trial.expect_no_restart()


@scenario()
def lose_majority_until_it_returns(trial: Trial) -> None:
    trial.launch(Nodes, 5)
    trial.running()
    trial.kill(0, 1, 2)
    trial.wait_until(lambda: "majority" in trial.logs(), "word that there is no majority")
    trial.start(0, 1, 2)
    trial.finish()


@scenario(newcomers=[0, 2])
def new_member_list(trial: Trial, newcomers: int) -> None:
    """Half of the machines are gone for good, and the operator lists those that are left."""
    trial.rig = Rig(6)
    trial.launch(Nodes)
    trial.running(after=140)
    trial.kill_all()
    trial.wipe(0, 1)
    trial.may_lose = 1
    trial.launch(Nodes, range(2, 4 + newcomers), environment={"SBX_HOLDER_WAIT_S": "2"})
    trial.finish()


@scenario()
def take_one_machine_out(trial: Trial) -> None:
    trial.launch(Nodes)
    trial.running()
    trial.note("SIGINT to node 1")
    (node := trial.job.running.pop(1)).send_signal(signal.SIGINT)
    node.wait()
    trial.finish()
    trial.expect_machines(3)


@scenario(compress=["always", "lossless"])
def other_shapes(trial: Trial, compress: str) -> None:
    trial.compress = compress
    for machines, ranks, layout in (4, 8, "pencils"), (3, 7, "slabs"), (5, 12, "pencils"):
        trial.launch(Mpirun, machines, ranks, layout=layout)
        trial.running()
        trial.kill_all()
    trial.launch(Run, 4, 4, environment=TO_A_SHARED_OUT)
    trial.finish()


@scenario()
def resume_around_the_mean(trial: Trial) -> None:
    """The solver puts the box's mean back every 128 steps. No restart may skip or repeat that."""
    trial.compress = "lossless"
    for steps, ranks, layout in (127, 5, "slabs"), (128, 8, "pencils"), (129, 4, "slabs"):
        trial.launch(Mpirun, 4, ranks, layout=layout, steps=steps)
        trial.finish()
    for step, ranks, layout in (256, 9, "pencils"), (384, 7, "slabs"):
        trial.trap("saved", after=step - trial.step)
        trial.launch(Mpirun, 4, ranks, layout=layout, checkpoint_every_steps=128)
        trial.reach("saved", after=step - trial.step)
        trial.kill_all()
    trial.launch(Mpirun, 4, 6)
    trial.finish()
    restored = [event["step"] for event in trial.events("restored")]
    trial.expect(restored[:3] == [127, 128, 129] and restored[3] % 128 == 0, f"from {restored}")


@scenario()
def half_may_not_start(trial: Trial) -> None:
    trial.launch(Mpirun)
    trial.running()
    trial.kill_all()
    for half in [0, 1], [2, 3]:
        trial.launch(Mpirun, half)
        trial.finish(BAD_INPUT)
    trial.launch(Mpirun, [1, 2, 3])
    trial.finish()


@scenario(compress=["always", "lossless"])
def thirty_restarts(trial: Trial, compress: str) -> None:
    trial.compress = compress
    trial.launch(Run, 3, 3)
    trial.reach("saved", after=100)
    for _ in range(30):
        ranks = [process for process in trial.job.processes() if process.is_rank]
        processes.send(signal.SIGKILL, [trial.rng.choice(ranks)])
        trial.recovered()
    trial.note("kill a rank, 30 times")
    trial.finish()


@scenario(disk=["kept", "wiped"])
def spare_returns_at_the_end(trial: Trial, disk: str) -> None:
    """It has no ranks of its own, so it must learn of the finish from the others."""
    trial.launch(Nodes, spares=1)
    trial.reach("summary", 0, after=0)
    trial.kill(4)
    if disk == "wiped":
        trial.wipe(4)
    trial.start(4)
    trial.finish()


@scenario()
def kill_among_many_ranks(trial: Trial) -> None:
    """With so many, calls pass through a tree, and manifests list their pieces in columns."""
    trial.launch(Nodes, 4, 18, spares=1)
    trial.reach("piece_write")
    newest = trial.saved()[-1]
    trial.kill(2)
    trial.recovered()
    trial.expect_restored(newest)
    trial.finish(0)
