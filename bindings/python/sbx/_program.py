"""The text of the program, whose digest a run keeps if its body sums into bytes.

See journal/python-program.md."""

import contextlib
import functools
import hashlib
import importlib.machinery
import json
import os
import struct
import sys
import sysconfig
import threading
import time
from pathlib import Path
from types import FrameType, ModuleType
from typing import Any, NamedTuple

from . import _meaning

Globals = dict[str, Any]


class Hashes(NamedTuple):
    file: bytes
    code: bytes


# A file may be edited while the job runs, so each is read as early as can be, and once.
hashes: dict[str, Hashes | None] = {}
# The program's own modules that came after sbx, as their imports found them, with any source text.
imported: dict[str, tuple[Hashes, bytes | None]] = {}
# The modules that have been looked at. Of those that came after the first run, the program's own
# have their file, its path under `sys.path`, the hash of its code, and `meaning_of` it. An
# installed package has the folder that it was found in, no path, and the hash of all its code.
seen: set[str] = set()
searched: set[str] = set()  # Those that have been searched for installed packages.
late: dict[str, tuple[str, ...]] = {}
first: dict[str, tuple[str, str]] = {}  # The others, with their file and `meaning_of` it.
STANDARD_LIBRARY = {os.path.dirname(os.__file__), sysconfig.get_path("stdlib"),
                    sysconfig.get_path("platstdlib")}
# These are to a script what the C library is to an executable.
RUNTIME = {"__main__", "sbx", "numpy", "mpi4py"}


def main_globals() -> Globals:
    """A profiler or a debugger is `__main__` too, and runs the script further in."""
    frame: FrameType | None = sys._current_frames().get(threading.main_thread().ident or 0)
    while frame and frame.f_globals.get("__name__") != "__main__":
        frame = frame.f_back
    return frame.f_globals if frame else vars(sys.modules["__main__"])


def has_file(module: Globals) -> bool:
    return isinstance(module.get("__file__"), str) and module["__file__"] != "<stdin>"


def code_in(data: bytes) -> bytes:
    """A shared library's loaded sections. Its notes and debugging data differ with each build."""
    if not data.startswith(b"\x7fELF\x02\x01"):
        return data
    note, no_bits, allocated = 7, 8, 2
    try:
        table, size, count = struct.unpack_from("<Q10xHH", data, 40)
        sections = [struct.unpack_from("<4xIQ8xQQ", data, table + i * size) for i in range(count)]
    except struct.error:
        return data
    return b"".join(data[start:start + length] for kind, flags, start, length in sections
                    if flags & allocated and kind not in (note, no_bits)) or data


def hashes_of(data: bytes) -> Hashes:
    return Hashes(*(hashlib.sha256(one).digest() for one in (data, code_in(data))))


def hash_of(module: Globals, of_code: bool = False) -> bytes | None:
    file = module["__file__"]
    if file not in hashes:
        read = getattr(module.get("__loader__"), "get_data", lambda path: Path(path).read_bytes())
        try:
            data = read(file)
            early = imported.get(os.path.abspath(file))
            hashes[file] = early[0] if early else hashes_of(data)
        except OSError:
            hashes[file] = None
    found = hashes[file]
    return None if found is None else found.code if of_code else found.file


def note_import(event: str, details: tuple[Any, ...]) -> None:
    """An audit hook. Python raises `exec` for a module's code, and `import` to load a library."""
    if event not in ("exec", "import"):
        return
    file = details[1] if event == "import" else getattr(details[0], "co_filename", None)
    if isinstance(file, str) and os.path.isabs(file) and not (is_installed(file)
                                                              or is_standard(file)):
        with contextlib.suppress(OSError):
            data = Path(file).read_bytes()
            imported[os.path.abspath(file)] = hashes_of(data), data if event == "exec" else None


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
    """Whether a module lies where an installer puts packages."""
    return not {"site-packages", "dist-packages"}.isdisjoint(Path(os.path.abspath(file)).parts)


def is_standard(file: str) -> bool:
    return any(map(Path(os.path.abspath(file)).is_relative_to, STANDARD_LIBRARY))


def files_of_package(name: str, old_root: str) -> list[Path]:
    """All code in the package that `import name` would find now. It is not imported."""
    loaded = getattr(sys.modules.get(name), "__spec__", None)
    spec = loaded or importlib.machinery.PathFinder.find_spec(name, [*sys.path, old_root])
    files = [Path(spec.origin)] if spec and spec.origin else []
    for folder in (spec and spec.submodule_search_locations) or []:
        files += sorted(Path(folder).rglob("*"))
    return [file for file in files
            if file.suffix in (".py", ".pyc", ".so") and file.parent.name != "__pycache__"]


@functools.cache
def hash_of_package(name: str, old_root: str) -> str:
    whole = hashlib.sha256()
    for file in files_of_package(name, old_root):
        whole.update(hash_of({"__file__": str(file)}, True) or b"")
    return whole.hexdigest()


def loaded_modules(names: set[str]) -> list[Globals]:
    return [vars(each) for each in map(sys.modules.get, sorted(names)) if type(each) is ModuleType]


