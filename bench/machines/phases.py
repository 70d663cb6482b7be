"""Where a run's time went, phase by phase: who finished when, and what the machines did."""
import collections
import json
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np

from bench.accuracy import Array
from bench.table import as_markdown

SLOT_S = 0.5
FULL_LINK = 0.7  # Of its rate, in a slot.
FULL_CORE = 0.9
HELD = 2.5  # A step of more medians than this had a look or a save.


def json_lines(file: Path) -> list[dict[str, Any]]:
    return [json.loads(line) for line in file.read_text().split("\n")[:-1]]


@dataclass(frozen=True)
class Phase:
    name: str
    spans: list[tuple[float, float]]
    ends: list[float]  # When each machine noted its end, if they note it.

    @property
    def seconds(self) -> float:
        return sum(end - start for start, end in self.spans)


class Machines:
    """Those of the last start. Arrays are by machine, and then by slot or by step."""

    def __init__(self, folder: Path, rate_mb_s: float) -> None:
        steps = {file.parent: json.loads(file.read_text()) for file in folder.glob("*/steps.json")}
        steps = {home: seen for home, seen in steps.items() if seen}
        last = max(sum(seen["time_s"]) for seen in steps.values())
        self.homes = sorted(home for home, seen in steps.items()
                            if sum(seen["time_s"]) > last - 2000)
        count = min([1, *steps[home]["first"][1:]][::-1].index(1) + 1 for home in self.homes)
        for home in self.homes:
            steps[home]["time_s"] = np.cumsum(steps[home]["time_s"]) / 1e3
        self.steps = {name: np.array([steps[home][name][-count:] for home in self.homes])
                      for name in steps[self.homes[0]]}

        changes = [json.loads((home / "counters.json").read_text()) for home in self.homes]
        times = [np.cumsum(seen["time"]) / 100 for seen in changes]
        self.edges = np.arange(min(t[0] for t in times), max(t[-1] for t in times), SLOT_S)
        self.counts = {name: np.array([np.diff(np.interp(self.edges, t, np.cumsum(seen[name])))
                                       for t, seen in zip(times, changes)])
                       for name in changes[0] if name != "time"}
        self.rate_kb_s = 1e3 * rate_mb_s

    def shares(self) -> dict[str, Array]:
        """Of each slot. Idle time is put down to the first cause that holds in it."""
        c = self.counts
        busy = c["user"] + c["nice"] + c["system"] + c["irq"] + c["softirq"]
        whole = np.maximum(busy + c["steal"] + c["idle"] + c["iowait"], 1e-9)
        idle = c["idle"] / whole
        link = np.maximum(c["sent"], c["received"]) > FULL_LINK * self.rate_kb_s * SLOT_S
        full = link | ((busy + c["steal"]) / whole > FULL_CORE)
        others = full.any(axis=0)
        computing = np.minimum(c["ranks"], busy)
        return {"Computing": computing / whole, "Kernel and sending": (busy - computing) / whole,
                "Stolen": c["steal"] / whole, "Disk": c["iowait"] / whole,
                "Waiting: own link": idle * link, "Waiting: busier machines": idle * ~link * others,
                "Waiting: round trips": idle * ~link * ~others}

    def within(self, spans: list[tuple[float, float]]) -> Array:
        """The seconds of each slot that lie in the spans."""
        return np.asarray(sum(np.diff(np.clip(self.edges, start, end)) for start, end in spans))

    def event_times(self, name: str) -> list[list[float]]:
        """For each start that has the event."""
        times = collections.defaultdict(list)
        for event in (e for home in self.homes for e in json_lines(home / "milestones.jsonl")):
            if event["event"] == name:
                times[event["incarnation"]].append(event["time"])
        return [times[start] for start in sorted(times)]

    def log_times(self, line: int) -> list[float]:
        return [float((home / "log").read_text().splitlines()[line].split()[0])
                for home in self.homes]


