"""Promise 1, from the files in the stores. The reader follows docs/formats/checkpoint.md."""
import contextlib
import itertools
import struct
from collections import defaultdict
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import NamedTuple, TypeVar

import xxhash

from tests.faults.checker.events import Event, SetId
from tests.faults.checker.verdict import Verdict

T = TypeVar("T")

SEGMENT_BYTES = 1 << 20


class Piece(NamedTuple):
    name: str
    size: int
    checksum: int
    item: bytes  # the first of its set

    def matches(self, data: bytes) -> bool:
        checksum = 0
        for at in range(0, len(data), SEGMENT_BYTES):
            checksum = xxhash.xxh3_64_intdigest(data[at:at + SEGMENT_BYTES], checksum)
        return (len(data), checksum) == (self.size, self.checksum)


class _Record:
    """Raises ValueError if the bytes are damaged."""

    def __init__(self, data: bytes, magic: bytes, latest: int) -> None:
        sealed = struct.pack("<Q", xxhash.xxh3_64_intdigest(data[:-8])) == data[-8:]
        self._format = int.from_bytes(data[8:12], "little")
        if not sealed or data[:8] != magic or not 1 <= self._format <= latest:
            raise ValueError(f"not a whole {magic!r} of format 1 to {latest}")
        self._data, self._at = data, 12
        self._items: dict[SetId, list[tuple[bytes, list[int]]]] = {}

    def _count(self) -> int:
        value = shift = 0
        while True:
            byte = self._data[self._at]
            self._at += 1
            value |= (byte & 127) << shift
            shift += 7
            if byte < 128:
                return value

    def _take(self, size: int) -> bytes:
        self._at += size
        return self._data[self._at - size:self._at]

    def _fixed(self) -> int:
        return int.from_bytes(self._take(8), "little")

    def _string(self) -> bytes:
        return self._take(self._count())

    def _list(self, read: Callable[[], T]) -> list[T]:
        return [read() for _ in range(self._count())]

    def _set_id(self) -> SetId:
        return SetId(self._count(), self._fixed(), self._count(), self._count())

    def _item(self) -> tuple[bytes, list[int]]:
        return self._string(), [self._count() for _ in range(5)]

    def _set(self) -> tuple[SetId, list[Piece]]:
        name = self._set_id()
        items = self._items[name] = self._list(self._item)
        return name, [self._piece(f"{name}-rank{rank}.piece", items[0][0] if items else b"")
                      for rank in range(self._count())]

    def _piece(self, name: str, item: bytes) -> Piece:
        self._list(lambda: [self._count() for _ in range(6)])  # the boxes
        piece = Piece(name, self._count(), self._fixed(), item)
        self._list(self._count)  # the holders
        return piece


class PartList(_Record):
    def __init__(self, data: bytes) -> None:
        super().__init__(data, b"SBXPARTS", 1)
        self.id, self.pieces = self._set()


class Manifest(_Record):
    def __init__(self, data: bytes) -> None:
        super().__init__(data, b"SBXMANIF", 10)
        self._string()  # the fingerprint
        self.parent = self._set_id() if self._count() else None
        self._string()  # the ledger
        self._fixed()  # the energy
        self._list(lambda: [self._fixed() for _ in range(3)])  # each item's measures
        self.machines = len(self._list(self._string))
        sets = self._list(self._set)
        self.id = sets[0][0]
        self.pieces = [piece for _, pieces in sets for piece in pieces]
        self.parts: list[SetId] = []  # those whose pieces are in lists
        self.missing: list[SetId] = []  # parts that had no copy at the save, and are still owed
        if self._format < 3:
            return
        series = self._list(self._series)
        for _ in series:
            self._take(17)  # the bound
        if self._count():
            self.id = self._set_id()
        self.missing = self._list(self._set_id)
        discarded = self._list(self._set_id)
        self.parts = [part for parts in series for part in parts if part not in discarded]
        if self._format < 7:
            return
        self._list(self._string)  # the former machines
        self._list(lambda: (self._take(18), self._count()))  # the links
        self._fixed(), self._count(), self._take(1 + len(series))  # the cut's rest, own copies
        self._list(self._fixed), self._fixed(), self._list(self._fixed)  # spectra, alias, folders
        if self._format >= 8:
            self._count()  # the folder's own files
        if self._format >= 9:
            self._list(self._string)  # the machines that have some
        if self._format >= 10:
            self._count()  # the saves
        self._columns: list[list[int]] = []
        self.pieces = [piece for name, _ in sets for piece in self._pieces_in_columns(name)]

    def _pieces_in_columns(self, name: SetId) -> list[Piece]:
        items, checksums = self._items[name], self._list(self._fixed)
        *_, sizes = [self._column(len(checksums)) for _ in range(6 * len(items) + 1)]
        self._list(lambda: self._column(len(checksums)))  # the holders
        return [Piece(f"{name}-rank{rank}.piece", size, checksum, items[0][0] if items else b"")
                for rank, (size, checksum) in enumerate(zip(sizes, checksums))]

    def _column(self, count: int) -> list[int]:
        if place := self._count():
            return self._columns[place - 1]
        rises: list[int] = []
        while len(rises) < count:
            length, code = self._count(), self._count()
            rises += length * [(code >> 1) ^ -(code & 1)]
        self._columns.append(list(itertools.accumulate(rises)))
        return self._columns[-1]

    def _series(self) -> list[SetId]:
        self._item()
        self._count()  # the copies
        self._fixed()  # the peak
        return self._list(self._part)

    def _part(self) -> SetId:
        name = self._set_id()
        self._list(lambda: self._count() and self._count())  # the steps
        return name


