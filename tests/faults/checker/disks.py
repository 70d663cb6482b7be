"""Promise 1 and the rules for saving, from the probe's journal of writes, syncs and renames.

A file is durable once it was synced, then renamed, and then its folder was synced. So this finds
what a power loss at the worst moment would find, at every moment of the run.

A save must have two copies of every piece that its manifest lists. It may not count those on a disk
that died before it began, or that was wiped before its start. Rot it cannot know of, so that is
left to the reading of the stores at the end.
"""
import json
import re
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

from tests.faults.checker.events import Event, SetId
from tests.faults.checker.stores import Listings, Piece
from tests.faults.checker.verdict import Verdict

IN_STORE = re.compile(r"(stores/[^/]+|archive)/checkpoints/([^/]+)(?:/([^/]+))?")
RESCUED = re.compile(r"stores/[^/]+/rescued/[^/]+/[^/]+")
RESULT = re.compile(r"outs/[^/]+/[^./][^/]*")
ARCHIVE = "archive"
GONE = "gone"  # of harm that a listing of the store shows


class Entry(NamedTuple):
    machine: str
    operation: str
    path: str
    detail: str


def parse_journal(lines: Iterable[str]) -> Iterator[Entry]:
    return (Entry(*fields) for line in lines if len(fields := line.split("\t")) == 4)


def read_journal(journal: Path) -> list[Entry]:
    return list(parse_journal(journal.read_text(errors="replace").splitlines()))


def check_disks(entries: list[Entry], listings: Listings, verdict: Verdict) -> set[str]:
    """Returns the stores that were dead when the last save began."""
    disks = Disks(listings, verdict)
    for entry in entries:
        disks.apply(entry)
    return disks.dead


