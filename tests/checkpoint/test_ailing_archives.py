"""An archive counts for what can be read from it, however its disk ails."""
import shutil
from pathlib import Path

import pytest

from tests.checkpoint.folders import COUNTER, preload, sbx, start
from tests.checkpoint.test_finished_jobs import ON, SHOTS, archived_step
from tests.checkpoint.test_moved_archives import end_unarchived, shot
from tests.support.mpirun import declared, needs_open_mpi

pytestmark = needs_open_mpi
# Takes a pattern for the paths that ail, and the call that is replaced.
SHIM = r"""
    #define _GNU_SOURCE
    #include <dirent.h>
    #include <dlfcn.h>
    #include <errno.h>
    #include <fnmatch.h>
    #include <signal.h>
    #include <stdio.h>
    #include <string.h>
    #include <sys/stat.h>
    #include <unistd.h>
    static int is_hit(int file, const char *path) {
      char link[32], name[4096] = {0};
      sprintf(link, "/proc/self/fd/%%d", file);
      if (!path && readlink(link, name, sizeof name - 1) < 0) return 0;
      return fnmatch("%s", path ? path : name, 0) == 0;
    }
    #define REAL(call) ((typeof(&call))dlsym(RTLD_NEXT, #call))
    %s"""
BAD_SECTOR = """ssize_t pread(int file, void *bytes, size_t count, off_t offset) {
    return is_hit(file, 0) ? (errno = EIO, -1) : REAL(pread)(file, bytes, count, offset); }"""
BAD_INODE = """int stat(const char *path, struct stat *status) {
    return is_hit(0, path) ? (errno = EIO, -1) : REAL(stat)(path, status); }"""
SLOW_LISTING = """struct dirent *readdir(DIR *folder) {
    struct dirent *entry = REAL(readdir)(folder);
    const int error = errno;
    if (entry && !strchr(entry->d_name, '.') && is_hit(dirfd(folder), 0)) sleep(6);
    return errno = error, entry; }"""
KILL = """int rename(const char *from, const char *to) {
    if (is_hit(0, from)) raise(SIGKILL);
    return REAL(rename)(from, to); }"""

# Takes the code, and when to give it.
OPENING = """#define OPEN(call, fails) __auto_type got = call; int error = errno; \\
        if (is_hit(0, path) && (%s)) return errno = %s, fails; return errno = error, got;
    int open(const char *path, int flags, int mode) { OPEN(REAL(open)(path, flags, mode), -1) }
    int openat(int at, const char *path, int flags, int mode) {
        OPEN(REAL(openat)(at, path, flags, mode), -1) }
    DIR *opendir(const char *path) { OPEN(REAL(opendir)(path), NULL) }"""


def ail(root: Path, monkeypatch: pytest.MonkeyPatch, pattern: object, call: str) -> None:
    preload(root, monkeypatch, SHIM % (pattern, call))


@pytest.mark.parametrize("folder", ["out", "longer"])
@declared(SBX_FOLDER="moved")
def test_an_unreadable_manifest_keeps_no_later_save_out(
        tmp_path: Path, monkeypatch: pytest.MonkeyPatch, folder: str) -> None:
    shot(tmp_path, "out", 10)
    name = next(tmp_path.glob("archive/checkpoints/*/*.manifest")).name
    with monkeypatch.context() as patch:
        ail(tmp_path, patch, f"*/archive/checkpoints/*/{name}", BAD_SECTOR)
        said = shot(tmp_path, folder, 20)
    assert "not archived" not in said and list(tmp_path.glob(f"archive/checkpoints/*/{name}"))
    shutil.rmtree(tmp_path / "stores")
    assert "checkpoint of step 20" in shot(tmp_path, folder, 40)
    if folder != "out":
        shutil.rmtree(tmp_path / "stores")
        assert "checkpoint of step 10" in shot(tmp_path, "out", 10)


@pytest.mark.parametrize("record", ["mark", "roster"])
def test_an_unreadable_record_hides_no_checkpoint(tmp_path: Path, monkeypatch: pytest.MonkeyPatch,
                                                  record: str) -> None:
    shot(tmp_path, "out", 10)
    shutil.rmtree(tmp_path / "stores")
    ail(tmp_path, monkeypatch, next(tmp_path.glob(f"archive/checkpoints/*/{record}")), BAD_SECTOR)
    assert archived_step(tmp_path, "archive") == 10
    sbx("verify", tmp_path / "archive", code=1)
    assert "checkpoint of step 10" in shot(tmp_path, "out", 20)


