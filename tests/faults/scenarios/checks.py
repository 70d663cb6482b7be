"""Faults while sbx checks the solver. The arrays then hold test states, and the real one waits."""
import errno
import signal
import time

from tests.faults.harness import processes
from tests.faults.harness.jobs import Nodes
from tests.faults.harness.trial import Trial
from tests.faults.scenarios.network import others
from tests.faults.scenarios.registry import RUN_AGAIN, scenario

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


@scenario(start=["first", "restart"],
          fault=["kill_one", "kill_all", "kill_ranks", "pause", "cut", "stop"])
def in_the_checks(trial: Trial, start: str, fault: str) -> None:
    enter_the_checks(trial, start)
    assert trial.rig
    victim = trial.rng.randrange(4)
    ranks = [process for process in trial.job.processes([victim]) if process.is_rank]
    if fault == "kill_one":
        trial.kill(victim)
        trial.wipe(victim)
    elif fault == "kill_all":
        trial.kill_all()
        trial.start()
    elif fault == "kill_ranks":
        trial.note(f"kill the ranks of {victim}")
        processes.send(signal.SIGKILL, ranks)
    elif fault == "pause":
        paused = trial.pause(victim)
    elif fault == "cut":
        trial.cut([victim], others(trial, victim))
    else:
        trial.note(f"SIGTERM to node {victim}")
        trial.job.running[victim].terminate()
        time.sleep(1)
    trial.rig.set_rate(None)
    if fault == "stop":
        trial.finish(RUN_AGAIN)
        trial.start()
    elif fault in ("pause", "cut"):
        trial.await_trap(trial.trap("started"), "a restart")
        trial.wake(paused) if fault == "pause" else trial.heal()
    trial.finish()


@scenario(ailment=["full", "unreadable", "hung"])
def disk_under_the_waiting_state(trial: Trial, ailment: str) -> None:
    """The state that a restart has loaded waits on each machine's disk."""
    trial.enlarge()
    trial.compress = "always"
    trial.launch(Nodes, 4, 4, spares=1)
    trial.running()
    trial.kill_all()
    trial.note(f"the state that waits on 2 finds its disk {ailment}")
    call, error = {"full": ("write", errno.ENOSPC), "unreadable": ("read", errno.EIO),
                   "hung": ("read", 0)}[ailment]
    rule = trial.probe.set("disk", f"{call} {STASH}", errno=error)
    trial.start()
    trial.await_trap(trial.trap("saved", after=200), "a save after the restart")
    trial.expect(trial.probe.was_hit(rule), "the state never waited on that disk")
    trial.probe.drop("disk")
    trial.finish()
