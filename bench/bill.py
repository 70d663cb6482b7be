"""Counts what sbx spends around the steps: at starts, looks, saves, the end and restarts.

It runs sbx-wave by FFTs on the rig, with a rank on each of 8 machines at 25 MB/s. The counts come
from the links' and the kernel's counters, so a busy host changes only the seconds. A raw step is
the bytes that one sends, and a state is the two arrays' bytes. Each shot must stay lossy, take one
pass, and agree with an exact run.
"""
import argparse
import json
import signal
import sys
import tempfile
import time
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from bench import accuracy, workloads
from bench.rig import Command, Job, Rig, RigError
from bench.solver import RAW, SBX, TIMEOUT_S, solve

RANKS, SPARES, RATE, EVERY, STEPS = 8, 2, 25e6, 100, 600


class Cost(NamedTuple):
    seconds: float
    sent: float
    written: float


def family(pid: int) -> list[int]:
    children = []
    with suppress(OSError):
        children = [int(child) for task in Path(f"/proc/{pid}/task").iterdir()
                    for child in (task / "children").read_text().split()]
    return [pid, *(one for child in children for one in family(child))]


class MeteredJob:
    """One `sbx node` job on the stores in `folder`, with its events and its counters."""

    def __init__(self, rig: Rig, build: Path, folder: Path, out: str, run_file: Path,
                 *options: str) -> None:
        self.rig, self.folder = rig, folder
        self.written: dict[int, int] = {}
        self.last = self._totals([])
        program: Command = [build / "bin/sbx-wave", run_file, "--out", folder / out, "--set",
                            f"steps={STEPS}", "--set", f"checkpoint_every_steps={EVERY}",
                            *options]
        self.job = Job(rig, folder, RANKS, program, ["--spares", str(SPARES)], build=build)

    def _totals(self, nodes: list[int]) -> Cost:
        for pid in (pid for node in nodes for pid in family(node)):
            with suppress(OSError):
                if Path(f"/proc/{pid}/comm").read_text().startswith("sbx-wave"):
                    counters = Path(f"/proc/{pid}/io").read_text().split()
                    self.written[pid] = int(counters[counters.index("write_bytes:") + 1])
        return Cost(time.time(), self.rig.bytes_sent(), sum(self.written.values()))

    def until(self, name: str, step: int = 0) -> tuple[Cost, dict[str, Any]]:
        """Waits for the next such event. Gives the cost since the last one, and the event."""
        while time.time() < self.last.seconds + TIMEOUT_S:
            for log in [*self.folder.glob("store*/events.jsonl"),
                        *self.folder.glob("store*/runs/*/events.jsonl")]:
                lines = [line for line in log.read_text().split("\n")[:-1] if name in line]
                for event in map(json.loads, lines):
                    if (event["event"] == name and event["step"] >= step
                            and event["time"] > self.last.seconds):
                        before = self.last
                        self.last = self._totals([node.pid for node in self.job.nodes.values()])
                        return Cost(*(now - then for now, then in zip(self.last, before))), event
            if any(node.poll() for node in self.job.nodes.values()):
                self.job.wait(0)
            time.sleep(0.01)
        raise RigError(f"the job gave no event {name}")

    def busy_machines(self) -> list[int]:
        return [machine for machine, node in self.job.nodes.items()
                if set(family(node.pid)) & set(self.written)]

    def stop(self) -> None:
        next(iter(self.job.nodes.values())).send_signal(signal.SIGTERM)
        for node in self.job.nodes.values():
            node.wait()


def first_shot(build: Path, folder: Path, run_file: Path) -> tuple[dict[str, Cost], float]:
    """Also gives the bytes of a raw step."""
    with Rig(RANKS + SPARES, RATE) as rig:
        run = MeteredJob(rig, build, folder, "first", run_file)
        start, checked = run.until("checked")
        rest = run.until("run_finished")[0]
        run.job.wait(TIMEOUT_S)
    summary = json.loads((folder / "first/summary.json").read_text())
    rest = Cost(summary["checks_s"] - checked["seconds"], rest.sent - summary["bytes_sent"],
                rest.written)
    return ({"First start": start, f"Looks, saves and the end, in {STEPS} steps": rest},
            summary["bytes_raw"] / STEPS)