def test_verify_passes_over_no_folder_that_it_cannot_look_at(
        tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    start(SHOTS, tmp_path, "first", "second")
    ail(tmp_path, monkeypatch, "*/archives/second*", BAD_INODE)
    sbx("verify", tmp_path / "archives", code=64)


def test_a_long_listing_is_no_dead_disk(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """The mark and the roster take 6 s each, and the test of the archives waits 10 s for a sign."""
    shot(tmp_path, "out", 10)
    ail(tmp_path, monkeypatch, "*/archive/checkpoints/i0*", SLOW_LISTING)
    start('    sbx.assign_archives(comm, "none", "none")', tmp_path)


def test_half_a_rescue_goes_once_the_archive_is_back(tmp_path: Path) -> None:
    start(ON + SHOTS, tmp_path, "0123", "first", machines=4)
    for place in "first", "archives/first":
        (tmp_path / place).rename(tmp_path / f"away-{place[0]}")
    start(ON + SHOTS, tmp_path, "04", "next")
    shutil.move(tmp_path / "archives/first/earlier", tmp_path / "away-a")
    for place in "first", "archives/first":
        (tmp_path / f"away-{place[0]}").rename(tmp_path / place)
    sbx("verify", tmp_path / "archives")
    assert list(tmp_path.glob("archives/first/earlier/*"))
    start(ON + SHOTS, tmp_path, "04", "last")
    assert not list(tmp_path.glob("archives/first/earlier/*"))


def test_a_removed_run_that_has_lost_its_last_checkpoint_keeps_the_one_before(
        tmp_path: Path) -> None:
    for steps in 10, 20:
        end_unarchived(tmp_path, "out", steps)
    for piece in list(tmp_path.glob("stores/**/*-step20-rank0.piece")):
        piece.unlink()
    (tmp_path / "out").rename(tmp_path / "first")
    shot(tmp_path, "out", 5, fingerprint="next")
    (rescued,) = tmp_path.glob("archive/earlier/*")
    assert archived_step(tmp_path, str(rescued)) == 10


def test_a_machine_that_left_a_removed_run_early_fails_no_job(tmp_path: Path) -> None:
    for machines, steps in ("012", 10), ("1234", 20):
        start(ON + COUNTER, tmp_path, machines, "out", steps, -1, "checkpoint_archive=archive",
              machines=len(machines))
    for place in "out", "archive":
        shutil.rmtree(tmp_path / place)
    for machines in "45", "05":
        start(ON + SHOTS, tmp_path, machines, "next" + machines)


def test_a_start_that_is_killed_as_it_signs_the_archive_binds_no_machines(
        tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    with monkeypatch.context() as patch:
        ail(tmp_path, patch, "*/archives/first/*/roster.*", KILL)
        start(ON + SHOTS, tmp_path, "012", "first", machines=3, code=137)
    start(ON + SHOTS, tmp_path, "034", "first", machines=3)


@pytest.mark.parametrize("error", ["EIO", "ESTALE"])
def test_stores_that_fail_before_the_jobs_end_hide_no_unarchived_result(
        tmp_path: Path, monkeypatch: pytest.MonkeyPatch, error: str) -> None:
    ail(tmp_path, monkeypatch, "*stores*", OPENING % ('access("outage", F_OK) == 0', error))
    program = SHOTS + """
    comm.Barrier(), Path("outage").touch()"""
    assert "stores cannot be read" in start(program, tmp_path, "blocked", code=70).stderr


def test_a_stale_archive_is_no_empty_one(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    start(SHOTS, tmp_path, "first")
    for folder in "stores", "first":
        shutil.rmtree(tmp_path / folder)
    ail(tmp_path, monkeypatch, "*archives*", OPENING % ("1", "ESTALE"))
    start(SHOTS, tmp_path, "first", code=70)
    assert not list(tmp_path.glob("stores/**/*.piece"))


def test_a_stale_name_that_its_folder_lacks_is_absent(tmp_path: Path,
                                                      monkeypatch: pytest.MonkeyPatch) -> None:
    """So NFS answers for what another host has removed."""
    removed = "error == ENOENT && access(path, F_OK) != 0"
    with monkeypatch.context() as patch:
        ail(tmp_path, patch, "*archives/*", OPENING % (removed, "ESTALE"))
        start(SHOTS, tmp_path, "first")
    assert archived_step(tmp_path, "archives/first") == 20
