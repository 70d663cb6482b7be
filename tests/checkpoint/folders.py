"""Starts a client several times on the same stores. Each rank is a machine."""
import os
from collections.abc import Iterable
from pathlib import Path

import numpy as np
import numpy.typing as npt
import pytest

from tests.support.mpirun import BUILD, CACHE, PYTHON, Result, mpirun, run

# `solve_until` drops its run after `last` steps, unless that is -1. An exception gives up the save
# under way, so it first waits for the run's last one, and for the archive if it has one.
DROPS = """
    import contextlib, json
    class Dropped(Exception):
        pass
    def logged():
        lines = set()
        for folder, _, names in os.walk(sys.argv[1]):
            if "events.jsonl" in names:
                with contextlib.suppress(OSError), open(folder + "/events.jsonl") as file:
                    lines.update((folder, line) for line in file.read().split("\\n")[:-1])
        return lines
    def await_event(run, step, names, earlier=set()):
        "Returns the names once every machine has logged one of them."
        machines = len(set(comm.allgather(os.environ["SBX_MACHINE"])))
        while True:
            run.progress()
            events = [json.loads(line) for _, line in logged() - earlier] if comm.rank == 0 else []
            found = comm.bcast([one["event"] for one in events
                                if one["event"] in names and one["step"] == step])
            if len(found) >= machines:
                return found
    def solve_until(run, last, every=10, has_archive=False, before_steps=lambda n: None,
                    after_step=lambda n: None, **solver):
        first, saved, earlier = 0, None, logged() if last >= 0 else set()
        def drop(n):
            nonlocal saved
            if last < 0:
                return
            given_up = run.statistics().steps_given_up
            due = (given_up + n - 1) // every * every
            if due > given_up + first and (n == last or given_up + n == due + every):
                ends = "checkpoint_saved", "checkpoint_failed", "checkpoint_skipped"
                saved = due if ends[0] in await_event(run, due, ends, earlier) else saved
            if n != last:
                return
            if has_archive and saved is not None:
                await_event(run, saved, ("checkpoint_archived", "archive_failed"), earlier)
            raise Dropped
        def begin(n):
            nonlocal first
            before_steps(first := n)
            drop(n)
        with contextlib.suppress(Dropped):
            run.solve(**solver, before_steps=begin, after_step=lambda n: (after_step(n), drop(n)))
"""
# `u` counts the steps of `count`.
PRELUDE = """if True:
    import os, signal, sys, numpy as np, sbx
    from pathlib import Path
    from mpi4py import MPI
    comm, words = MPI.COMM_WORLD, sys.argv[2:]
    os.chdir(sys.argv[1])
    os.environ.update(SBX_MACHINE=f"m{comm.rank}", SBX_STORE=f"stores/{comm.rank}",
                      SBX_HOLDER_WAIT_S="0.1")
    u, v = np.zeros((2, 12 // comm.size, 4, 4))
    where = (12, 4, 4), ((len(u) * comm.rank, 0, 0), u.shape)
    def open_run(folder, steps=100, **options):
        run = sbx.Run(comm, steps=steps, checkpoint_folder=folder, progress=False, **options)
        run.no_inputs()
        return run
    def count(w):
        return dict(sources=lambda n: [1.0], advance=lambda s: np.add(w, s[0], out=w),
                    energy=lambda: float(np.sum(w * w)))
""" + DROPS
# Takes the folder, the last step, the step at which it is dropped (or -1), and options.
COUNTER = """
    options = dict(word.split("=") for word in words[3:])
    def output(n):
        if n % 5 == 0:
            frames.append(n, u)
    with sbx.exit_on_error():
        run = open_run(words[0], checkpoint_every_steps=10, **options)
        run.protect_field(os.environ.get("ITEM", "u"), u, *where)
        frames = sbx.Series(run, "frames", u.dtype, *where)
        solve_until(run, int(words[2]), has_archive="checkpoint_archive" in options,
                    **count(u), last_step=int(words[1]), after_step=output)
        del frames, run"""
FULL_DISK = r"""
    #define _GNU_SOURCE
    #include <dlfcn.h>
    #include <errno.h>
    #include <glob.h>
    #include <stdio.h>
    #include <string.h>
    #include <unistd.h>
    static const char *const patterns[] = {PATTERNS, 0};
    static int exists(const char *pattern) {
      glob_t found;
      const int result = glob(pattern, 0, 0, &found);
      globfree(&found);
      return result == 0;
    }
    ssize_t pwrite(int file, const void *bytes, size_t count, off_t offset) {
      char link[32], name[4096] = {0};
      sprintf(link, "/proc/self/fd/%d", file);
      int is_full = readlink(link, name, sizeof name - 1) > 0 && strstr(name, ".piece.") &&
                    strstr(name, "WITHIN");
      for (int i = 0; patterns[i]; ++i) is_full &= exists(patterns[i]);
      if (is_full) return errno = ENOSPC, -1;
      return ((typeof(&pwrite))dlsym(RTLD_NEXT, "pwrite"))(file, bytes, count, offset);
    }"""


def start(program: str, root: Path, *words: object, code: int = 0, machines: int = 2) -> Result:
    return mpirun([PYTHON, "-c", PRELUDE + program, root, *map(str, words)], [machines], code)


def exported(root: Path, folder: str, item: str = "u",
             stores: str = "stores") -> npt.NDArray[np.float64]:
    sbx("export", root / stores, "--folder", root / folder, "--item", item,
        "--out", root / "item.npy")
    values: npt.NDArray[np.float64] = np.load(root / "item.npy")
    return values


def files(folder: Path, pattern: str = "**/checkpoints/*/*") -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in folder.glob(pattern)}


def sbx(*arguments: object, code: int = 0) -> str:
    return run([BUILD / "bin/sbx", *map(str, arguments)], code).stdout


def fill_disks(root: Path, monkeypatch: pytest.MonkeyPatch, until_gone: Iterable[Path],
               within: str = "/") -> None:
    """No store with that in its path takes a piece until one of these patterns has no match."""
    patterns = ", ".join(f'"{one}"' for one in until_gone)
    preload(root, monkeypatch, FULL_DISK.replace("WITHIN", within).replace("PATTERNS", patterns))


def fail_reads(root: Path, monkeypatch: pytest.MonkeyPatch, until_gone: Path) -> None:
    """No piece can be read until that file is gone."""
    text = FULL_DISK.replace("WITHIN", "/").replace("PATTERNS", f'"{until_gone}"')
    for old, new in ("pwrite", "pread"), ("const void", "void"), ("ENOSPC", "EIO"), (".piece.",
                                                                                     ".piece"):
        text = text.replace(old, new)
    preload(root, monkeypatch, text)


def preload(root: Path, monkeypatch: pytest.MonkeyPatch, text: str) -> None:
    source, shim = root / "shim.c", root / "shim.so"
    source.write_text(text)
    run([CACHE["CMAKE_C_COMPILER"], "-shared", "-fPIC", source, "-o", shim, "-ldl"])
    monkeypatch.setenv("LD_PRELOAD", f"{os.environ.get('LD_PRELOAD', '')} {shim}".strip())
