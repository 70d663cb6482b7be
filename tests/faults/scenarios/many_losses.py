"""More machines lost than a checkpoint and its parent have copies for."""
from tests.faults.checker.stores import Manifest, files_of
from tests.faults.harness.jobs import Job, Mpirun, Nodes
from tests.faults.harness.trial import Trial
from tests.faults.scenarios.registry import scenario


@scenario(kind=[Mpirun, Nodes])
def three_disks_at_once(trial: Trial, kind: type[Job]) -> None:
    """They hold both copies of a piece of the newest checkpoint, and of its parent."""
    trial.launch(kind, 8, 8, environment={"SBX_LARGE_FROM": "8", "SBX_HOLDER_WAIT_S": "2"})
    trial.running(after=60)
    trial.reach("begun", after=1)
    trial.kill_all()
    anchor_step = trial.events("checkpoint_anchored")[-1]["step"]
    while anchor_step >= trial.saved()[-2].step:  # Slow saves are skipped, so this may happen.
        trial.trap("restored")
        trial.start()
        trial.recovered()
        trial.reach("begun", after=1)
        trial.kill_all()
        anchor_step = trial.events("checkpoint_anchored")[-1]["step"]
    files = files_of(trial.site.stores())
    trial.wipe(*{int(copy.parents[2].name.removeprefix("machine"))
                 for saved in trial.saved()[-2:] for copy in files[f"{saved}-rank1.piece"]})
    anchor = next(saved for saved in trial.saved() if saved.step == anchor_step)
    trial.may_lose = None
    number = trial.trap("restored")
    trial.start()
    trial.await_trap(number, "the restore")
    trial.expect_restored(anchor)
    trial.finish()


@scenario(ranks=[6, 10])
def disks_lost_faster_than_restarts(trial: Trial, ranks: int) -> None:
    """Four of six, each replaced by an empty one. No start gets as far as its claim meanwhile."""
    trial.launch(Nodes, 6, ranks, environment={"SBX_HOLDER_WAIT_S": "2"})
    trial.running()
    trial.reach("begun", after=1)
    newest = trial.saved()[-1]
    pieces = Manifest(files_of(trial.site.stores())[f"{newest}.manifest"][0].read_bytes()).pieces

    def is_mended() -> bool:
        held = [{path.name for path in store.glob("*/*/*.piece")} for store in trial.site.stores()]
        return all(sum(piece.name in names for names in held) >= 2 for piece in pieces)

    trial.probe.set("starts", "read stores/*/roster rank")
    # Partners lie two or three places apart.
    for machine in 1, 4, 3, 5:
        trial.kill(machine)
        trial.wipe(machine)
        trial.start(machine)
        trial.wait_until(is_mended, "the nodes' copies")
        trial.wait_until(trial.job.in_touch, "its return")
    number = trial.trap("restored")
    trial.probe.drop("starts")
    trial.await_trap(number, "the restore")
    trial.expect_restored(newest)
    trial.finish()
    trial.expect(not list(trial.site.root.glob("disks/stores/*/rescued")), "spare copies are left")
