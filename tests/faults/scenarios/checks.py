"""Faults while sbx checks the solver. The arrays then hold test states, and the real one waits."""
import errno
import time
from collections.abc import Callable
from functools import partial

from tests.faults.harness.clients import Numbered
from tests.faults.harness.jobs import Nodes
from tests.faults.harness.trial import Trial
from tests.faults.scenarios.network import others
from tests.faults.scenarios.registry import RUN_AGAIN, scenario

FAULTS = ["kill_one", "kill_all", "kill_ranks", "pause", "cut", "stop"]
STASH = "stores/machine2/drafts/*parked*"


def enter_the_checks(trial: Trial, start: str) -> None:
    """Returns some exchanges into them. A restart on fewer machines makes them all again."""
    trial.compress = "always"
    trial.prepare(Nodes, 5)
    assert trial.rig
    if start == "restart":
        trial.start()
        trial.running()
        trial.kill_all()
    earlier = set(trial.site.root.glob("history/*.jsonl"))
    checks, exchanges = len(trial.events("checked")), trial.rng.randrange(5, 40)

    def far_enough() -> bool:
        return any(file.read_text().count('"finished"') >= exchanges
                   for file in set(trial.site.root.glob("history/*.jsonl")) - earlier)

    trial.rig.set_rate(1e6)
    trial.trap("begun", after=0)
    trial.start(*range(4 if start == "restart" else 5))
    trial.wait_until(far_enough, "the checks")
    trial.expect(len(trial.events("checked")) == checks, "the checks were over before the fault")
    trial.note(f"at exchange {exchanges} of the checks")
    trial.verdict.counts["faults in the checks"] += 1


def strike(trial: Trial, fault: str, victim: int, struck: Callable[[], object]) -> None:
    """One of FAULTS, on a job of `Nodes` that cannot get on until `struck` is called."""
    if fault == "kill_one":
        trial.kill(victim)
        trial.wipe(victim)
    elif fault == "kill_all":
        trial.kill_all()
        trial.start()
    elif fault == "kill_ranks":
        trial.kill_ranks(victim)
    elif fault == "pause":
        paused = trial.pause(victim)
    elif fault == "cut":
        trial.cut([victim], others(trial, victim))
    else:
        trial.note(f"SIGTERM to node {victim}")
        trial.job.running[victim].terminate()
        time.sleep(1)
    struck()
    if fault == "stop":
        trial.finish(RUN_AGAIN)
        trial.start()
    elif fault in ("pause", "cut"):
        trial.await_trap(trial.trap("started"), "a restart")
        trial.wake(paused) if fault == "pause" else trial.heal()


@scenario(start=["first", "restart"], fault=FAULTS)
def in_the_checks(trial: Trial, start: str, fault: str) -> None:
    enter_the_checks(trial, start)
    assert trial.rig
    strike(trial, fault, trial.rng.randrange(4), partial(trial.rig.set_rate, None))
    trial.finish()


@scenario(fault=FAULTS)
def in_the_sweep(trial: Trial, fault: str) -> None:
    trial.use(Numbered(trial.site.root / "problem"))
    trial.compress = "always"
    trial.trap("late_step")
    trial.launch(Nodes, 5)
    victim = trial.reach("late_step")
    trial.expect(not trial.events("checked"), "step 601 was not swept")
    strike(trial, fault, victim, lambda: trial.trap("begun", after=0))
    trial.finish()


@scenario(ailment=["full", "unreadable", "hung"], memory=["none", "usual"])
def disk_under_the_waiting_state(trial: Trial, ailment: str, memory: str) -> None:
    """The state that a restart has loaded waits on each machine's disk, as far as it does not fit
    in the memory that compression may use. With none of that, the fault must strike, and the run
    goes raw: it must end with the bits of the uncompressed one, unless edge modes are cut."""
    trial.enlarge()
    trial.compress = "always"
    trial.launch(Nodes, 4, 4, spares=1, memory_factor=1 if memory == "none" else 1.5)
    trial.running()
    trial.kill_all()
    trial.note(f"the state that waits on 2 finds its disk {ailment}")
    call, error = {"full": ("write", errno.ENOSPC), "unreadable": ("read", errno.EIO),
                   "hung": ("read", 0)}[ailment]
    rule = trial.probe.set("disk", f"{call} {STASH}", errno=error)
    trial.start()
    trial.await_trap(trial.trap("saved", after=200), "a save after the restart")
    trial.expect(trial.probe.was_hit(rule) or memory == "usual",
                 "the state never waited on that disk")
    trial.probe.drop("disk")
    trial.finish()
    if memory == "none":
        trial.expect("no room for compression" in trial.logs(), "nothing says why it went raw")
        trial.compress = "auto" if "edges" in trial.problem.laplacian else "lossless"
