"""Sees a loop that binds a protected array's name to a new array, while something else keeps the
old one. See journal/bugs/python-image-bound-anew.md."""

import dis
import inspect
import itertools
import sys
import weakref
import zlib
from collections.abc import Iterator
from dataclasses import dataclass
from types import CodeType, FrameType, SimpleNamespace
from typing import Any

import numpy as np

from . import _names

# Those of all the process's runs, by their ids.
PROTECTED: "weakref.WeakValueDictionary[int, Any]" = weakref.WeakValueDictionary()


def variables_of(scope: Any) -> dict[str, object]:
    """Of a running frame, or of a function."""
    if not isinstance(scope, FrameType):
        function = getattr(scope, "__func__", scope)
        if not inspect.isfunction(function):
            return {"": scope}
        cells = zip(function.__code__.co_freevars, function.__closure__ or ())
        own = {name: _names.follow(cell, (lambda it: it.cell_contents,)) for name, cell in cells}
        return globals_in(function.__code__, function.__globals__) | own | {"": scope}
    found = globals_in(scope.f_code, scope.f_globals)
    if not scope.f_code.co_flags & inspect.CO_OPTIMIZED:
        return found
    snapshot = scope.f_locals
    found.update(snapshot)
    # Before Python 3.13 the frame keeps this copy, which would outlive a `del` of an array or a
    # run. A fourth reference is the program's own `locals()`.
    if type(snapshot) is dict and sys.getrefcount(snapshot) <= 3:
        code = scope.f_code
        for name in code.co_varnames + code.co_cellvars + code.co_freevars:
            snapshot.pop(name, None)
    return found


def globals_in(code: CodeType, module: dict[str, Any]) -> dict[str, object]:
    return {name: module[name] for name in code.co_names if name in module}


def assignments_in(code: CodeType) -> dict[str, list[bool]]:
    """For each binding of a variable or attribute, whether its line makes it from itself."""
    read: set[object] = set()
    given = code.co_varnames[:code.co_argcount + code.co_kwonlyargcount] + code.co_freevars
    bound = {name: [False] for name in given}
    lines = dict(dis.findlinestarts(code))
    line = None
    for word in dis.get_instructions(code):
        line = lines.get(word.offset, line)
        if word.opcode not in (*dis.hasname, *dis.haslocal, *dis.hasfree):
            continue
        for name in word.argval if isinstance(word.argval, tuple) else [word.argval]:
            if word.opname.startswith("STORE"):
                is_outer = word.opname in ("STORE_GLOBAL", "STORE_ATTR")
                bound.setdefault(name, [False] * is_outer).append((line, name) in read)
            else:
                read.add((line, name))
    return bound


@dataclass
class Item:
    name: str
    array: "weakref.ref[Any]"
    is_sum: bool
    first_checksum: int


def root_of(array: Any) -> Any:
    return list(_names.with_bases(array))[-1]


class Way:
    """A path that led to an item, or to another array over its memory, as with `y` and `y[0]`."""

    def __init__(self, path: _names.Path, end: Any, item: Item) -> None:
        self.path, self.item = path, item
        self.layout = None if end is item.array() else dict(
            shape=end.shape, dtype=end.dtype, strides=end.strides,
            offset=end.ctypes.data - root_of(end).ctypes.data)

    def first_end(self) -> Any:
        """That array may be gone, while the item keeps its memory."""
        array = self.item.array()
        if self.layout is None:
            return array
        return np.ndarray(buffer=root_of(array).ravel("K"), **self.layout)

    def holds(self, variables: object) -> bool:
        return overlaps(_names.follow(variables, self.path), self.item.array())

    def replacement(self, variables: object) -> Any:
        """The other array that it leads to now, or None."""
        end = _names.follow(variables, self.path)
        return end if not self.holds(variables) and replaces(end, self.first_end()) else None


def overlaps(other: object, array: Any) -> bool:
    if other is array or not _names.is_array(other):
        return other is array
    root = root_of(array)
    return bool(root_of(other) is root and root.flags.forc and np.shares_memory(other, array))


