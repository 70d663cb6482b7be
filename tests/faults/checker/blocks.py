"""Promises 3 and 4, from the files that SBX_HISTORY names."""
import json
import re
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from bench.accuracy import Array
from tests.faults.checker.events import Event, named
from tests.faults.checker.verdict import Verdict

Record = dict[str, Any]

FILE_NAME = re.compile(r"incarnation(\d+)-rank(\d+)-pid(\d+)\.jsonl")
EXACT_CODINGS = ("plain", "raw", "lossless")
GROUPS = 16


@dataclass
class Tally:
    """One window of exchanges over the ranks that finished it: sent minus delivered."""

    frames: int = 0
    digest: int = 0
    ranks: Counter[int] = field(default_factory=Counter)  # By group.
    between: Counter[tuple[int, int]] = field(default_factory=Counter)  # Groups, the lower first.


class Chunk(NamedTuple):
    record: Record
    file: Path

    def values(self) -> Array:
        return np.fromfile(self.file.with_suffix(".values"), f"<f{self.record['value_bytes']}",
                           int(np.prod(self.record["extent"])), offset=self.record["offset"])


def check_blocks(files: Iterable[Path], events: list[Event], verdict: Verdict) -> None:
    found = {file: (int(match[1]), int(match[2]), int(match[3]))
             for file in files if (match := FILE_NAME.fullmatch(file.name))}
    # Test steps before the claim carry the number that the start expects. If a rival takes that
    # first, the same process goes on under a later one.
    last = {(rank, pid): number for number, rank, pid in sorted(found.values())}
    claims = Counter((number, rank) for number, rank, _ in found.values())
    contested = {number for (number, _), count in claims.items() if count > 1}
    starts: dict[tuple[int, int], dict[int, Path]] = defaultdict(dict)
    for file, (number, rank, pid) in found.items():
        ranks = starts[number, last[rank, pid] if number in contested else number]
        verdict.require(rank not in ranks, "promise 4",
                        f"two processes ran as rank {rank} of start {number}")
        ranks[rank] = file
    rank_counts = {event["ranks"] for event in named(events, "run_started")}
    for (number, _), ranks in starts.items():
        # The last ranks' files may be gone with their machine.
        count = min((n for n in rank_counts if n > max(ranks)), default=max(ranks) + 1)
        Start(number, count, verdict).check(ranks)


class Start:
    """The exchanges of one start of the ranks."""

    def __init__(self, number: int, rank_count: int, verdict: Verdict) -> None:
        self.number, self.rank_count, self.verdict = number, rank_count, verdict
        # By plan, last sequence number and length.
        self.tallies: dict[tuple[int, int, int], Tally] = defaultdict(Tally)
        self.chunks: dict[str, dict[tuple[int, ...], Chunk]] = {"sent": {}, "delivered": {}}
        self.finished: dict[int, dict[int, int]] = defaultdict(dict)  # rank, plan: last sequence

    def check(self, files: dict[int, Path]) -> None:
        for rank, file in files.items():
            self._read(rank, file)
        sizes = Counter(map(self._group, range(self.rank_count)))
        for (plan, sequence, length), tally in self.tallies.items():
            lacking = set(sizes - tally.ranks)
            pairs = [net for pair, net in tally.between.items() if lacking.isdisjoint(pair)]
            self.verdict.counts["exchanges" if not lacking else "exchanges of some ranks" if pairs
                                else "exchanges not finished by all"] += length
            sums = pairs if lacking else [*pairs, tally.frames, tally.digest]
            self._require(all(net % 2**64 == 0 for net in sums), 4,
                          f"exchange {sequence} of plan {plan} delivered what was not sent"
                          + (f", or one of the {length - 1} before it did" if length > 1 else ""))
        for key, sent in self.chunks["sent"].items():
            plan, sequence, _, receiver, _ = key
            if key in self.chunks["delivered"]:
                self._compare(key, sent, self.chunks["delivered"][key])
            else:
                self._require(sequence > self.finished[receiver].get(plan, -1), 4,
                              f"{_describe(key)} is missing from an exchange that finished")
        for key in self.chunks["delivered"].keys() - self.chunks["sent"].keys():
            self._require(key[2] not in files, 4, f"{_describe(key)} was never sent")

    def _group(self, rank: int) -> int:
        return rank * GROUPS // self.rank_count

    def _read(self, rank: int, file: Path) -> None:
        records = [record for record in _records(file) if record["event"] != "withdrawn"]
        window = max((record.get("exchanges", 1) for record in records), default=1)
        last = self.finished[rank]
        for record in records:
            plan, sequence = record["plan"], record["sequence"]
            self._require(record["incarnation"] == self.number, 4,
                          f"rank {rank} has a record of start {record['incarnation']}")
            # A window follows the last one, and a block lies in the window that is open.
            steps = ([record["exchanges"]] if record["event"] == "finished"
                     else range(1, window + 1))
            self._require(plan not in last or sequence - last[plan] in steps, 4,
                          f"rank {rank} is at exchange {sequence} of plan {plan} "
                          f"after {last.get(plan)}")
            if record["event"] != "finished":
                key = (plan, sequence, record["sender"], record["receiver"], record["chunk"])
                seen = self.chunks[record["event"]]
                self._require(key not in seen, 4, f"{_describe(key)} was {record['event']} twice")
                seen[key] = Chunk(record, file)
                continue
            last[plan] = sequence
            tally = self.tallies[plan, sequence, record["exchanges"]]
            own = self._group(rank)
            tally.ranks[own] += 1
            for group, net in enumerate(record["net"]):
                if net:
                    tally.between[min(own, group), max(own, group)] += net
            tally.frames += record["sent"] - record["delivered"]
            tally.digest += record["sent_digest"] - record["delivered_digest"]

    def _compare(self, key: tuple[int, ...], sent: Chunk, delivered: Chunk) -> None:
        bound = sent.record["bound_rms"]
        same = all(sent.record[name] == delivered.record[name]
                   for name in ("checksum", "coding", "bound_rms"))
        before, after = sent.values(), delivered.values()
        self.verdict.counts["blocks by value"] += 1
        if not same or before.shape != after.shape:
            self._require(False, 4, f"{_describe(key)} is not the block that was sent")
        elif sent.record["coding"] in EXACT_CODINGS or bound == 0:
            self._require(before.tobytes() == after.tobytes(), 3,
                          f"{_describe(key)} is declared exact, but differs")
        else:
            share = float(np.sqrt(np.mean(((after.astype(np.float64) - before) / bound)**2)))
            self._require(share <= 1, 3, f"{_describe(key)} is off by {share:.9g} of its bound")
            self.verdict.counts["lossy blocks"] += 1
            self.verdict.measure("block error / bound", share)

    def _require(self, holds: bool, promise: int, problem: str) -> None:
        self.verdict.require(holds, f"promise {promise}", f"start {self.number}: {problem}")


def _records(file: Path) -> Iterator[Record]:
    """Up to where the rank died, or its machine lost power."""
    with open(file) as lines:
        for line in lines:
            if not line.endswith("\n") or "\0" in line:
                return
            yield json.loads(line)


def _describe(key: tuple[int, ...]) -> str:
    plan, sequence, sender, receiver, chunk = key
    return f"block {chunk} from rank {sender} to {receiver} in exchange {sequence} of plan {plan}"
