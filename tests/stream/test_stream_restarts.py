"""Whatever breaks a run, its stream is the file of an unbroken one."""
import fcntl
import json
import os
import shutil
from pathlib import Path
from typing import Any

import numpy as np
import pytest

from tests.checkpoint.folders import sbx, start
from tests.support.mpirun import BUILD, PYTHON, ROOT, mpirun, needs_open_mpi, run

pytestmark = needs_open_mpi
WIDE = 500_000  # Seven such frames fill some blocks of the checksum.
FAILING_SYNC = """#include <errno.h>
    #include <stdio.h>
    #include <string.h>
    #include <sys/syscall.h>
    #include <unistd.h>
    int fsync(int file) {
      char link[64], path[4096] = "";
      snprintf(link, sizeof link, "/proc/self/fd/%d", file);
      if (readlink(link, path, 4095) > 0 && strstr(path, "film/")
          && !(strstr(path, ".sbx-stream") && !strstr(path, "(deleted)")))
        return errno = ENOSPC, -1;
      return syscall(SYS_fsync, file);
    }
    int fdatasync(int file) { return fsync(file); }"""
# A disk's own damage leaves the time of a file's last change as it was.
NO_TIME_OF_CHANGE = """#include <fcntl.h>
    #include <sys/stat.h>
    int fstat(int file, struct stat* status) {
      const int result = fstatat(file, "", status, AT_EMPTY_PATH);
      status->st_ctim = (struct timespec){0, 0};
      return result;
    }"""
# Each rank is a machine, and they divide the last axis. Every tenth step is saved. In step
# `kills_at`, rank 0's machine dies with its disk.
PROGRAM = """if True:
    import json, os, shutil, signal, sys, numpy as np, sbx
    from pathlib import Path
    from mpi4py import MPI
    comm, job = MPI.COMM_WORLD, json.loads(sys.argv[2])
    os.chdir(sys.argv[1])
    folder = Path(os.environ["SBX_STORE"] + "-out" if "SBX_STORE" in os.environ else "out")
    if "SBX_STORE" not in os.environ and not job.get("bare"):
        os.environ.update(SBX_MACHINE=f"m{comm.rank}", SBX_STORE=f"stores/{comm.rank}",
                          SBX_HOLDER_WAIT_S="0.1")
    u = np.split(np.arange(36.0).reshape(2, 3, 6), comm.size, 2)[comm.rank].copy()
    where = (2, 3, 6), ((0, 0, u.shape[2] * comm.rank), u.shape)
    def write(n):
        if n % 4 == 3:
            return
        if job.get("wide") and n < 10:
            movie.append(n, bytes([n]) * job["wide"])
        if n == job.get("edits_at") and comm.rank == 0:
            with open(folder / "film/movie", "r+b") as file:
                file.seek(2000)
                file.write(b"edit")
        movie.append(n, "step" * n if comm.rank == n % comm.size else None)
        movie.append_field(n, u, *where)
        movie.append_parts(n, np.split(n * np.arange(6), comm.size)[comm.rank])
        if n == job.get("stops_at"):
            os.kill(os.getpid(), signal.SIGUSR1)
        if n == job.get("fails_at"):
            raise sbx.Error("as asked", 70)
        if n == job.get("kills_at", 0) - 4:
            run.save_next()
        if n == job.get("kills_at") and comm.rank == 0 and not Path("killed").exists():
            Path("killed").touch()
            shutil.rmtree(folder)
            os.rename(os.environ["SBX_STORE"] + "/checkpoints", "lost")
            os.kill(os.getpid(), signal.SIGKILL)
    solver = dict(sources=lambda n: [1.0], advance=lambda s: np.add(u, s[0], out=u),
                  energy=lambda: float(np.sum(u * u)))
    options = {} if job.get("bare") else dict(checkpoint_folder=folder, checkpoint_every_steps=10,
                                              checkpoint_archive=job.get("archive", ""),
                                              checkpoint_fingerprint="count")
    with sbx.exit_on_error(), sbx.Run(comm, steps=job["steps"], progress=False, compress="lossless",
                                      **options) as run:
        run.protect_field("u", u, *where)
        movie = sbx.Stream(run, "film/movie")
        movie.append(movie.HEADER, "h" * job["steps"])
        movie.append_field(movie.HEADER, u, *where)
        if job["loop"] == "solve":
            run.solve(**solver, after_step=write)
        else:
            run.no_test_steps()
            run.solve(lambda n: np.add(u, 1, out=u), after_step=write)
        movie.append(movie.TRAILER, "end")"""
