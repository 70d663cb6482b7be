"""Promises 1 and 2, as far as the stores' events.jsonl shows them. No clock is trusted."""
import json
import re
from collections.abc import Iterable
from pathlib import Path
from typing import Any, NamedTuple

from tests.faults.checker.verdict import Verdict

Event = dict[str, Any]

# An error of this norm, against the state's, moves the energy by at most 0.1%.
MOST_RESTART_ERROR = 1.001**0.5 - 1


class SetId(NamedTuple):
    """A checkpoint or a kept array. Later ones compare greater."""

    incarnation: int
    nonce: int
    serial: int
    step: int

    @staticmethod
    def of(name: str) -> "SetId":
        match = re.match(r"i(\d+)-([0-9a-f]{16})-n(\d+)-step(\d+)", name)
        if not match:
            raise ValueError(f"{name} names no checkpoint")
        return SetId(int(match[1]), int(match[2], 16), int(match[3]), int(match[4]))

    def __str__(self) -> str:
        return f"i{self.incarnation:06}-{self.nonce:016x}-n{self.serial:06}-step{self.step}"


def identity(event: Event) -> tuple[object, ...]:
    return event["incarnation"], event["event"], event["step"], event.get("checkpoint")


def read_events(files: Iterable[Path], verdict: Verdict) -> list[Event]:
    """Each event once, though every machine logs it."""
    events: dict[tuple[object, ...], Event] = {}
    for file in files:
        # A power loss may cut the last line short, or leave zeros in place of some.
        for line in file.read_text(errors="replace").split("\n")[:-1]:
            try:
                event = json.loads(line.rpartition("\0")[2])
                float(event["time"])
                events.setdefault(identity(event), event)
            except (ValueError, KeyError):
                verdict.require("\0" in line, "events", f"{file} has the line {line[:80]!r}")
    return list(events.values())


def named(events: list[Event], name: str) -> list[Event]:
    return [event for event in events if event["event"] == name]


def check_events(events: list[Event], verdict: Verdict, may_lose: int | None = 0) -> None:
    """`may_lose` is how many saved checkpoints the faults have really destroyed.

    None means that a start had only the archive, which cannot know of saves that did not drain.
    """
    saves = {SetId.of(event["checkpoint"]): event for event in named(events, "checkpoint_saved")}
    _check_saves(saves, events, verdict)
    for event in named(events, "run_started"):
        earlier = [save for save in saves if save.incarnation < event["incarnation"]]
        verdict.require(event["step"] > 0 or not earlier, "promise 2",
                        f"incarnation {event['incarnation']} starts afresh after a save")
        verdict.counts["starts"] += 1

    lost: set[SetId] = set()
    for event in named(events, "restored"):
        lost |= _check_restore(event, saves, verdict)
    verdict.counts["checkpoints lost"] += len(lost)
    if may_lose is None:
        return
    verdict.require(len(lost) <= may_lose, "promise 1",
                    f"saved and then lost: {', '.join(map(str, sorted(lost)))}")
    admitted = {event["step"] for event in named(events, "checkpoint_passed_over")}
    for save in lost:
        verdict.require(save.step in admitted, "promise 1", f"{save} is passed over without a word")


def _check_saves(saves: dict[SetId, Event], events: list[Event], verdict: Verdict) -> None:
    durable = {(e["incarnation"], e["step"]) for e in named(events, "pieces_durable")}
    order = sorted(saves)
    for before, after in zip(order, order[1:]):
        verdict.require(before[:2] != after[:2] or before.step <= after.step, "promise 1",
                        f"{after} was saved after {before}")
    for save, event in saves.items():
        verdict.require((save.incarnation, save.step) in durable, "promise 1",
                        f"{save} is reported saved, but its pieces never durable")
        verdict.require(event["error_energy"] <= MOST_RESTART_ERROR**2 * event["energy"],
                        "promise 2", f"restoring {save} could move the energy by over 0.1%")
    verdict.counts["saves"] += len(saves)


def _check_restore(event: Event, saves: dict[SetId, Event], verdict: Verdict) -> set[SetId]:
    """Returns the saved checkpoints that the restore left behind."""
    chosen, by = SetId.of(event["checkpoint"]), event["incarnation"]
    verdict.require(chosen.step == event["step"] and chosen.incarnation < by, "promise 2",
                    f"incarnation {by} resumes at step {event['step']} from {chosen}")
    verdict.require(event["energy"] == saves.get(chosen, event)["energy"], "promise 2",
                    f"{chosen} is restored with another energy than it was saved with")
    verdict.counts["restores"] += 1
    return {save for save in saves if save > chosen and save.incarnation < by}
