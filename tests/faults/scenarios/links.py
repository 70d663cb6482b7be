"""Faults on capped links, on a grid so large that `auto` has a choice and relays take rounds."""
import json

from tests.faults.harness.jobs import Nodes
from tests.faults.harness.trial import Trial
from tests.faults.scenarios.network import others
from tests.faults.scenarios.registry import scenario

BYTES_PER_S = 50e6


def strike(trial: Trial, fault: str, machine: int) -> None:
    """Returns once the job has gone on without the machine, and the machine is free to return."""
    if fault == "kill":
        trial.kill(machine)
        trial.recovered()
    elif fault == "pause":
        paused = trial.pause(machine)
        trial.recovered()
        trial.wake(paused)
    else:
        trial.cut([machine], others(trial, machine))
        trial.recovered()
        trial.heal()


def launch_capped(trial: Trial, compress: str, environment: dict[str, str]) -> None:
    trial.enlarge()
    trial.compress = compress
    trial.prepare(Nodes, 4, 8, environment=environment, layout="slabs")
    assert trial.rig
    trial.rig.set_rate(BYTES_PER_S)
    trial.start()


@scenario(fault=["kill", "pause", "cut"], compress=["auto", "lossless"])
def relay_in_rounds(trial: Trial, fault: str, compress: str) -> None:
    launch_capped(trial, compress, {"SBX_COMBINE": "1"})
    trial.running(after=200)
    strike(trial, fault, trial.rng.randrange(4))
    trial.finish()


@scenario(fault=["kill", "pause", "cut"])
def auto_with_a_slow_machine(trial: Trial, fault: str) -> None:
    """Another machine fails meanwhile. What `auto` chooses depends on timing, so it is counted."""
    choices = trial.site.root / "choices"
    launch_capped(trial, "auto", {"SBX_AUTO_LOG": str(choices)})
    assert trial.rig
    slow, victim = trial.rng.sample(range(4), 2)
    trial.running(after=40)
    trial.note(f"slow the processor of {slow}")
    with trial.rig.slowed(slow, 4):
        trial.running(after=240)
        strike(trial, fault, victim)
        trial.running(after=160)
    trial.finish()
    for line in choices.read_text().splitlines():
        trial.verdict.counts[f"rounds {json.loads(line)['level']}"] += 1