class Disks:
    """What is durable where, as the journal goes by."""

    def __init__(self, listings: Listings, verdict: Verdict) -> None:
        self.listings, self.verdict = listings, verdict
        self.dying: set[str] = set()
        self.dead: set[str] = set()  # those of `dying` that the latest save has had to meet
        # Each log tells of each save, and a step may be saved twice.
        self.begun_in: Counter[tuple[str, int, int]] = Counter()
        self.begun: set[tuple[int, int, int]] = set()
        self.rotted: dict[str, set[str]] = defaultdict(set)  # by file name
        self.synced: set[str] = set()
        self.renamed: dict[str, set[str]] = defaultdict(set)  # by store, until its folder's sync
        self.holders: dict[str, set[str]] = defaultdict(set)  # by file name
        self.cleared: dict[str, set[str]] = defaultdict(set)  # copies that successors deleted
        self.once_durable: set[str] = set()  # files that have had two copies, counting those
        self.saved_in_time: set[SetId] = set()  # before any later start began
        self.folders: dict[str, str] = defaultdict(str)  # by store, that of its latest owner
        self.fenced: set[tuple[str, str]] = set()  # renames that a replaced start has tried
        self.harmed: list[tuple[str, str]] = []
        self.starts: dict[int, Event] = {}
        self.passed_over: set[tuple[int, int]] = set()
        self.reported: set[tuple[str, int, str]] = set()
        self.needed: list[SetId] = []  # the restart point, and its parent
        self.latest_incarnation = 0
        self.archived: list[SetId] = []  # the newest, if any
        # Archived checkpoints whose parent is gone, which only a run's last one may be.
        self.ended: set[SetId] = set()
        self.rounded: set[SetId] = set()  # A run's last checkpoint never is.

    def apply(self, entry: Entry) -> None:
        if entry.operation == "event":
            self._event(json.loads(entry.detail), entry.path)
        elif entry.operation == "died":
            self.dying.add(entry.path)
        elif entry.operation == "sync":
            self.synced.add(entry.path)
        elif entry.operation == "write":
            self.synced.discard(entry.path)
            self._require(not RESULT.fullmatch(entry.path) and not _is_final(entry.path),
                          f"{entry.path} is written in place")
        elif entry.operation == "rename" and RESCUED.fullmatch(entry.path):
            # It counts only once a start has moved it into its store.
            self._require(entry.detail in self.synced, f"{entry.path} appears before its sync")
            self.synced.add(entry.path)
        elif entry.operation == "renamed":
            self._require((entry.path, entry.detail) not in self.fenced,
                          f"a replaced start renames {entry.detail} to {entry.path}")
            if (match := IN_STORE.fullmatch(entry.path)) and not match[3]:  # a claim
                self.folders[match[1]] = max(self.folders[match[1]], match[2])
        elif entry.operation == "rename" and self._is_fenced(entry):
            # A rename is journalled before it is tried, and must fail for a replaced start.
            self.fenced.add((entry.path, entry.detail))
            self.verdict.counts["renames by replaced starts"] += 1
        elif entry.operation == "rename" and "/drafts/" in entry.path:
            # A file is deleted by a rename out of the store.
            if match := IN_STORE.fullmatch(entry.detail):
                store, _, name = match.groups("")
                self._in_store(Entry(entry.machine, "remove", entry.detail, ""), store, name)
        elif match := IN_STORE.fullmatch(entry.path):
            store, folder, name = match.groups("")
            if entry.operation == "sync_folder":
                self.folders[store] = max(self.folders[store], folder)
            self._in_store(entry, store, name)
        elif entry.operation == "rename" and RESULT.fullmatch(entry.path):
            self._require(entry.detail in self.synced, f"{entry.path} appears before its sync")

    def _is_fenced(self, rename: Entry) -> bool:
        if RESCUED.fullmatch(rename.detail):  # It comes before the claim, as a backup's file does.
            return False
        match = IN_STORE.fullmatch(rename.detail if "/drafts/" in rename.path else rename.path)
        return match is not None and match[2] < self.folders[match[1]]

    def _in_store(self, entry: Entry, store: str, name: str) -> None:
        match entry.operation:
            case "rename" if self._is_moved(entry, store, name):
                self.verdict.counts["moves within a store"] += 1
            case "rename" if name:
                self._require(entry.detail in self.synced, f"{entry.path} appears before its sync")
                if RESCUED.fullmatch(entry.detail):
                    # It comes before the claim, which must not take it for the copy that was wiped.
                    self.holders[name].discard(store)
                    self.harmed = [file for file in self.harmed if file != (store, name)]
                if name.endswith(".manifest") and store == ARCHIVE:
                    self._require_pieces(SetId.of(name), "archived", in_archive=True)
                elif name.endswith(".manifest") and self._is_too_late(entry, store, name):
                    self.verdict.counts["manifests after a takeover"] += 1
                elif name.endswith(".manifest") and self._is_kept_behind(entry, name):
                    self.verdict.counts["manifests of older saves"] += 1
                elif name.endswith(".manifest"):
                    self._require_pieces(SetId.of(name), "given a manifest")
                self.renamed[store].add(name)
            case "rename":
                # A start has claimed the store. Unlike its predecessor, it can know of the harm.
                for harmed_store, harmed_name in self.harmed:
                    self.holders[harmed_name].discard(harmed_store)
                self.harmed = []
            case "not_renamed":
                self.renamed[store].discard(name)
            case "sync_folder":
                for renamed in self.renamed.pop(store, ()):
                    self.holders[renamed].add(store)
                    if len((self.holders[renamed] | self.cleared[renamed]) - {ARCHIVE}) >= 2:
                        self.once_durable.add(renamed)
                    if renamed.endswith(".manifest"):
                        self._manifest_is_durable(SetId.of(renamed), store)
            case "remove" if _is_final(name):
                needed = self.archived if store == ARCHIVE else self.needed
                if (self.archived == needed[:1] and SetId.of(name) in needed[1:]
                        and needed[0] not in self.rounded):
                    self.ended.add(needed[0])
                else:
                    self._require(SetId.of(name) not in needed,
                                  f"{entry.path} is deleted too early")
                if store in self.holders[name] and self.folders[store] > name.split("-n")[0]:
                    self.cleared[name].add(store)
                self.renamed[store].discard(name)
                self.holders[name].discard(store)
                self.rotted[name].discard(store)
                self.verdict.counts["deletions"] += 1
            case "harm":
                self.renamed[store].discard(name)
                self.harmed.append((store, name))
                self.rotted[name].add(store)
                if entry.detail == GONE:
                    self.rotted[name].remove(store)
            case "plant":
                self.harmed = [file for file in self.harmed if file != (store, name)]
                self.holders[name].add(store)

    def _is_moved(self, rename: Entry, store: str, name: str) -> bool:
        """A claim gathers the files of a store's other folders. Each was judged as it came."""
        source = IN_STORE.fullmatch(rename.detail)
        return (source is not None and (source[1], source[3]) == (store, name)
                and store in self.holders[name] | self._renamed_in(name))

    def _is_too_late(self, rename: Entry, store: str, name: str) -> bool:
        """A start that slept cannot know that its successor has deleted copies that were durable.
        It may still finish its own copies, and put the manifest, in a store that was left out,
        short of a majority. A report of that save is judged as any other."""
        checkpoint = SetId.of(name)
        start = self.starts[checkpoint.incarnation]
        own_folder = f"/checkpoints/i{checkpoint.incarnation:06}-" in rename.path
        manifests = len((self.holders[name] | self._renamed_in(name) | {store}) - {ARCHIVE})
        return (own_folder and checkpoint.incarnation < max(self.starts)
                and manifests <= start["machines"] // 2
                and all(f"{checkpoint}-rank{rank}.piece" in self.once_durable
                        for rank in range(start["ranks"])))

    def _is_kept_behind(self, rename: Entry, name: str) -> bool:
        """A start copies the manifest of an earlier save that is on its way to the archive. That
        one was judged as it was saved, is no longer the restart point, and is not repaired."""
        checkpoint, start = SetId.of(name), self.starts[max(self.starts)]
        return (f"/checkpoints/i{start['incarnation']:06}-" in rename.path
                and checkpoint.incarnation < start["incarnation"]
                and checkpoint in self.saved_in_time
                and any(checkpoint < point for point in self.needed[:1])
                and all(self.holders[f"{checkpoint}-rank{rank}.piece"]
                        for rank in range(self.starts[checkpoint.incarnation]["ranks"])))

    def _renamed_in(self, name: str) -> set[str]:
        return {store for store, names in self.renamed.items() if name in names}

    def _manifest_is_durable(self, checkpoint: SetId, store: str) -> None:
        if (store != ARCHIVE and checkpoint.incarnation == max(self.starts, default=0)
                and checkpoint not in self.saved_in_time
                and self._is_saved(checkpoint, checkpoint.incarnation)
                and not self._short_pieces(checkpoint)):
            self.saved_in_time.add(checkpoint)
        if store == ARCHIVE:
            self.archived = [checkpoint]
        elif self.needed and checkpoint.step > self.needed[0].step:
            # Once it is saved, reported or not, it and its parent are enough.
            if self._is_saved(checkpoint, checkpoint.incarnation):
                self.needed = self.needed[:1]

    def _is_saved(self, checkpoint: SetId, incarnation: int) -> bool:
        manifests = len(self.holders[f"{checkpoint}.manifest"] - {ARCHIVE} - self.dead)
        return bool(manifests >= max(2, self.starts[incarnation]["machines"] // 2 + 1))

    def _is_new_save(self, log: str, incarnation: int, step: int) -> bool:
        self.begun_in[log, incarnation, step] += 1
        save = incarnation, step, self.begun_in[log, incarnation, step]
        is_new = save not in self.begun
        self.begun.add(save)
        return is_new

    def _event(self, event: Event, log: str) -> None:
        kind, incarnation = event["event"], event["incarnation"]
        if kind == "run_started":
            self.starts[incarnation] = event
        if kind == "checkpoint_begun" and self._is_new_save(log, incarnation, event["step"]):
            self.dead = set(self.dying)
            for last in self.ended:
                self._require(last.incarnation != incarnation or event["step"] <= last.step,
                              f"the parent of {last} is deleted too early")
        if kind == "checkpoint_passed_over":  # check_events judges whether that was right
            self.passed_over.add((incarnation, event["step"]))
        if incarnation in self.starts:  # A start that was refused gives nothing up.
            self.needed = [kept for kept in self.needed
                           if (incarnation, kept.step) not in self.passed_over]
            self.passed_over = {passed for passed in self.passed_over if passed[0] != incarnation}
        if kind not in ("checkpoint_saved", "restored"):
            return
        if (key := (kind, incarnation, event["checkpoint"])) in self.reported:
            return
        self.reported.add(key)
        checkpoint = SetId.of(event["checkpoint"])
        if event["error_energy"] > 0:
            self.rounded.add(checkpoint)
        # A start can be paused between a save and its line in the log, and be replaced meanwhile.
        if (kind == "checkpoint_saved" and incarnation < max(self.starts)
                and checkpoint in self.saved_in_time):
            self.verdict.counts["late reports"] += 1
            return
        self._require_pieces(checkpoint, kind)
        if kind == "checkpoint_saved":
            self._require_all_listed(checkpoint)
        self._require(self._is_saved(checkpoint, incarnation),
                      f"{checkpoint} is {kind} with too few durable manifests")
        self.verdict.counts["durable reports"] += 1
        if incarnation >= self.latest_incarnation:
            self.latest_incarnation = incarnation
            # A run that ends on a saved step saves it again, and the twin is no parent.
            earlier = [kept for kept in self.needed if kept.step < checkpoint.step]
            self.needed = [checkpoint, *(earlier[:1] if kind == "checkpoint_saved" else [])]

    def _require_pieces(self, checkpoint: SetId, when: str, in_archive: bool = False) -> None:
        for rank in range(self.starts[checkpoint.incarnation]["ranks"]):
            holders = self.holders[f"{checkpoint}-rank{rank}.piece"]
            self._require(ARCHIVE in holders if in_archive else len(holders - {ARCHIVE}) >= 2,
                          f"{checkpoint} is {when} with rank {rank}'s piece durable only on "
                          f"{sorted(holders)}")

    def _copies(self, name: str) -> set[str]:
        return (self.holders[name] | self.rotted[name]) - {ARCHIVE}

    def _short_pieces(self, checkpoint: SetId) -> list[Piece]:
        return [piece for piece in self.listings.pieces(checkpoint)
                if len(self._copies(piece.name) - self.dead) < 2]

    def _require_all_listed(self, checkpoint: SetId) -> None:
        short = self._short_pieces(checkpoint)
        self.verdict.counts["listed pieces"] += len(self.listings.pieces(checkpoint))
        self.verdict.counts["saves after a disk died"] += bool(self.dead)
        for piece in short[:1]:
            self._require(False, f"{checkpoint} is saved with {len(short)} pieces on under two "
                                 f"working disks: {piece.name} ({piece.item.decode()}) is on "
                                 f"{sorted(self._copies(piece.name))}, and {sorted(self.dead)} "
                                 "are dead")

    def _require(self, holds: bool, problem: str) -> None:
        self.verdict.require(holds, "promise 1", problem)


def _is_final(path: str) -> bool:
    return path.endswith((".piece", ".list", ".manifest"))
