"""Faults before a Run exists and after its end, and who may resume a store with no fingerprint."""
import shutil
import signal
import time
from pathlib import Path

from tests.faults.harness import processes
from tests.faults.harness.clients import OwnLoop, Strings
from tests.faults.harness.jobs import Job, Mpirun, Nodes, Supervise
from tests.faults.harness.trial import Trial
from tests.faults.scenarios.checks import FAULTS, strike
from tests.faults.scenarios.disks import contents
from tests.faults.scenarios.registry import BAD_INPUT, HALTED, scenario

IMPATIENT = ["--stall-timeout=10"]


def hold_a_start(trial: Trial, kind: type[Job], start: str, stage: str, spares: int = 0) -> None:
    """Machine 1's ranks are held there, and the others wait for them."""
    trial.use(Strings(trial.site.root / "problem"))
    trial.prepare(kind, 5 - spares, spares=spares, options=IMPATIENT)
    if start == "restart":
        trial.start()
        trial.running()
        trial.kill_all()
    trial.trap(stage, 1)
    trial.start()
    trial.reach(stage, 1)


@scenario(start=["first", "restart"], stage=["before_mpi", "before_run"], fault=FAULTS)
def before_the_run(trial: Trial, start: str, stage: str, fault: str) -> None:
    hold_a_start(trial, Nodes, start, stage)
    strike(trial, fault, 1, lambda: trial.trap("begun", after=0))
    trial.finish()


@scenario(stage=["before_mpi", "before_run"], ending=["heals", "lasts"], way=["both", "one"])
def cut_pair_in_a_restart(trial: Trial, stage: str, ending: str, way: str) -> None:
    """Every node still hears a majority. A cut that heals may have left a connection hanging."""
    hold_a_start(trial, Nodes, "restart", stage, spares=1)
    trial.cut([1], [trial.rng.choice([0, 2, 3])], both_ways=way == "both")
    if ending == "heals":
        trial.trap("restored")
        time.sleep(4)
        trial.heal()
    trial.recovered()
    trial.heal()
    trial.finish()


@scenario(kind=[Nodes, Supervise], stage=["before_mpi", "before_run", "after_run"])
def hangs_outside_the_run(trial: Trial, kind: type[Job], stage: str) -> None:
    """A held rank keeps reading the probe's rules, which counts as work. So it is stopped."""
    hold_a_start(trial, kind, "first", stage)
    hung = [process for process in trial.job.processes([1]) if process.is_rank]
    processes.send(signal.SIGSTOP, hung)
    trial.wait_until(lambda: not any(p in hung for p in trial.job.processes([1])), "a restart")
    trial.finish()


@scenario(fault=["kill_one", "kill_all", "kill_ranks"])
def after_the_run(trial: Trial, fault: str) -> None:
    hold_a_start(trial, Nodes, "first", "after_run")
    strike(trial, fault, 1, lambda: trial.trap("restored"))
    trial.finish()


def with_nothing_to_compare(trial: Trial) -> OwnLoop:
    trial.use(client := OwnLoop(trial.site.root / "problem"))
    client.program = [shutil.copy(client.program[0], trial.site.root)]
    trial.compress = "lossless"
    return client


def install(client: OwnLoop, program: bytes) -> None:
    draft = Path(shutil.copy(client.program[0], f"{client.program[0]}.new"))
    draft.write_bytes(program)
    draft.replace(client.program[0])


def rebuild(client: OwnLoop) -> bytes:
    """With no test steps and no fingerprint, sbx knows the step only by the program's bytes.
    Returns the old ones."""
    old = Path(client.program[0]).read_bytes()
    install(client, old + b"edited")
    return old


RESTARTS = ["kill_one", "kill_ranks", "pause", "cut"]


@scenario(fault=RESTARTS)
def no_fingerprint_own_restart(trial: Trial, fault: str) -> None:
    """The program is installed again meanwhile, with the same bytes."""
    client = with_nothing_to_compare(trial)
    trial.launch(Nodes, 5)
    trial.running()
    install(client, Path(client.program[0]).read_bytes())
    strike(trial, fault, 0, lambda: trial.trap("started"))
    trial.finish()


@scenario(fault=RESTARTS)
def no_fingerprint_rebuilt_in_its_job(trial: Trial, fault: str) -> None:
    """The launcher's own restart is refused too. With the old program back, nothing is lost."""
    client = with_nothing_to_compare(trial)
    trial.launch(Nodes, 5)
    trial.running()
    old = rebuild(client)
    strike(trial, fault, 0, lambda: trial.trap("started"))
    trial.finish(BAD_INPUT, HALTED)
    trial.expect(BAD_INPUT in trial.job.exit_codes().values() and "rebuilt" in trial.logs(),
                 "the restart was not refused for its program")
    install(client, old)
    trial.start()
    trial.finish()


@scenario(kind=[Nodes, Supervise, Mpirun])
def no_fingerprint_given_again(trial: Trial, kind: type[Job]) -> None:
    """The program is then built anew, so sbx cannot know that the store is this problem's. It
    refuses, and loses nothing."""
    client = with_nothing_to_compare(trial)
    trial.launch(kind)
    trial.running()
    trial.reach("begun", after=20)
    trial.kill_all()
    saved = {name: copies for name, copies in contents(trial).items()
             if name.startswith(str(trial.saved()[-1]))}
    rebuild(client)
    trial.start()
    trial.finish(BAD_INPUT)
    trial.expect("fingerprint" in trial.logs(), "the refusal does not ask for a fingerprint")
    trial.expect(saved.keys() <= contents(trial).keys(), "the refused start deleted the checkpoint")
    client.fingerprint = "strings"
    trial.start()
    trial.finish()
