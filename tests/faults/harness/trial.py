"""One scenario's jobs, disks and faults.

A trap always stands ahead of the run, until `finish`. So each fault lands where the scenario says,
however fast the run is and however slow the harness.
"""
import errno
import json
import random
import shutil
import signal
import time
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path

import numpy as np

from bench.rig import BUILD, Rig
from tests.faults.checker.disks import GONE, parse_journal
from tests.faults.checker.events import Event, SetId, identity, named
from tests.faults.checker.verdict import Verdict
from tests.faults.harness import processes
from tests.faults.harness.clients import Client
from tests.faults.harness.jobs import Job, Nodes, Site
from tests.faults.harness.probe import ANY_MACHINE, CLIENT_STAGES, RESTORE_STAGES, STAGES, Probe
from tests.faults.harness.problem import LARGE_GRID, STEPS, Problem
from tests.faults.harness.survey_plan import Plan

# Every wait ends as soon as its condition holds, so this only bounds a failing scenario.
PATIENCE_S = 200
VALUES_EVERY = 29
LEASH_STEPS = 120


class Failure(Exception):
    """The job did not do what the scenario expects."""


class Trial:
    def __init__(self, root: Path, problem: Problem, rng: random.Random) -> None:
        root.mkdir(parents=True)
        self.site, self.problem, self.rng = Site(root), problem, rng
        self.client: Client | None = None  # runs in place of sbx-wave
        self.survey: Plan | None = None  # or this does
        self.probe = Probe(root)
        self.verdict = Verdict()
        self.faults: list[str] = []
        self.jobs: list[Job] = []
        self.rig: Rig | None = None
        self.compress = rng.choice(["always", "always", "always", "lossless"])
        self.may_lose: int | None = 0
        self.steps_given_up = 0
        self.fails_verdict = False  # and must then end with the bits of an exact run
        self.step = 0  # where the last trap was hit
        self.shared_memory: set[Path] = set()
        self.probe.set("trap", STAGES["begun"])

    def close(self) -> None:
        for job in self.jobs:
            job.crash()
        if self.rig:
            self.rig.close()

    @property
    def job(self) -> Job:
        return self.jobs[-1]

    def use(self, client: Client) -> None:
        """It keeps no snapshots in the store, so --out must outlast a machine."""
        self.client = client
        self.site.shared_out = True

    def use_survey(self, plan: Plan) -> None:
        self.survey = plan
        self.site.shared_out = True
        (self.site.root / "record").mkdir()

    def enlarge(self, laplacian: str = "") -> None:
        self.problem = Problem.solve(self.site.root / "problem", self.rng.randrange(1000),
                                     laplacian or self.problem.laplacian, LARGE_GRID)

    def prepare(self, kind: type[Job], machines: int | Sequence[int] = 4, ranks: int = 0,
                spares: int = 0, options: Sequence[str] = (),
                environment: dict[str, str] | None = None, **keys: object) -> Job:
        """The spares are extra. `keys` override the run file."""
        members = range(machines + spares) if isinstance(machines, int) else machines
        if kind is Nodes and not self.rig:
            self.rig = Rig(len(members))
        variables = {**self.probe.environment(), "SBX_HISTORY": str(self.site.root / "history"),
                     "SBX_HISTORY_VALUES": str(VALUES_EVERY), **(environment or {})}
        if self.survey:
            variables |= {"PYTHONPATH": f"{Path(__file__).resolve().parents[3]}:{BUILD}/python",
                          "OPENBLAS_NUM_THREADS": "1"}
        keys = {"compress": self.compress, **keys}
        program = self.survey or self.client or self.problem
        ranks = (self.client and self.client.ranks) or ranks
        ranks = ranks or len(members) - spares + self.rng.choice([0, 1, 2, 4])
        self.jobs.append(kind(self.site, lambda out: program.command(out, keys), members,
                              ranks, spares, options, variables, self.rig))
        self.note(f"{kind.__name__.lower()} {ranks} ranks on {len(members) - spares}"
                  + (f"+{spares}" if spares else ""))
        return self.job

    def launch(self, kind: type[Job], machines: int | Sequence[int] = 4, ranks: int = 0,
               spares: int = 0, options: Sequence[str] = (),
               environment: dict[str, str] | None = None, **keys: object) -> Job:
        self.prepare(kind, machines, ranks, spares, options, environment, **keys).start()
        return self.job

    def note(self, fault: str) -> None:
        self.faults.append(fault)

    def expect(self, holds: object, problem: str) -> None:
        if not holds:
            raise Failure(problem)

    # Following the run

    def wait_until(self, condition: Callable[[], object], what: str) -> None:
        deadline = time.monotonic() + PATIENCE_S
        while not condition():
            self.expect(time.monotonic() < deadline, f"{what} did not come in {PATIENCE_S} s")
            time.sleep(0.01)

    def trap(self, stage: str, machine: int | None = None, after: int = 100) -> int:
        """Moves the trap to the next such stage; of a save, one at least `after` steps on."""
        last = max(STEPS, self.steps_given_up + self.problem.steps)
        step = 0 if stage in RESTORE_STAGES | CLIENT_STAGES else min(self.step + after, last)
        name = ANY_MACHINE if machine is None else f"machine{machine}"
        return self.probe.set("trap", STAGES[stage], name, step)

    def keep_steps_near_saves(self) -> None:
        """A trap holds only a save, and later ones are skipped meanwhile. Kept arrays make the
        steps wait for it. A run that keeps none needs this, or it may pass the next trap."""
        self.probe.set("pace", "exchange *")

    def await_trap(self, number: int, what: str) -> int:
        """Returns the machine that is held."""
        def hit() -> bool:
            codes = self.job.exit_codes()
            ended = None not in codes.values()
            self.expect(self.probe.was_hit(number) or not ended,
                        f"the job ended with {codes} before {what}")
            return number in self.probe.hits

        self.wait_until(hit, what)
        machine, self.step = self.probe.hits[number]
        self.shared_memory.update(path for p in self.job.processes() for path in p.shared_memory)
        return int(machine.removeprefix("machine"))

    def reach(self, stage: str, machine: int | None = None, after: int = 100) -> int:
        held = self.await_trap(self.trap(stage, machine, after), stage)
        self.note(f"at {stage} of step {self.step}")
        return held

    def running(self, after: int = 100) -> None:
        """Returns at a random moment of the run, after a save."""
        self.await_trap(self.trap("saved", after=after), "a save")
        self.trap("piece_write", after=LEASH_STEPS)
        time.sleep(self.rng.uniform(0, 0.05))

    def recovered(self) -> None:
        """Returns once the ranks have started again, and have saved a later step."""
        self.await_trap(self.trap("restored"), "a restart")
        self.await_trap(self.trap("saved", after=1), "a save after the restart")

    def finish(self, *codes: int, job: Job | None = None, release: bool = True) -> None:
        """Lets the job run to its end. Every process must exit with one of `codes`, or with 0."""
        ending = job or self.job
        if not codes:
            # A node that is away at the end rightly exits with 70. It must first have come back.
            self.wait_until(ending.in_touch, "every node's return")
        if release:
            self.probe.drop("trap")
            self.probe.drop("pace")
        self.wait_until(lambda: None not in ending.exit_codes().values(), "the job's end")
        found = ending.exit_codes()
        self.expect(set(found.values()) <= set(codes or [0]), f"the job ended with {found}")

    def events(self, name: str) -> list[Event]:
        """From the journal, which no fault touches. The first machine's line stands for all."""
        found: dict[tuple[object, ...], Event] = {}
        for entry in parse_journal(self.probe.journal.read_text().split("\n")[:-1]):
            if entry.operation == "event":
                for event in named([json.loads(entry.detail)], name):
                    found.setdefault(identity(event), event)
        return list(found.values())

    def saved(self) -> list[SetId]:
        return [SetId.of(event["checkpoint"]) for event in self.events("checkpoint_saved")]

    def expect_restored(self, checkpoint: SetId) -> None:
        restored = [event["checkpoint"] for event in self.events("restored")]
        self.expect(restored[-1:] == [str(checkpoint)], f"restored {restored}, not {checkpoint}")

    def expect_no_restart(self) -> None:
        self.expect(len(self.events("run_started")) == 1, "the ranks were restarted")

    def expect_machines(self, count: int) -> None:
        found = self.events("run_started")[-1]["machines"]
        self.expect(found == count, f"the last start has {found} machines, not {count}")

    def logs(self) -> str:
        return "".join(log.read_text(errors="replace") for log in self.site.root.glob("*.log"))

    # Faults

    def kill(self, *machines: int) -> None:
        self.note(f"kill {_list(machines)}")
        self.job.crash(machines)
        self._expect_whole_results()

    def kill_all(self) -> None:
        self.note("kill all")
        self.job.crash()
        self._expect_whole_results()

    def kill_ranks(self, machine: int, how: int = signal.SIGKILL) -> None:
        self.note(f"kill the ranks of {machine}")
        ranks = [process for process in self.job.processes([machine]) if process.is_rank]
        self.expect(ranks, f"machine {machine} has no ranks")
        processes.send(how, ranks)

    def start(self, *machines: int) -> None:
        self.note(f"start {_list(machines) or 'again'}")
        self.job.start(machines or None)

    def pause(self, *machines: int) -> list[processes.Process]:
        self.note(f"pause {_list(machines) or 'all'}")
        paused = self.job.processes(machines or None)
        processes.send(signal.SIGSTOP, paused)
        return paused

    def wake(self, paused: list[processes.Process]) -> None:
        self.note("wake")
        alive = {process.pid for job in self.jobs for process in job.processes()}
        processes.send(signal.SIGCONT, [process for process in paused if process.pid in alive])

    def cut(self, sources: Sequence[int], targets: Sequence[int], both_ways: bool = True) -> None:
        """Loses the packets, without a word to either end."""
        self.note(f"cut {_list(sources)} {'<' * both_ways}-> {_list(targets)}")
        for senders, receivers in [(sources, targets), (targets, sources)][:1 + both_ways]:
            addresses = ", ".join(map(Rig.address, senders))
            self._filter(receivers, "table ip cuts { chain input { type filter hook input priority "
                                    f"0; ip saddr {{ {addresses} }} drop; }}; }}")

    def heal(self) -> None:
        self.note("heal")
        self._filter(self.job.machines, "flush ruleset")

    def wipe(self, *machines: int) -> None:
        """Empties the store and the machine's own --out. Only the events are kept, elsewhere."""
        self.note(f"wipe {_list(machines)}")
        for machine in machines:
            store = self.site.store(machine)
            for path in store.glob("**/checkpoints/*/*"):
                self.probe.record("harm", path, GONE)
            if (store / "events.jsonl").exists():
                attic = self.site.root / f"wiped/{len(self.faults)}-{machine}"
                attic.mkdir(parents=True)
                shutil.copy(store / "events.jsonl", attic)
            for folder in [store] if self.site.shared_out else [store, self.site.out(machine)]:
                shutil.rmtree(folder, ignore_errors=True)

    def fail_disk(self, machine: int) -> None:
        """For good. Its files can still be listed, but no copy there can be read or written."""
        self.note(f"disk of {machine} dies")
        self.probe.set(f"disk {machine}", f"* stores/machine{machine}/*", errno=errno.EIO)
        self.probe.record("died", self.site.store(machine))

    def overwrite(self, path: Path, content: bytes) -> None:
        self.probe.record("harm", path)
        path.write_bytes(content)

    def _filter(self, machines: Iterable[int], rules: str) -> None:
        assert self.rig
        log = self.site.root / "nft.log"
        for process in [self.rig.start(m, ["/sbin/nft", rules], log) for m in machines]:
            self.expect(process.wait() == 0, f"nft failed: see {log}")

    def _expect_whole_results(self) -> None:
        for path in self.site.root.glob("disks/outs/*/*.npy"):
            try:
                np.load(path)
            except (ValueError, EOFError):
                raise Failure(f"{path} is half written") from None


def _list(machines: Iterable[int]) -> str:
    return ",".join(map(str, machines))