def phases_of(machines: Machines, faults: list[float]) -> list[Phase]:
    """A restart runs from a fault to the end of the next checks that were passed."""
    opened, *_ = machines.event_times("run_started")
    first, *later = machines.event_times("checked") or [opened]
    begun, ended = machines.log_times(0), machines.log_times(-1)
    phases = [Phase("Launch and set-up", [(max(begun), max(opened))], opened),
              Phase("First checks", [(max(opened), max(first))], first)]
    now = max(first)
    for checked in later:
        fault = min((time for time in faults if now < time < max(checked)), default=min(checked))
        phases += [Phase("Steps, looks and saves", [(now, fault)], []),
                   Phase("Restart", [(fault, max(checked))], checked)]
        now = max(checked)
    ends = np.median(machines.steps["time_s"], axis=0)
    if machines.steps["step"].shape[1] > 1 and ends[0] - now > HELD * np.median(np.diff(ends)):
        phases.append(Phase("Steps, looks and saves", [(now, ends[0])], []))
    spans = list(zip(ends, ends[1:]))
    late = len(spans) - len(spans) // 3
    held = np.diff(ends) > HELD * np.median(np.diff(ends))
    for name, chosen in (("Earlier plain steps", ~held & (np.arange(len(spans)) < late)),
                         ("Late plain steps", ~held & (np.arange(len(spans)) >= late)),
                         ("Steps with a look or a save", held)):
        if chosen.any():
            phases.append(Phase(f"{name} ({chosen.sum()})",
                                [span for span, used in zip(spans, chosen) if used], []))
    return [*phases, Phase("Audit, verdict and results", [(ends[-1], max(ended))], ended)]


def three(values: Array | list[float], digits: int = 1) -> str:
    return "; ".join(f"{value:.{digits}f}" for value in np.quantile(values, [0.5, 0.9, 1]))


def phase_table(machines: Machines, phases: list[Phase]) -> str:
    shares = machines.shares()
    own = shares["Computing"] + shares["Kernel and sending"] + shares["Stolen"]
    rows = [["Phase", "s", "Finished after, s: half; 90%; last", "Busy, s: median; 90%; most",
             *(f"{name}, %" for name in shares), "MB sent"]]
    for phase in phases:
        start = phase.spans[0][0]
        most_done = [(start, float(np.quantile(phase.ends, 0.9)))] if phase.ends else phase.spans
        slots, early = machines.within(phase.spans), machines.within(most_done)
        rows.append([phase.name, f"{phase.seconds:.0f}",
                     three(np.array(phase.ends) - start) if phase.ends else "", three(own @ slots),
                     *(f"{100 * (share @ early).mean() / max(early.sum(), 1e-9):.0f}"
                       for share in shares.values()),
                     f"{(machines.counts['sent'] @ slots).mean() / SLOT_S / 1e3:.0f}"])
    return as_markdown(rows)


def last_ones_table(machines: Machines, phase: Phase) -> str:
    """What sets the busiest machines apart, in ms or kB a step."""
    slots = machines.within(phase.spans) / len(phase.spans)
    parts = {name: 1e3 * share @ slots for name, share in machines.shares().items()
             if not name.startswith("Waiting")}
    order = np.argsort(sum(parts.values()))
    count = len(order)
    parts |= {"kB sent": machines.counts["sent"] @ slots / SLOT_S,
              "Ranks": machines.steps["ranks"][:, -1]}
    groups = {"The middle half": order[count // 4:count - count // 4],
              "The busiest tenth": order[-max(count // 10, 1):], "The busiest": order[-1:]}
    return as_markdown([[f"{phase.name}, ms a step", *parts],
                        *([name, *(f"{part[group].mean():.1f}" for part in parts.values())]
                          for name, group in groups.items())])


def tables(machines: Machines, faults: list[float]) -> list[str]:
    phases = phases_of(machines, faults)
    late = [phase for phase in phases if phase.name.startswith("Late")]
    return [phase_table(machines, phases), *(last_ones_table(machines, phase) for phase in late)]
