"""Frames whose holders are away or damaged. A frame that was saved stays saved."""
from pathlib import Path

from tests.faults.checker.stores import files_of
from tests.faults.harness.clients import Held, Strings
from tests.faults.harness.jobs import Nodes
from tests.faults.harness.problem import Problem
from tests.faults.harness.trial import Trial
from tests.faults.scenarios.disks import HARMS, damage
from tests.faults.scenarios.registry import BAD_INPUT, scenario

# sbx-wave only writes its series. The others read theirs, before the run's end and after it.
WRITERS = ["wave", "held", "solve"]


def choose(trial: Trial, writer: str) -> None:
    folder = trial.site.root / "problem"
    if writer == "wave":
        trial.problem = Problem.series(folder, trial.rng.randrange(1000), trial.problem.laplacian)
    else:
        trial.use((Held if writer == "held" else Strings)(folder))


def copies_of_an_early_frame(trial: Trial) -> list[Path]:
    files = files_of(trial.site.stores())
    part = min(name for name in files if name.endswith(".list")).removesuffix(".list")
    return files[f"{part}-rank{trial.rng.randrange(trial.job.ranks)}.piece"]


def machine_of(copy: Path) -> int:
    return int(copy.parents[2].name.removeprefix("machine"))


@scenario(writer=WRITERS, back=["soon", "at_the_end", "too_late"])
def both_holders_away(trial: Trial, writer: str, back: str) -> None:
    choose(trial, writer)
    trial.launch(Nodes, 5, options=["--wait=15"] if back == "too_late" else [],
                 environment={"SBX_HOLDER_WAIT_S": "2"})
    trial.running(after=200)
    # Three machines of five would be a majority, so the third copy is lost on its disk.
    copies = copies_of_an_early_frame(trial)
    away = [machine_of(copy) for copy in copies[:2]]
    for copy in copies[2:]:
        copy.unlink()
    trial.kill(*away)
    # A save may have mended it before the kill.
    for copy in files_of(trial.site.stores())[copies[0].name]:
        if machine_of(copy) not in away:
            copy.unlink()
    trial.may_lose = 1
    trial.recovered()
    trial.expect(trial.events("frames_missing"), "nothing says that frames are missing")
    waits = trial.logs().count("sbx: waiting")
    if back == "soon":
        trial.running(after=40)
    elif back == "at_the_end":
        trial.probe.drop("trap")
        trial.wait_until(lambda: trial.logs().count("sbx: waiting") > waits, "the wait")
    else:
        trial.finish(BAD_INPUT)
        trial.expect(not list(trial.site.root.glob("disks/outs/*/summary.json")),
                     "there is a summary, though frames are missing")
        trial.expect("command again" in trial.logs(), "the error does not say how to go on")
    trial.start(*([] if back == "too_late" else away))
    trial.finish()


@scenario(writer=WRITERS, harm=["deleted", "flipped"])
def only_good_copy_is_idle(trial: Trial, writer: str, harm: str) -> None:
    """A spare has taken its holder's place. Only a read finds a flipped bit."""
    choose(trial, writer)
    trial.launch(Nodes, 4, spares=1, environment={"SBX_HOLDER_WAIT_S": "2"})
    trial.running(after=200)
    good = trial.rng.choice(copies_of_an_early_frame(trial))
    trial.kill(idle := machine_of(good))
    trial.recovered()
    trial.start(idle)
    trial.wait_until(trial.job.in_touch, "its return")
    harmed = [copy for copy in files_of(trial.site.stores())[good.name] if machine_of(copy) != idle]
    damage(trial, harmed, "flipped")
    if harm == "deleted" or writer == "wave":
        # One of the two that is gone makes the next start read the other.
        for copy in harmed if harm == "deleted" else harmed[:1]:
            copy.unlink()
        trial.kill_ranks(machine_of(harmed[0]))
    trial.finish()


@scenario(writer=WRITERS[1:], harm=HARMS[:2])
def own_copy_of_each_frame_damaged(trial: Trial, writer: str, harm: str) -> None:
    """Each rank reads its own machine's copy first, and must then replace it."""
    choose(trial, writer)
    trial.launch(Nodes, 4, 4)
    trial.running(after=400)
    files = files_of(trial.site.stores())
    damage(trial, [copy for name in files if name.endswith(".list") for rank in range(4)
                   for copy in files.get(name.replace(".list", f"-rank{rank}.piece"), [])
                   if machine_of(copy) == rank], harm)
    trial.finish()
