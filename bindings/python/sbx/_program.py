"""The text of the program, whose digest a run keeps if its body sums into bytes.

See journal/python-program.md."""

import hashlib
import os
import sys
import sysconfig
import threading
from pathlib import Path
from types import FrameType, ModuleType
from typing import Any

Globals = dict[str, Any]

# A file may be edited while the job runs, so each is read as early as can be, and once.
hashes: dict[str, bytes | None] = {}
STANDARD_LIBRARY = {os.path.dirname(os.__file__), sysconfig.get_path("stdlib"),
                    sysconfig.get_path("platstdlib")}


def main_globals() -> Globals:
    """A profiler or a debugger is `__main__` too, and runs the script further in."""
    frame: FrameType | None = sys._current_frames().get(threading.main_thread().ident or 0)
    while frame and frame.f_globals.get("__name__") != "__main__":
        frame = frame.f_back
    return frame.f_globals if frame else vars(sys.modules["__main__"])


def has_file(module: Globals) -> bool:
    return isinstance(module.get("__file__"), str) and module["__file__"] != "<stdin>"


def hash_of(module: Globals) -> bytes | None:
    file = module["__file__"]
    if file not in hashes:
        read = getattr(module.get("__loader__"), "get_data", lambda path: Path(path).read_bytes())
        try:
            hashes[file] = hashlib.sha256(read(file)).digest()
        except OSError:
            hashes[file] = None
    return hashes[file]


def command() -> bytes | None:
    """The text of `python -c`."""
    for option, text in zip(sys.orig_argv, sys.orig_argv[1:]):
        if option.startswith("-") and option.endswith("c") and sys.argv[:1] == ["-c"]:
            return os.fsencode(text)
    return None


def root_of(file: str, package: str | None) -> str:
    """The entry of `sys.path` under which a module was found."""
    depth = package.count(".") + 1 if package else 0
    return os.path.abspath(os.path.join(file, *[os.pardir] * (depth + 1)))


def package_of(module: Globals) -> str:
    return str(module.get("__name__")).partition(".")[0]


def is_installed(file: str) -> bool:
    """Whether a module is Python's own, or lies where an installer puts packages."""
    path = Path(os.path.abspath(file))
    return (not {"site-packages", "dist-packages"}.isdisjoint(path.parts)
            or any(map(path.is_relative_to, STANDARD_LIBRARY)))


def read(caller: Globals | None = None) -> list[bytes | None]:
    """Of the main script, and each imported module that is not another's installed package."""
    main = main_globals()
    files = [main["__file__"], os.path.realpath(main["__file__"])] if has_file(main) else ["-c"]
    roots = {root_of(file, main.get("__package__")) for file in files}

    def is_own(module: Globals) -> bool:
        if package_of(module) in ("__main__", "sbx") or not has_file(module):
            return False
        is_callers = caller is not None and package_of(module) == package_of(caller)
        return (is_callers or root_of(module["__file__"], module.get("__package__")) in roots
                or (not is_installed(module["__file__"]) and hash_of(module) is not None))

    modules = [vars(module) for _, module in sorted(sys.modules.copy().items())
               if type(module) is ModuleType]
    return [hash_of(main) if has_file(main) else command(), *map(hash_of, filter(is_own, modules))]


def digest(caller: Globals) -> int | None:
    """`caller` makes the process's first run. None if the program has no text, as in a notebook."""
    whole = hashlib.sha256()
    for part in read(caller):
        if part is None:
            return None
        whole.update(part)
    return int.from_bytes(whole.digest()[:8], "little")
