"""Machines that are alive and no good. Their faults must not become the job's."""
import contextlib
import errno
import signal
import time

from tests.faults.harness import processes
from tests.faults.harness.jobs import Nodes
from tests.faults.harness.problem import STEPS
from tests.faults.harness.trial import Trial
from tests.faults.scenarios.registry import RUN_AGAIN, scenario


def launch_paced(trial: Trial, spares: int) -> None:
    """Its links hold it to about a minute, so a change of machines can pay."""
    trial.compress = "lossless"
    trial.prepare(Nodes, 4, 4, spares, layout="slabs")
    assert trial.rig
    trial.rig.set_rate(1e6)
    trial.start()


def expect_migration(trial: Trial, machines: int) -> None:
    trial.await_trap(trial.trap("restored"), "a change of machines")
    stops = [event["step"] for event in trial.events("run_halted") if event["exit"] == RUN_AGAIN]
    trial.expect(stops == [trial.events("restored")[-1]["step"]],
                 f"steps were lost: stops at {stops}, with the nodes at {trial.job.exit_codes()}")
    trial.expect_machines(machines)


def expect_idle(trial: Trial, machine: int, state: str) -> None:
    def idle() -> list[str]:
        return [node["store"] for node in trial.job.status() if node["state"] == state]

    trial.wait_until(idle, f"a {state} machine")
    trial.expect(idle() == [str(trial.site.store(machine))], f"{idle()} are {state}")


def expect_drained(trial: Trial, machine: int) -> None:
    expect_idle(trial, machine, "drained")


@scenario(machine=[0, 2], spares=[0, 1], megabytes=[8, 48])
def short_of_memory(trial: Trial, machine: int, spares: int, megabytes: int) -> None:
    """With less its ranks die as they start, and with more as they make their arrays."""
    trial.enlarge()
    job = trial.prepare(Nodes, 4, 4, spares)
    trial.note(f"{machine} has {megabytes} MB")
    job.wrappers[machine] = ["prlimit", f"--data={megabytes << 20}"]
    job.start()
    trial.running()
    expect_drained(trial, machine)
    trial.expect_machines(3 + spares)
    trial.finish()


@scenario()
def out_fails_on_one_machine(trial: Trial) -> None:
    """All ranks fail together, though the fault is one machine's."""
    trial.launch(Nodes, spares=1)
    trial.running()
    trial.note("--out fails on 0")
    trial.probe.set("disk", "write outs/machine0/*", errno=errno.EIO)
    trial.trap("saved", after=STEPS - 100)
    expect_drained(trial, 0)
    trial.finish()


@scenario()
def vote_folder_cannot_be_synced(trial: Trial) -> None:
    """The vote could vanish with its file's name, so it must not be cast."""
    trial.note("the store of 2 cannot be synced")
    trial.probe.set("disk", "sync_folder stores/machine2 ", errno=errno.EIO)
    trial.launch(Nodes, options=["--timeout=2"])
    trial.wait_until(lambda: "cannot write its vote" in trial.logs(), "word of the failure")
    trial.expect(not trial.events("run_started"), "the job began without that vote")
    trial.probe.drop("disk")
    trial.finish()


@scenario()
def ranks_of_one_machine_keep_dying(trial: Trial) -> None:
    trial.launch(Nodes, spares=1)
    for _ in range(2):
        trial.running(after=20)
        trial.note("kill a rank of 1")
        processes.send(signal.SIGKILL, [p for p in trial.job.processes([1]) if p.is_rank][:1])
        trial.recovered()
    expect_drained(trial, 1)
    trial.expect_machines(4)
    trial.finish()
    trial.expect("went silent" not in trial.logs(), "a healthy machine got the blame")


@scenario(how=["processor", "loss", "link"], spares=[0, 1])
def slow_machine_is_replaced(trial: Trial, how: str, spares: int) -> None:
    if how != "link":
        trial.enlarge()
    trial.launch(Nodes, 4, 4, spares, layout="slabs")
    trial.running(after=20)
    assert trial.rig
    machine = trial.rng.randrange(4)
    trial.note(f"{how} of {machine}")
    if how == "link":
        trial.rig.set_rate(100e3, [machine])
    if how == "loss":
        trial.rig.lose(machine, 10)
    with trial.rig.slowed(machine, 20) if how == "processor" else contextlib.nullcontext():
        expect_migration(trial, 3 + spares)
    [slow] = trial.events("machine_slow")
    part = "processors" if how == "processor" else "a link"
    trial.expect(slow["reason"].startswith(f"machine{machine} has {part}"), slow["reason"])
    expect_idle(trial, machine, "standby" if how == "processor" and spares else "drained")
    trial.rig.lose(machine, 0)
    trial.finish()


@scenario(fault=["hiccup", "all_links"])
def no_healthy_machine_is_dropped(trial: Trial, fault: str) -> None:
    launch_paced(trial, 1)
    trial.running(after=60)
    trial.probe.drop("trap")
    assert trial.rig
    trial.note(fault)
    trial.rig.set_rate(100e3, [1] if fault == "hiccup" else None)
    time.sleep(12 if fault == "hiccup" else 40)
    trial.rig.set_rate(1e6)
    trial.finish()
    trial.expect_no_restart()
    trial.expect(not trial.events("machine_slow"), "a healthy machine was called slow")


@scenario(machine=[0, 2])
def machine_is_taken_back(trial: Trial, machine: int) -> None:
    launch_paced(trial, 0)
    trial.running(after=20)
    trial.kill(machine)
    trial.recovered()
    trial.expect_machines(3)
    trial.start(machine)
    expect_migration(trial, 4)
    assert trial.rig
    trial.rig.set_rate(None)
    trial.finish()
