"""Finds the names through which a solver's functions reach an input, to see one that is bound anew
while the program keeps the old array. See journal/python-inputs.md."""

import collections
import dis
import functools
import itertools
import sys
from collections.abc import Callable, Iterable, Iterator
from types import CellType, CodeType, FunctionType, MemberDescriptorType, MethodType, ModuleType
from typing import Any, TypeGuard

import numpy as np

# Each link leads from an object to one that it refers to.
Link = Callable[[Any], object]
Path = tuple[Link, ...]

MOST_OBJECTS, MOST_ITEMS = 5000, 100
LOADS_OF_GLOBALS = {"LOAD_GLOBAL", "LOAD_NAME", "LOAD_FROM_DICT_OR_GLOBALS"}
LIBRARIES = {"builtins", "h5py", "matplotlib", "mpi4py", "numpy", "sbx", "scipy"}


def words_in(code: CodeType) -> set[str]:
    inner = (words_in(each) for each in code.co_consts if isinstance(each, CodeType))
    return set(code.co_names).union(*inner)


def globals_in(code: CodeType) -> set[str]:
    """`co_names` has those of attributes too."""
    inner = (globals_in(each) for each in code.co_consts if isinstance(each, CodeType))
    return {each.argval for each in dis.get_instructions(code)
            if each.opname in LOADS_OF_GLOBALS}.union(*inner)


def is_a_librarys(value: Any) -> bool:
    """Python's own classes, such as `SimpleNamespace`, may hold the program's arrays."""
    if type(value) not in (ModuleType, FunctionType):
        kind = value if type(value) is type else type(value)
        return str(kind.__module__).partition(".")[0] in LIBRARIES
    module = vars(value).get("__name__") if type(value) is ModuleType else value.__module__
    package = str(module).partition(".")[0]
    return package in LIBRARIES or package in sys.stdlib_module_names


def items_of(container: Any) -> Iterator[Link]:
    """It runs no method of a subclass."""
    base: Any = next(base for base in (list, tuple, dict) if isinstance(container, base))
    keys = base.keys(container) if base is dict else range(base.__len__(container))

    def get(key: object, items: object) -> object:
        return base.get(items, key) if base is dict else base.__getitem__(items, key)

    for key in list(itertools.islice(keys, MOST_ITEMS)):
        yield functools.partial(get, key)


def attributes_of(holder: Any) -> Any:
    """Its `__dict__`, past any `__getattr__` or proxy."""
    base: Any = type if issubclass(type(holder), type) else object
    try:
        return base.__getattribute__(holder, "__dict__")
    except AttributeError:
        return {}


def is_array(value: object) -> TypeGuard[Any]:
    """`isinstance` would ask a proxy for its class."""
    return issubclass(type(value), np.ndarray)


def attribute(name: str) -> Link:
    """It runs none of the program's code, as a property would."""
    def link(name: str, owner: Any) -> object:
        for holder in owner, *type(owner).__mro__:
            if name in attributes_of(holder):
                found = attributes_of(holder)[name]
                return found.__get__(owner) if type(found) is MemberDescriptorType else found
        raise AttributeError(name)
    return functools.partial(link, name)


def links_of(value: Any, words: set[str]) -> Iterator[Link]:
    """`words` are the names that the code has mentioned so far. A function adds its own."""
    kind = type(value)
    if kind is MethodType:
        yield from (lambda method: method.__func__, lambda method: method.__self__)
    elif kind is functools.partial:
        yield from (lambda call: call.func, lambda call: call.args, lambda call: call.keywords)
    elif kind is CellType:
        yield lambda cell: cell.cell_contents
    elif kind in (classmethod, staticmethod):
        yield lambda method: method.__func__
    elif kind is property:
        yield lambda getter: getter.fget
    elif issubclass(kind, (list, tuple, dict)):
        yield from items_of(value)
    elif is_a_librarys(value):
        return
    elif kind is FunctionType:
        words |= words_in(value.__code__)
        yield from (lambda call: call.__closure__, lambda call: call.__defaults__)
        yield from (functools.partial(lambda name, call: call.__globals__[name], name)
                    for name in globals_in(value.__code__))
    else:
        holders = value, *kind.__mro__
        yield from map(attribute, {name for holder in holders
                                   for name in words.intersection(attributes_of(holder))})


def follow(value: object, path: Path) -> object:
    try:
        return functools.reduce(lambda here, link: link(here), path, value)
    except (AttributeError, LookupError, TypeError, ValueError):
        return None


def paths_to_arrays(functions: object, words: set[str]) -> list[tuple[Path, object]]:
    found: list[tuple[Path, object]] = []
    seen = {id(functions): functions}
    queue: collections.deque[tuple[Path, object]] = collections.deque([((), functions)])
    while queue and len(seen) < MOST_OBJECTS:
        path, value = queue.popleft()
        for link in links_of(value, words):
            further = follow(value, (link,))
            if is_array(further):
                found.append(((*path, link), further))
            elif id(further) not in seen:
                seen[id(further)] = further
                queue.append(((*path, link), further))
    return found


def reach(root: object, words: set[str]) -> list[tuple[Path, object]]:
    """Searches again for as long as it meets new words."""
    known = -1
    while known < len(words):
        known = len(words)
        reached = paths_to_arrays(root, words)
    return reached


def word_of(path: Path) -> str:
    """The name or key that it ends with, if it has one."""
    return str(getattr(path[-1], "args", [""])[0])


def with_bases(array: object) -> Iterator[object]:
    while isinstance(array, np.ndarray):
        yield array
        array = array.base


def watch(functions: tuple[object, ...], arrays: Iterable[object]) -> list[Callable[[], bool]]:
    """For each array, a test of whether the functions still reach it as they do now. The tests hold
    no array, so the caller must."""
    reached = reach(functions, set())

    def test_of(array: object) -> Callable[[], bool]:
        own = set(map(id, with_bases(array)))
        paths = [(path, id(end)) for path, end in reached if id(end) in own]
        return lambda: all(id(follow(functions, path)) == end for path, end in paths)

    return list(map(test_of, arrays))
