"""Pieces that were written many saves ago: kept arrays, frames and traces. Their disks die, or
their bytes rot."""
from pathlib import Path

from tests.faults.checker.stores import Listings, files_of
from tests.faults.harness.jobs import Job, Mpirun, Nodes
from tests.faults.harness.problem import STEPS, Problem
from tests.faults.harness.survey_plan import Plan
from tests.faults.harness.trial import Trial
from tests.faults.scenarios.disks import damage
from tests.faults.scenarios.holders import machine_of
from tests.faults.scenarios.registry import BAD_INPUT, HALTED, scenario
from tests.faults.scenarios.surveys import PLANS, launch

# By how the name of their item begins. sbx-wave writes these and never reads them.
ITEMS = {"kept": b"state_", "frames": b"u", "unpaced_frames": b"u", "traces": b"sbx.traces",
         "identity": b"sbx.identity"}
OLD_BY_STEP = 200


def choose(trial: Trial, item: str) -> None:
    drawn = trial.site.root / "problem", trial.rng.randrange(1000), trial.problem.laplacian
    if item.endswith("frames"):
        trial.problem = Problem.series(*drawn)
    if item == "frames":  # Unpaced, the steps run far ahead of a save that mends copies.
        trial.keep_steps_near_saves()
    if item == "traces":  # With few receivers they all stay in the state.
        trial.problem = Problem.solve(*drawn, receivers_m=[
            [40.0 * x, 40.0 * y, 100.0] for x in range(20) for y in range(16)])


def copies_of_an_old_piece(trial: Trial, item: bytes) -> list[Path]:
    """One of the oldest set with that item."""
    newest = trial.saved()[-1]
    pieces = sorted(piece.name for piece in Listings(trial.site.root / "listed").pieces(newest)
                    if piece.item.startswith(item) and not piece.name.startswith(str(newest)))
    trial.expect(pieces, f"{newest} lists no old piece of {item.decode()}")
    oldest = pieces[0].partition("-rank")[0]
    name = trial.rng.choice([name for name in pieces if name.startswith(f"{oldest}-")])
    return files_of(trial.site.stores())[name]


@scenario(item=ITEMS, kind=[Nodes, Mpirun])
def disks_die_between_saves(trial: Trial, item: str, kind: type[Job]) -> None:
    """All holders of a piece but one, in turn. Nothing else happens, so only the check of each
    save can see a copy that is not mended."""
    choose(trial, item)
    trial.launch(kind, 5, 5)
    trial.running(after=OLD_BY_STEP)
    copies = copies_of_an_old_piece(trial, ITEMS[item])
    for copy in trial.rng.sample(copies, len(copies) - 1):
        trial.fail_disk(machine_of(copy))
        trial.running(after=120)
    trial.finish(0)
    trial.expect_no_restart()


@scenario(item=[*ITEMS, "read_back"])
def disks_die_in_turn(trial: Trial, item: str) -> None:
    """Two holders of one piece lose their disks, and a third machine is lost, many saves apart."""
    choose(trial, item)
    if item == "read_back":
        trial.use_survey(Plan("in_order", 1, steps=STEPS))
    trial.launch(Nodes, 7, 7, environment={"SBX_HOLDER_WAIT_S": "2"}, options=["--wait=20"])
    trial.running(after=OLD_BY_STEP)
    holders = [machine_of(copy) for copy in copies_of_an_old_piece(trial, ITEMS.get(item, b"us"))]
    others = [machine for machine in trial.job.machines if machine not in holders]
    first, second, third = (holders + trial.rng.sample(others, 1))[:3]
    for machine in first, second:
        trial.fail_disk(machine)
        trial.running(after=120)
    trial.reach("begun", after=20)
    newest = trial.saved()[-1]
    trial.kill(third)
    trial.wipe(third)
    trial.recovered()
    trial.expect_restored(newest)
    trial.finish(0)


@scenario(machine=[0, 2], shape=["migration", "chained"])
def disk_dies_in_a_survey(trial: Trial, machine: int, shape: str) -> None:
    launch(trial, Nodes, PLANS[shape], "shot1-50", machines=5)
    trial.fail_disk(machine)
    trial.finish(0)


@scenario(item=["kept", "frames", "unpaced_frames", "traces"], copies=["one", "all"])
def old_piece_rots(trial: Trial, item: str, copies: str) -> None:
    """A run that ends with 0 has two good copies again. One with none left must not end so, and
    must finish once the files are put back."""
    choose(trial, item)
    trial.launch(Nodes, options=["--wait=10", "--max-failures=2"],
                 environment={"SBX_HOLDER_WAIT_S": "2"})
    trial.running(after=OLD_BY_STEP)
    paths = copies_of_an_old_piece(trial, ITEMS[item])
    good = paths[0].read_bytes()
    damage(trial, paths if copies == "all" else trial.rng.sample(paths, len(paths) - 1), "flipped")
    trial.finish(0, *([BAD_INPUT, HALTED] if copies == "all" else []))
    if any(trial.job.exit_codes().values()):
        trial.note("mend")
        for path in files_of(trial.site.stores())[paths[0].name]:
            path.write_bytes(good)
            trial.probe.record("plant", path)
        trial.start()
        trial.finish()