# Takes the folder, `compress`, and the noise that it can bear.
TWO_PASSES = """
    rows = where[1]
    columns = (0, 2 * comm.rank, 0), (12, 2, 4)
    u[...] = np.random.default_rng(comm.rank).random(u.shape)
    lines = np.zeros(columns[1])
    def advance(_):
        out.exchange(u, lines)
        back.exchange(np.roll(lines, 1, 0), u)
    with sbx.exit_on_error(), open_run(words[0], steps=30, compress=words[1],
                                       checkpoint_every_steps=10) as run:
        out = run.plan_transpose(u.dtype, rows, columns)
        back = run.plan_reverse(out)
        run.protect_field("u", u, *where)
        movie = sbx.Stream(run, "movie")
        movie.append(movie.HEADER, "head")
        run.solve(advance=advance, energy=lambda: float(np.sum(u * u)),
                  after_step=lambda n: movie.append_field(n, u, *where),
                  bearable=lambda: float(words[2]))
        movie.append(movie.TRAILER, "end")"""


def unbroken(steps: int, wide: int = 0) -> bytes:
    u = np.arange(36.0)
    frames = (bytes([n]) * wide * (n < 10)
              + b"step" * n + (u + n).tobytes() + (n * np.arange(6)).tobytes()
              for n in range(1, steps + 1) if n % 4 != 3)
    return b"h" * steps + u.tobytes() + b"".join(frames) + b"end"


def command(root: Path, **job: Any) -> list[str | Path]:
    return [PYTHON, "-c", PROGRAM, root, json.dumps({"loop": "solve", "steps": 60} | job)]


def go(root: Path, code: int = 0, machines: int = 2, **job: Any) -> bytes:
    mpirun(command(root, **job), [machines], code)
    return next(root.glob("**/film/movie")).read_bytes()


@pytest.mark.parametrize("loop", ["solve", "untested"])
def test_a_stop_a_failure_other_ranks_and_a_repeat(tmp_path: Path, loop: str) -> None:
    assert unbroken(60).startswith(go(tmp_path, 75, loop=loop, stops_at=12))
    go(tmp_path, 70, 3, loop=loop, fails_at=54)
    for _ in range(2):
        assert go(tmp_path, machines=3, loop=loop) == unbroken(60)


def test_a_damaged_file_and_a_longer_header(tmp_path: Path) -> None:
    damaged = bytearray(go(tmp_path))
    damaged[1000] ^= 1
    (tmp_path / "out/film/movie").write_bytes(damaged)
    assert go(tmp_path) == unbroken(60)
    assert go(tmp_path, steps=70) == unbroken(70)
    assert "stream film/movie" in sbx("ls", tmp_path / "stores")
    sbx("verify", tmp_path / "stores")


def test_an_earlier_start_cannot_write_into_the_file(tmp_path: Path) -> None:
    go(tmp_path, 75, stops_at=12)
    with open(tmp_path / "out/film/movie", "r+b") as of_paused_start:
        go(tmp_path)
        of_paused_start.write(b"late")
    assert (tmp_path / "out/film/movie").read_bytes() == unbroken(60)


def has_leases(folder: Path) -> bool:
    with open(folder / "probe", "w") as file:
        try:
            return fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK) == 0
        except OSError:
            return False


def test_a_restart_goes_on_in_the_same_file(tmp_path: Path) -> None:
    if not has_leases(tmp_path):
        pytest.skip("this disk cannot tell whether a file is open")
    go(tmp_path, 75, wide=WIDE, stops_at=12)
    # A descriptor that cannot read or write keeps the inode's number from being used again.
    first = os.open(tmp_path / "out/film/movie", os.O_PATH)
    go(tmp_path, 70, 3, wide=WIDE, fails_at=54)
    for _ in range(2):
        assert go(tmp_path, machines=3, wide=WIDE) == unbroken(60, WIDE)
        assert os.path.samestat(os.fstat(first), os.stat(tmp_path / "out/film/movie"))
    os.close(first)


@pytest.mark.parametrize("is_running", [False, True])
def test_a_restart_mends_an_edit_far_from_the_end(tmp_path: Path, is_running: bool) -> None:
    go(tmp_path, 75, wide=WIDE, stops_at=32, edits_at=21 * is_running)
    if not is_running:
        with open(tmp_path / "out/film/movie", "r+b") as file:
            file.seek(2000)
            file.write(b"edit")
    assert go(tmp_path, wide=WIDE) == unbroken(60, WIDE)


