"""One machine's disk is slow or gone, failures outpace the saves, or replaced ranks wake."""
import errno
import time

from tests.faults.checker.disks import parse_journal
from tests.faults.checker.stores import files_of
from tests.faults.harness.jobs import Job, Mpirun, Nodes, Run
from tests.faults.harness.problem import STEPS
from tests.faults.harness.trial import Trial
from tests.faults.scenarios.registry import scenario


@scenario(kind=[Nodes, Mpirun], sync_s=[2, 10], machine=[0, 2])
def slow_disk(trial: Trial, kind: type[Job], sync_s: int, machine: int) -> None:
    """No save waits for it, so a crash soon after still loses little."""
    trial.launch(kind)
    trial.reach("saved")
    trial.note(f"each sync on {machine} takes {sync_s} s")
    trial.probe.set("disk", f"sync* stores/machine{machine}*", delay_s=sync_s)
    trial.running()
    before = len(trial.saved())
    trial.running(after=300)
    seconds = sorted(save["seconds"] for save in trial.events("checkpoint_saved")[before:])
    trial.expect(seconds[len(seconds) // 2] < sync_s, f"the saves took {seconds} s")
    trial.expect(trial.events("copies_moved"), "no copy went elsewhere")
    trial.expect_no_restart()
    trial.kill_all()
    trial.start()
    trial.recovered()
    trial.probe.drop("disk")
    trial.finish()


@scenario(sync_s=[2, 10])
def steps_pass_a_slow_disk(trial: Trial, sync_s: int) -> None:
    """Waiting for it at each of the ten snapshots would take minutes."""
    trial.launch(Nodes, 5)
    trial.reach("saved", after=20)
    trial.note(f"each sync on 2 takes {sync_s} s")
    trial.probe.set("disk", "sync* stores/machine2/*", delay_s=sync_s)
    began = time.monotonic()
    trial.reach("saved", after=STEPS - 100)
    trial.expect(time.monotonic() - began < 60, "the steps waited for the disk")
    trial.probe.drop("disk")
    trial.finish()
    trial.expect_no_restart()


@scenario(ailment=["dead", "hung"], machine=[0, 2], spares=[0, 1])
def disk_then_its_partner(trial: Trial, ailment: str, machine: int, spares: int) -> None:
    """The newest checkpoint is lost with the two, and its parent is whole."""
    trial.launch(Nodes, 5 - spares, spares=spares)
    trial.running()
    trial.reach("begun", after=20)
    parent, newest = trial.saved()[-2:]
    holders = [{int(path.parts[-4].removeprefix("machine")) for path in paths}
               for name, paths in files_of(trial.site.stores()).items()
               if name.startswith(f"{newest}-rank")]
    [partner] = next(pair for pair in holders if machine in pair) - {machine}
    trial.note(f"disk of {machine} {ailment}")
    trial.probe.set("disk", f"* stores/machine{machine}/*", errno=errno.EIO * (ailment == "dead"))
    trial.kill(partner)
    began = time.monotonic()
    trial.may_lose = 1
    trial.await_trap(trial.trap("restored"), "a restart")
    trial.verdict.measure("seconds to the parent", waited_s := time.monotonic() - began)
    trial.expect(waited_s < 60, f"the restart took {waited_s:.0f} s")
    trial.expect_restored(parent)
    trial.await_trap(trial.trap("saved", after=1), "a save after the restart")
    trial.probe.drop("disk")
    trial.finish()


@scenario()
def failures_outpace_the_interval(trial: Trial) -> None:
    """No start lives for a third of the run, nor for anything like the interval."""
    trial.launch(Nodes, checkpoint_every_steps=0, checkpoint_every_s=600)
    for failures in range(30):
        trial.step = max((save.step for save in trial.saved()), default=0)
        if trial.step >= STEPS - 240:
            break
        trial.reach("snapshot", after=240)
        victim = 1 + failures % 3
        trial.kill(victim)
        number = trial.trap("started")
        trial.start(victim)
        trial.await_trap(number, "a restart")
    trial.expect(trial.step >= STEPS - 240, f"30 starts have saved only step {trial.step}")
    trial.finish()


@scenario(machine=[0, 2])
def replaced_ranks_wake(trial: Trial, machine: int) -> None:
    """They were about to delete, and their successor runs without that store. Only the call that
    had begun may end."""
    trial.launch(Nodes, 4, spares=1)
    trial.reach("manifest_delete", machine)
    paused = trial.pause(machine)
    trial.recovered()
    store = [trial.site.store(machine)]
    before = set(files_of(store))
    ranks = [process for process in paused if process.arguments[0].endswith("sbx-wave")]
    trial.expect(ranks, "the machine has no ranks")
    trial.wake(ranks)
    time.sleep(2)
    deleted = before - set(files_of(store))
    trial.expect(len(deleted) <= 1, f"the replaced ranks deleted {sorted(deleted)}")
    trial.wake(paused)
    trial.finish()


@scenario()
def events_survive_a_power_loss(trial: Trial) -> None:
    """Each machine syncs its log at a start and at a save, before it writes another line."""
    trial.launch(Run, 2, 2)
    trial.finish()
    owed: dict[str, str] = {}
    named = set()
    for entry in parse_journal(trial.probe.journal.read_text().splitlines()):
        if entry.operation == "event":
            trial.expect(entry.path not in owed, f"{owed.get(entry.path)} was never synced")
            if any(name in entry.detail for name in ("run_started", "checkpoint_saved")):
                owed[entry.path] = entry.detail
        elif entry.operation == "sync":
            owed.pop(entry.path, None)
        elif entry.operation == "sync_folder" and entry.path + "/events.jsonl" in named:
            trial.verdict.counts["logs whose name is durable"] += 1
        if entry.operation == "event":
            named.add(entry.path)
    trial.expect(trial.verdict.counts["logs whose name is durable"] >= 2, "a log's name is not")