def _whole_copies(paths: list[Path], read: Callable[[bytes], T], verdict: Verdict) -> list[T]:
    records = []
    for path in paths:
        try:
            records.append(read(path.read_bytes()))
        except ValueError:
            verdict.require(False, "promise 1", f"{path} is damaged")
    return records


class Listings:
    """What each manifest listed, from the copies that the probe took as it was written."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._parts: dict[SetId, list[Piece]] = {}

    def pieces(self, checkpoint: SetId) -> list[Piece]:
        """Old ones too, apart from the parts that it admits to be missing."""
        manifest = self._read(f"{checkpoint}.manifest", Manifest)
        parts = [part for part in manifest.parts if part not in manifest.missing]
        for part in parts - self._parts.keys():
            self._parts[part] = self._read(f"{part}.list", PartList).pieces
        return manifest.pieces + [piece for part in parts for piece in self._parts[part]]

    def _read(self, name: str, parse: Callable[[bytes], T]) -> T:
        for path in self._folder.glob(f"{name}/*"):
            with contextlib.suppress(ValueError):  # A kill has cut this copy short.
                return parse(path.read_bytes())
        raise ValueError(f"no whole {name} was ever written")


def files_of(stores: Iterable[Path]) -> dict[str, list[Path]]:
    """Every copy of every file, by name."""
    copies: dict[str, list[Path]] = defaultdict(list)
    for store in stores:
        for path in store.glob("checkpoints/*/*"):
            copies[path.name].append(path)
    return copies


def last_saved(events: list[Event]) -> SetId | None:
    return max((SetId.of(event["checkpoint"]) for event in events
                if event["event"] == "checkpoint_saved"), default=None)


def check_stores(stores: list[Path], saved: SetId, verdict: Verdict, copies: int = 2) -> None:
    """The checkpoint is whole in these stores, none of which has been harmed since its save."""
    files = files_of(stores)
    manifests = _whole_copies(files[f"{saved}.manifest"], Manifest, verdict)
    verdict.require(manifests, "promise 1", f"{saved} has no manifest")
    if not manifests:
        return
    manifest = manifests[0]
    needed = max(copies, min(manifest.machines, len(stores)) // 2 + 1)
    verdict.require(manifest.id == saved and len(manifests) >= needed, "promise 1",
                    f"{saved} has {len(manifests)} manifests, which are those of {manifest.id}")
    pieces = list(manifest.pieces)
    for part in manifest.parts:
        lists = _whole_copies(files[f"{part}.list"], PartList, verdict)
        verdict.require(len(lists) >= needed and all(each.id == part for each in lists),
                        "promise 1", f"{part} has {len(lists)} lists")
        pieces += lists[0].pieces if lists else []
    for piece in pieces:
        good = sum(piece.matches(path.read_bytes()) for path in files[piece.name])
        verdict.require(good >= copies, "promise 1", f"{piece.name} has {good} good copies")
        verdict.counts["copies read"] += good
