"""The text of the program, whose digest a run keeps if its body sums into bytes."""

import hashlib
import sys
import threading
from pathlib import Path
from types import FrameType
from typing import Any

# A file may be edited while the job runs, so each is read as early as can be, and once.
texts: dict[str, bytes | None] = {}


def main_globals() -> dict[str, Any]:
    """A profiler or a debugger is `__main__` too, and runs the script further in."""
    frame: FrameType | None = sys._current_frames().get(threading.main_thread().ident or 0)
    while frame and frame.f_globals.get("__name__") != "__main__":
        frame = frame.f_back
    return frame.f_globals if frame else vars(sys.modules["__main__"])


def text_of(module: dict[str, Any]) -> bytes | None:
    file = module["__file__"]
    if file not in texts:
        read = getattr(module.get("__loader__"), "get_data", lambda path: Path(path).read_bytes())
        try:
            texts[file] = read(file)
        except OSError:
            texts[file] = None
    return texts[file]


def command() -> bytes | None:
    """Of `python -c`."""
    options = [i for i, word in enumerate(sys.orig_argv) if word[:1] == "-" and word[-1] == "c"]
    is_given = sys.argv[:1] == ["-c"] and options and options[0] + 1 < len(sys.orig_argv)
    return sys.orig_argv[options[0] + 1].encode(errors="surrogateescape") if is_given else None


def root_of(module: dict[str, Any]) -> Path:
    """The entry of `sys.path` under which the module was found."""
    package: str | None = module.get("__package__")
    parents = list(Path(module["__file__"]).resolve().parents)
    return parents[min(package.count(".") + 1 if package else 0, len(parents) - 1)]


def read() -> list[bytes | None]:
    """The main script, and the modules that have been imported from its folder."""
    main = main_globals()
    if not main.get("__file__") or main["__file__"] == "<stdin>":
        return [command()]
    root = root_of(main)
    modules = [vars(module) for name, module in sorted(dict(sys.modules).items())
               if type(module) is type(sys) and name.partition(".")[0] not in ("__main__", "sbx")]
    return [text_of(main), *(text_of(module) for module in modules if module is not main
                             and str(module.get("__file__")).endswith(".py")
                             and root_of(module) == root)]


def digest() -> int | None:
    """None if the program has no text, as in a notebook."""
    parts = [hashlib.sha256(text).digest() if text is not None else None for text in read()]
    if None in parts:
        return None
    return int.from_bytes(hashlib.sha256(b"".join(filter(None, parts))).digest()[:8], "little")