@dataclass
class Names:
    """The ways in which one scope reached an item as it began."""
    item: Item
    ways: list[Way]
    updated: list[Way]  # All of a sum's. Of a field's, those as in `u = u + v`.
    summed: list[Way]  # Those of a sum that its loop binds anew only from themselves.
    has_moved: bool = False  # One of the updated has, in some body.
    # Of the array and of what a summed name led to, as that first moved.
    checksums_when_parted: tuple[int, int] | None = None
    has_gone_on: bool = False  # The second has changed since.
    checksum_when_left: int | None = None

    def have_left(self, variables: object) -> bool:
        """Whether none has led to the array in two looks in a row, between which it stood still."""
        self.has_moved = self.has_moved or any(
            way.replacement(variables) is not None for way in self.updated)
        before, self.checksum_when_left = self.checksum_when_left, None
        if (any(way.holds(variables) for way in self.ways)
                or all(way.replacement(variables) is None for way in self.ways)):
            return False
        self.checksum_when_left = checksum_of(self.item.array())
        return self.checksum_when_left == before

    def follow_sum(self, variables: object) -> None:
        for way in [] if self.has_gone_on else self.summed[:1]:
            if (new := way.replacement(variables)) is not None:
                now = checksum_of(self.item.array()), checksum_of(new)
                self.checksums_when_parted = self.checksums_when_parted or now
                self.has_gone_on = now[1] != self.checksums_when_parted[1]

    def is_abandoned(self) -> bool:
        """An array that has changed since it lost a name is updated through another."""
        stale = [self.item.first_checksum]
        if self.checksums_when_parted and self.has_gone_on:
            stale.append(self.checksums_when_parted[0])
        return self.has_moved and checksum_of(self.item.array()) in stale


def checksum_of(array: Any) -> int:
    return zlib.crc32(np.ascontiguousarray(array).data)


def replaces(new: object, old: Any) -> bool:
    """A program may swap protected arrays, or copy the new one into the old."""
    return (new is not old and _names.is_array(new) and new.shape == old.shape
            and not any(np.may_share_memory(new, each) for each in list(PROTECTED.values()))
            and not np.all((new.astype(old.dtype) == old) | (old != old)))


class Watch:
    """Of one run. It holds no array and no frame."""

    def __init__(self) -> None:
        self.items: list[Item] = []
        self.scopes: dict[object, list[Names]] = {}

    def add(self, name: str, array: Any, is_sum: bool) -> None:
        PROTECTED[id(array)] = array
        self.items.append(Item(name, weakref.ref(array), is_sum, checksum_of(array)))

    def find_names(self, variables: SimpleNamespace, code: CodeType | None,
                   lasts: bool) -> Iterator[Names]:
        words = _names.words_in(code) if code else set()
        bound = assignments_in(code) if code else {}
        reached = _names.reach(variables, {*words, *vars(variables), "__call__"})

        def kind_of(path: _names.Path, end: Any, item: Item) -> str:
            """A name for a part may well be reused. So only a field's interior counts, and only as
            in `u = u + v`."""
            array: Any = item.array()
            if end is array or not overlaps(end, array):
                return "itself" * (end is array)
            if end.nbytes >= array.nbytes:
                return "whole"
            is_interior = not item.is_sum and end.ndim == array.ndim and 4 * end.size > array.size
            lines = bound.get(_names.word_of(path), [])
            return "part" * (is_interior and any(lines) and lines.count(False) < 2)

        # The loop may keep its names of one kind, and move those of another.
        for item, kind in itertools.product(self.items, ("itself", "whole", "part")):
            ways = [Way(path, end, item) for path, end in reached
                    if kind_of(path, end, item) == kind]
            bindings = [(way, bound.get(_names.word_of(way.path), [])) for way in ways]
            updated = [way for way, lines in bindings if item.is_sum or any(lines)]
            summed = [way for way, lines in bindings
                      if item.is_sum and lasts and any(lines) and lines.count(False) < 2]
            if ways:
                yield Names(item, ways, updated, summed)

    def look(self, scope: Any) -> str:
        """Names an item that this scope has left since the first look at it, or nothing."""
        code = scope.f_code if isinstance(scope, FrameType) else getattr(scope, "__code__", None)
        if not self.scopes.get(code, self.items):
            return ""
        variables = SimpleNamespace(**variables_of(scope))
        if code not in self.scopes:
            # A later frame may be a helper's, which gets its parameters anew in each call.
            lasts = not self.scopes or not isinstance(scope, FrameType)
            self.scopes[code] = list(self.find_names(variables, code, lasts))
        for one in self.scopes[code]:
            one.follow_sum(variables)
        return next((one.item.name for one in self.scopes[code] if one.have_left(variables)), "")

    def look_back(self) -> str:
        """After the loop, names an item that has lost a name and stood still, or nothing."""
        return next((one.item.name for names in self.scopes.values() for one in names
                     if one.is_abandoned()), "")