def later_shot(build: Path, folder: Path, run_file: Path) -> dict[str, Cost]:
    costs = {}
    snapshot = "--set", f"snapshot_every_steps={STEPS}"
    with Rig(RANKS + SPARES, RATE) as rig:
        run = MeteredJob(rig, build, folder, "second", run_file, *snapshot)
        costs["A later shot in a new process"] = run.until("checked")[0]
        run.until("checkpoint_saved", 2 * EVERY)
        run.job.kill(run.busy_machines()[4])
        costs["Restart on a spare"] = run.until("checked")[0]
        run.until("checkpoint_saved", 3 * EVERY)
        run.stop()
    with Rig(RANKS + SPARES, RATE) as rig:
        run = MeteredJob(rig, build, folder, "second", run_file, *snapshot)
        costs["Resume by the user"] = run.until("checked")[0]
        busy = run.busy_machines()
        for idle in set(run.job.nodes) - set(busy):
            run.job.kill(idle)
        run.until("checkpoint_saved", 4 * EVERY)
        run.job.kill(busy[4])
        costs["Restart with no spare"] = run.until("checked")[0]
        run.job.wait(TIMEOUT_S)
    return costs


def check_answer(box: workloads.Workload, run_file: Path, out: Path, build: Path) -> str:
    """Only a shot with a snapshot has its state compared, since that would count as its end."""
    summary = json.loads((out / "summary.json").read_text())
    if summary["why_exact"] or summary["steps_given_up"]:
        raise RigError(f"the {out.name} shot was exact, or took a second pass")
    exact = replace(RAW, build=build).setting(steps=STEPS, snapshot_every_steps=STEPS)
    reference = solve(replace(box, machines=2), run_file, out.parent / "exact", exact).out
    traces, worst = accuracy.trace_errors(*(np.load(at / "traces.npy") for at in (out, reference)))
    errors = accuracy.Errors(0, 0, 0, traces, worst, snapshots=0)
    if any(out.glob("state_*.npy")):
        errors = accuracy.compare(out, reference, accuracy.Medium.of(run_file))
    if wrong := errors.violations():
        raise RigError(f"the {out.name} shot is wrong: {'; '.join(wrong)}")
    state = f", and its state by {errors.state:.1e}" if errors.snapshots else ""
    return f"The {out.name} shot's traces are off by {traces:.1e}{state}."


def main() -> None:
    parser = argparse.ArgumentParser("python3 -m bench.bill", description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--build", type=Path, default=SBX.build, help="whose programs run")
    parser.add_argument("--side", type=int, default=192, help="of the cube")
    given = parser.parse_args()
    box = replace(workloads.LAB_PENCILS, grid=(given.side,) * 3, ranks=RANKS, machines=RANKS)
    with tempfile.TemporaryDirectory(prefix="sbx-bill-") as scratch:
        folder, build = Path(scratch), given.build.resolve()
        run_file = box.write(folder)
        costs, raw_step = first_shot(build, folder / "job", run_file)
        answers = [check_answer(box, run_file, folder / "job/first", build)]
        run_file = replace(box, shots=[(0.31, 0.47, 0.59), *box.shots[1:]],
                           receivers=[(x, y + 0.1, z) for x, y, z in box.receivers]).write(folder)
        costs |= later_shot(build, folder / "job", run_file)
        answers.append(check_answer(box, run_file, folder / "job/second", build))
    print(f"{'':42}{'seconds':>9}{'raw steps':>11}{'states written':>16}")
    for title, cost in costs.items():
        print(f"{title:42}{cost.seconds:9.1f}{cost.sent / raw_step:11.1f}"
              f"{cost.written / (2 * 4 * given.side**3):16.1f}")
    print(*answers, sep="\n")


if __name__ == "__main__":
    try:
        main()
    except RigError as error:
        sys.exit(str(error))