def own_modules(names: set[str], caller: Globals | None = None) -> list[Globals]:
    """Those that are not another's installed package, and not the main script."""
    main = main_globals()
    files = [main["__file__"], os.path.realpath(main["__file__"])] if has_file(main) else ["-c"]
    roots = {root_of(file, main.get("__package__")) for file in files}

    def is_own(module: Globals) -> bool:
        if package_of(module) in ("__main__", "sbx") or not has_file(module):
            return False
        is_callers = caller is not None and package_of(module) == package_of(caller)
        file = module["__file__"]
        return (is_callers or root_of(file, module.get("__package__")) in roots
                or not (is_installed(file) or is_standard(file) or hash_of(module) is None))

    return list(filter(is_own, loaded_modules(names)))


def read(caller: Globals | None = None, of_code: bool = False) -> list[bytes | None]:
    """Of the main script, and its own modules so far."""
    main, names = main_globals(), set(sys.modules.copy())
    seen.update(names)
    modules = own_modules(names, caller)
    for module in filter(has_file, [main, *modules]):
        meaning_of(os.path.abspath(module["__file__"]))
    return [hash_of(main, of_code) if has_file(main) else command(),
            *(hash_of(module, of_code) for module in modules)]


def digest(caller: Globals, of_code: bool) -> int | None:
    """`caller` makes the process's first run. None if the program has no text, as in a notebook."""
    whole = hashlib.sha256()
    for part in read(caller, of_code):
        if part is None:
            return None
        whole.update(part)
    return int.from_bytes(whole.digest()[:8], "little")


def read_new() -> None:
    for module in own_modules(set(sys.modules.copy()) - seen):
        hash_of(module)
        meaning_of(os.path.abspath(module["__file__"]))


@functools.cache
def meaning_of(file: str) -> str:
    """See `_meaning`. A file that is no source text has the hash of its code."""
    with contextlib.suppress(OSError):
        text = imported[file][1] if file in imported else Path(file).read_bytes()
        if text is not None and (meaning := _meaning.hash_of_source(text)):
            return meaning
    return (hash_of({"__file__": file}, True) or b"").hex()


def machine() -> str:
    return os.environ.get("SBX_MACHINE") or os.uname().nodename


def is_newer(file: str | Path, time_s: float) -> bool:
    return os.path.exists(file) and os.stat(file).st_ctime > time_s


def list_first(caller: Globals) -> str:
    """Each part of that digest that has a file, with where and when that was read."""
    for module in filter(has_file, [main_globals(), *own_modules(seen, caller)]):
        file = os.path.abspath(module["__file__"])
        first[str(module.get("__name__"))] = file, meaning_of(file)
    return json.dumps(dict(machine=machine(), time_s=time.time(), modules=first))


def has_edit_of_first(listed: str) -> bool:
    """A start or a rank may import other modules than the last, or make one under a new name. So a
    module that only one has counts if its file has come or gone since."""
    then = json.loads(listed)
    old: dict[str, tuple[str, str]] = then["modules"]
    for name in old.keys() | first.keys():
        file, meaning = first.get(name) or old[name]
        if file.endswith(".so") and (name not in old or old[name][0] != file):
            continue
        if name in old and name in first:
            is_edit = meaning != old[name][1]
        elif name in first:
            is_edit = (is_newer(file, then["time_s"])
                       and all(meaning != it for _, it in old.values()))
        else:
            is_edit = meaning_of(file) != meaning and all(meaning != it for _, it in first.values())
        if is_edit and (name in first or os.path.exists(file) or not file.endswith(".so")):
            return True
    return False


def present(listed: str) -> dict[str, tuple[str, ...]]:
    """The late modules and installed packages. The listed ones are as an import would find them."""
    all_names = set(sys.modules.copy())
    for module in loaded_modules(all_names - searched):
        package = package_of(module)
        if has_file(module) and is_installed(module["__file__"]) and package not in RUNTIME:
            root = root_of(module["__file__"], module.get("__package__"))
            if f"{package}.*" not in late:
                late[f"{package}.*"] = root, "", hash_of_package(package, root)
    searched.update(all_names)
    names = all_names - seen
    for module in own_modules(names):
        if code := hash_of(module, True):
            file = os.path.abspath(module["__file__"])
            path = os.path.relpath(file, root_of(file, module.get("__package__")))
            late[str(module.get("__name__"))] = file, path, code.hex(), meaning_of(file)
    seen.update(names)
    modules: dict[str, tuple[str, ...]] = json.loads(listed or "{}")
    for name, (old_file, path, *_) in modules.items():
        if not path:
            modules[name] = old_file, "", hash_of_package(name.removesuffix(".*"), old_file)
            continue
        files = [*(os.path.abspath(os.path.join(root, path)) for root in sys.path), old_file]
        file = next(filter(os.path.isfile, files), "")
        if file and (code := hash_of({"__file__": file}, True)):
            modules[name] = file, path, code.hex(), meaning_of(file)
    return modules | late


def with_late(listed: str) -> str:
    return json.dumps(present(listed))


def edited(listed: str, place: int) -> dict[str, tuple[str, ...]]:
    """By the hash at that place of an entry, or else its last."""
    now = present(listed)
    return {name: now[name] for name, old in json.loads(listed or "{}").items()
            if now[name][min(place, len(old) - 1)] != old[min(place, len(old) - 1)]}


def has_edit(listed: str) -> bool:
    return bool(edited(listed, 2))


def has_edit_in_job(of_first: str, listed: str) -> bool:
    then, edits = json.loads(of_first or "{}"), edited(listed, 3)
    if then.get("machine", machine()) == machine():
        return bool(edits)
    return any(is_newer(one, then["time_s"]) for name, (file, path, *_) in edits.items()
               for one in ([Path(file)] if path
                           else files_of_package(name.removesuffix(".*"), file)))
