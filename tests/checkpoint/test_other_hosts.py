"""With no SBX_STORE the stores lie in the output folder, which the next job's hosts may share."""
import shutil
from pathlib import Path

import pytest

from tests.checkpoint.folders import files, preload, sbx, start
from tests.support.mpirun import needs_open_mpi

pytestmark = needs_open_mpi

# Takes a letter for each rank's host, and the steps at which it must begin and end.
PROGRAM = """
    os.environ["SBX_MACHINE"] = words[0][comm.rank]
    del os.environ["SBX_STORE"]
    with sbx.exit_on_error(), open_run("out", compress="lossless") as run:
        run.protect_field("u", u, *where)
        run.solve(**count(u), last_step=int(words[2]), before_steps=(began := []).append,
                  after_step=lambda n: None)
    assert began == [int(words[1])]
    assert (u == int(words[2])).all()"""


def go_on(root: Path, hosts: str, first: int) -> None:
    result = start(PROGRAM, root, hosts, first, first + 10, machines=len(hosts))
    assert "waiting" not in result.stderr


@pytest.mark.parametrize("jobs", [("abc", "ddef", "gha"), ("abc", "ab", "cd", "efg")], ids=str)
def test_each_job_goes_on_from_the_last_on_any_hosts(tmp_path: Path, jobs: tuple[str]) -> None:
    for job, hosts in enumerate(jobs):
        go_on(tmp_path, hosts, 10 * job)
    assert len(list(tmp_path.glob("out/store-*"))) == 3
    sbx("verify", tmp_path / "out")


def test_fewer_hosts_get_the_stores_that_hold_the_last_checkpoint(tmp_path: Path) -> None:
    go_on(tmp_path, "abcdef", 0)
    for path in tmp_path.glob("out/store-[a-d]/checkpoints/*/*-step10-rank5.piece"):
        path.unlink()
    go_on(tmp_path, "wxyz", 10)


def test_a_host_gives_up_a_store_that_an_idle_start_has_claimed(tmp_path: Path) -> None:
    program = PROGRAM.replace('"lossless"', '"lossless", checkpoint_copies=1')
    for hosts, first, last in ("abcd", 0, 10), ("dwxcyz", 10, 10), ("ybdw", 10, 20):
        start(program, tmp_path, hosts, first, last, machines=len(hosts))


def test_fewer_hosts_go_on_though_each_store_has_a_last_copy(tmp_path: Path) -> None:
    go_on(tmp_path, "abc", 0)
    for rank, host in enumerate("abc"):
        for path in tmp_path.glob(f"out/store-[!{host}]/checkpoints/*/*-step10-rank{rank}.piece"):
            path.unlink()
    before = files(tmp_path)
    start(PROGRAM, tmp_path, "x", 10, 20, machines=1, code=64)
    assert files(tmp_path) == before
    go_on(tmp_path, "xy", 10)
    sbx("verify", tmp_path / "out")
    go_on(tmp_path, "def", 20)


def test_no_host_is_given_a_backup_or_another_runs_store(tmp_path: Path) -> None:
    for first in 0, 10, 20:
        go_on(tmp_path, "xy", first)
    other = (tmp_path / "out").rename(tmp_path / "other")
    go_on(tmp_path, "a-", 0)
    out = tmp_path / "out"
    (other / "store-x").rename(out / "store-x")
    (out / "store--").rename(out / "store-of-a-long-name")
    shutil.copytree(out / "store-a", out / "store-a.bak")
    go_on(tmp_path, "cd", 10)
    for name in "a", "of-a-long-name":
        assert list(out.glob(f"store-{name}/checkpoints/*/*-step20.manifest"))


def test_no_job_waits_for_hosts_that_stopped_with_nothing_saved(tmp_path: Path) -> None:
    program = """
    host = words[0][comm.rank]
    os.environ.update(SBX_MACHINE=host, SBX_STORE=f"stores/{host}", SBX_HOLDER_WAIT_S="30")
    with sbx.exit_on_error(), open_run("out", checkpoint_archive="archive") as run:
        run.protect_field("u", u, *where)
        os.kill(os.getpid(), signal.SIGUSR1)
        run.solve(**count(u))"""
    for hosts in "ab", "cd":
        assert "waiting" not in start(program, tmp_path, hosts, code=75).stderr


def test_stores_that_were_only_claimed_displace_no_checkpoint(tmp_path: Path) -> None:
    """0.3 left those on the other hosts that it refused."""
    go_on(tmp_path, "ab", 0)
    [owner] = tmp_path.glob("out/store-a/checkpoints/*")
    for host in "cd":
        (tmp_path / f"out/store-{host}/checkpoints/i000002{owner.name[7:]}").mkdir(parents=True)
    go_on(tmp_path, "cd", 10)
    go_on(tmp_path, "ab", 20)


@pytest.mark.parametrize("delay_s, patience_s, code", [(1.6, 12, 0), (1000, 3, 70)],
                         ids=["slow", "hung"])
def test_stores_that_answer_late_are_not_taken_for_empty(
        tmp_path: Path, monkeypatch: pytest.MonkeyPatch, delay_s: float, patience_s: int,
        code: int) -> None:
    go_on(tmp_path, "ab", 0)
    # The first ten listings of stores take turns, and together outlast the patience.
    # Each is so far below it that a stall of a busy disk does not make up the rest.
    preload(tmp_path, monkeypatch, """
        #define _GNU_SOURCE
        #include <dirent.h>
        #include <dlfcn.h>
        #include <pthread.h>
        #include <stdio.h>
        #include <string.h>
        #include <unistd.h>
        static pthread_mutex_t turn = PTHREAD_MUTEX_INITIALIZER;
        static int calls;
        int closedir(DIR *folder) {
          char link[32], name[4096] = {0};
          sprintf(link, "/proc/self/fd/%d", dirfd(folder));
          if (readlink(link, name, sizeof name - 1) > 0 && strstr(name, "/out/store-")) {
            pthread_mutex_lock(&turn);
            if (calls++ < 10) usleep(DELAY * 1e6);
            pthread_mutex_unlock(&turn);
          }
          return ((typeof(&closedir))dlsym(RTLD_NEXT, "closedir"))(folder);
        }""".replace("DELAY", str(delay_s)))
    monkeypatch.setenv("SBX_DISK_PATIENCE_S", str(patience_s))
    start(PROGRAM, tmp_path, "xy", 10, 20, code=code)
