"""What else happens on a node's host: a blocked log, a port scan, and disks that fail."""
import contextlib
import os
import shutil
import socket
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from tests.checkpoint.folders import start
from tests.launch.nodes import PATIENCE_S, SBX, SOLVER, Nodes, is_alive, sbx, wait_for
from tests.launch.test_launch_supervise import MPIRUN
from tests.support.mpirun import CACHE


def command(folder: Path, *program: object, machines: int = 1) -> list[str]:
    return list(map(str, [SBX, "run", "--machines", machines, "--ranks", 1, "--max-failures", 1,
                          "--store", folder / "store", "--", *program]))


@contextlib.contextmanager
def running(words: list[str], stderr: int | None = None) -> Iterator["subprocess.Popen[bytes]"]:
    with subprocess.Popen(words, stderr=stderr) as job:
        try:
            yield job
        finally:
            job.kill()


def test_ranks_die_with_their_node_even_if_nobody_reads_its_log(tmp_path: Path) -> None:
    # The two pipes hold 64 KiB each, and the shepherd as much.
    script = f"head -c 100000 /dev/zero >&2; echo $$ > {tmp_path}/new; mv {tmp_path}/new " \
             f"{tmp_path}/pid; exec cat /dev/zero >&2"
    with running(command(tmp_path, "sh", "-c", script), subprocess.PIPE) as job:
        wait_for((tmp_path / "pid").exists)
        job.kill()
        wait_for(lambda: not is_alive(int((tmp_path / "pid").read_text())))


@pytest.mark.parametrize("user,greeting", [(os.geteuid(), b""), (65534, b"x")],
                         ids=["idle", "another_users"])
def test_connections_to_the_shepherd_do_not_stop_its_ranks(tmp_path: Path, user: int,
                                                           greeting: bytes) -> None:
    """If each were waited for, they would outlast the test's patience."""
    own = os.geteuid()
    if own not in (0, user):
        pytest.skip("only root can be another user")
    script = 'echo "$PMIX_SERVER_URI4" > "$1/new"; mv "$1/new" "$1/uri"; ' \
             'until [ -e "$1/go" ]; do sleep 0.05; done; exec "$0" "$1"'
    with running(command(tmp_path, "sh", "-c", script, SOLVER, tmp_path)) as job:
        wait_for((tmp_path / "uri").exists)
        port = int((tmp_path / "uri").read_text().rpartition(":")[2])
        with contextlib.ExitStack() as stack:
            os.seteuid(user)
            links = [stack.enter_context(socket.socket()) for _ in range(100)]
            os.seteuid(own)
            for link in links:
                link.connect(("127.0.0.1", port))
                link.send(greeting)
            (tmp_path / "go").touch()
            assert job.wait(PATIENCE_S) == 0


def test_the_name_that_admits_a_rank_is_not_the_same_in_two_jobs(tmp_path: Path) -> None:
    """Another user can learn the members and the round, and claim any user id."""
    names = []
    nodes = Nodes(tmp_path, 1)
    nodes.program = ["sh", "-c", 'echo "$PMIX_NAMESPACE"']
    with contextlib.closing(nodes):
        for _ in range(2):
            nodes.start()
            assert nodes.wait() == [0]
            names.append(nodes.log(0).splitlines()[-2])
            shutil.rmtree(nodes.store(0))
    assert names[0].startswith("sbx.") and names[0] != names[1]


@pytest.fixture
def disk(tmp_path: Path) -> Iterator[Path]:
    """A file system of its own."""
    folder = tmp_path / "store/machine1"
    folder.mkdir(parents=True)
    make = "truncate -s 8M image && mkfs.ext4 -q image && mount -o loop image store/machine1"
    if subprocess.run(make, shell=True, cwd=tmp_path).returncode != 0:
        pytest.skip("needs root and a loop device")
    yield folder
    subprocess.run(["fsfreeze", "--unfreeze", folder], capture_output=True)
    subprocess.run(["umount", "--lazy", folder], check=True)


def test_a_rank_has_exited_even_if_its_disk_thread_is_stuck(tmp_path: Path, disk: Path) -> None:
    subprocess.run(["fsfreeze", "--freeze", disk], check=True)
    words = command(tmp_path, SOLVER, tmp_path, f"stuck_on={disk}/file")
    assert subprocess.run(words, timeout=PATIENCE_S).returncode == 0


def test_a_local_job_ends_even_if_a_nodes_disk_has_hung(tmp_path: Path, disk: Path) -> None:
    script = 'fsfreeze --freeze "$0" || [ "$SBX_INCARNATION" -gt 1 ]'
    words = command(tmp_path, "sh", "-c", script, disk, machines=3)
    words[2:2] = ["--timeout", "2"]
    assert subprocess.run(words, timeout=PATIENCE_S / 2).returncode == 0


def test_a_store_that_has_turned_read_only_is_no_bad_input(tmp_path: Path, disk: Path) -> None:
    words = command(tmp_path, "true", machines=4)
    subprocess.run(words, check=True, timeout=PATIENCE_S)
    subprocess.run(["mount", "-o", "remount,ro", disk], check=True)
    assert subprocess.run(words, timeout=PATIENCE_S).returncode == 0


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root, to give it up")
def test_a_store_may_be_made_in_a_folder_that_cannot_be_listed(tmp_path: Path) -> None:
    (tmp_path / "store").mkdir(mode=0o300)
    without_root = ["setpriv", "--bounding-set", "-dac_override,-dac_read_search"]
    if subprocess.run([*without_root, "true"]).returncode != 0:
        pytest.skip("cannot drop capabilities")
    words = [*without_root, *command(tmp_path, "true")]
    assert subprocess.run(words, timeout=PATIENCE_S / 2).returncode == 0


def test_a_hung_disk_does_not_keep_a_supervisor_from_ending(tmp_path: Path, disk: Path) -> None:
    subprocess.run(["fsfreeze", "--freeze", disk], check=True)
    result = sbx("supervise", "--", *MPIRUN, SOLVER, tmp_path, f"stuck_on={disk}/file")
    assert result.returncode == 0


@pytest.mark.skipif(CACHE["SBX_PYTHON"] != "ON", reason="the Python package is not built")
def test_an_archive_that_freezes_between_saves_lets_mpirun_end(
        tmp_path: Path, disk: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("SBX_DISK_PATIENCE_S", "5")
    ended = start("""
    with sbx.exit_on_error(), open_run("out", 20, checkpoint_archive=words[0] + "/archive",
                                       compress="lossless") as run:
        run.protect_field("u", u, *where)
        def freeze(n):
            if n == 10 and comm.rank == 0:
                assert os.system(f"fsfreeze --freeze {words[0]} && sleep 0.1") == 0
        run.solve(**count(u), after_step=freeze)""", tmp_path, disk, code=70)
    assert "is not archived in" in ended.stderr