@pytest.mark.parametrize("stops, place", [([12], 2000), ([12, 32], 2_500_000), ([0], 1_500_000)])
def test_rot_is_mended_before_the_file_is_whole(tmp_path: Path, stops: list[int],
                                                place: int) -> None:
    """The rot comes after the first start, which finishes the run if it has no stop."""
    if not has_leases(tmp_path):
        pytest.skip("this disk cannot tell whether a file is open")
    (tmp_path / "rot.c").write_text(NO_TIME_OF_CHANGE)
    run(["cc", "-D_GNU_SOURCE", "-shared", "-fPIC", tmp_path / "rot.c", "-o", tmp_path / "rot.so"])
    movie = tmp_path / "out/film/movie"
    for number, stop in enumerate([*stops, 0]):
        mpirun(["env", f"LD_PRELOAD={tmp_path}/rot.so",
                *command(tmp_path, wide=WIDE, stops_at=stop)], [2 + number % 2], 75 if stop else 0)
        if number == 0:
            first = os.open(movie, os.O_PATH)
            with open(movie, "r+b") as file:
                file.seek(place)
                file.write(bytes(512))
    assert os.path.samestat(os.fstat(first), os.stat(movie))
    os.close(first)
    assert movie.read_bytes() == unbroken(60, WIDE)


def test_a_restart_trusts_no_byte_whose_sync_has_failed(tmp_path: Path) -> None:
    """Linux reports that only once, and goes on showing the bytes from memory."""
    (tmp_path / "full.c").write_text(FAILING_SYNC)
    run(["cc", "-shared", "-fPIC", tmp_path / "full.c", "-o", tmp_path / "full.so"])
    mpirun(["env", f"LD_PRELOAD={tmp_path}/full.so", *command(tmp_path)], [2], 70)
    first = os.open(tmp_path / "out/film/movie", os.O_PATH)
    assert go(tmp_path) == unbroken(60)
    assert not os.path.samestat(os.fstat(first), os.stat(tmp_path / "out/film/movie"))
    os.close(first)


def test_the_archive_alone_gives_the_file(tmp_path: Path) -> None:
    go(tmp_path, 75, stops_at=12, archive="archive")
    for place in "out", "stores":
        shutil.rmtree(tmp_path / place)
    assert go(tmp_path, machines=3, archive="archive", fails_at=1) == unbroken(60)


def test_each_byte_is_stored_once(tmp_path: Path) -> None:
    size = len(go(tmp_path, steps=300))
    stored = sum(path.stat().st_size for path in tmp_path.glob("stores/0/checkpoints/*/*.piece"))
    assert 0.9 * size < stored < 1.1 * size


def test_a_run_with_no_store_writes_the_same(tmp_path: Path) -> None:
    assert go(tmp_path, bare=True) == unbroken(60)


def test_the_writing_machine_loses_its_disk(tmp_path: Path) -> None:
    said = run([BUILD / "bin/sbx", "run", "--machines", "3", "--ranks", "3", "--store",
                tmp_path / "nodes", "--", *command(tmp_path, kills_at=38)]).stderr
    assert "resuming from the checkpoint of step 34" in said
    assert [path.read_bytes() for path in tmp_path.glob("**/film/movie")] == [unbroken(60)]


def test_a_second_pass_replaces_the_frames_of_the_first(tmp_path: Path) -> None:
    def file(folder: str, compress: str, bearable: str, starts_over: bool) -> bytes:
        said = start(TWO_PASSES, tmp_path, folder, compress, bearable).stderr
        assert ("starts over" in said) == starts_over
        return (tmp_path / folder / "movie").read_bytes()
    exact = file("exact", "lossless", "inf", False)
    assert file("audited", "always", "0", True) == exact
    assert file("asked", "always", "inf", False) != exact
    assert file("asked", "lossless", "inf", True) == exact
    (tmp_path / "asked/movie").unlink()
    assert file("asked", "lossless", "inf", False) == exact


def test_the_example_writes_an_array_that_numpy_reads(tmp_path: Path) -> None:
    run([BUILD / "bin/sbx", "run", "--machines", "2", "--ranks", "2", "--store", tmp_path / "nodes",
         "--", PYTHON, ROOT / "examples/movie.py", tmp_path / "out"])
    frames = np.load(tmp_path / "out/movie.npy")
    steps, peaks = np.loadtxt(tmp_path / "out/peaks.csv", delimiter=",").T
    assert np.allclose(np.abs(frames[1:]).max(axis=(1, 2, 3)), peaks) and steps[-1] == 400
