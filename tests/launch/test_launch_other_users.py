"""No other user of a host can read a job's stores, or steer its writes. The job runs as root, whom
no file's mode holds back. A folder that was given away stands for one that another user made."""
import os
import shutil
import stat
from collections.abc import Iterator
from pathlib import Path

import pytest

from tests.launch.nodes import SOLVER, Nodes, sbx, scratch_of, starts, wait_for_steps
from tests.launch.test_launch_hidden_pages import RUN_FILE, WAVE
from tests.launch.test_launch_supervise import MPIRUN
from tests.support.mpirun import PYTHON, needs_open_mpi

pytestmark = [needs_open_mpi, pytest.mark.skipif(os.geteuid() != 0, reason="it needs root")]
OTHER = 41501
SHORT = [*WAVE, "--set=steps=20", "--set=checkpoint_copies=1", "--set=checkpoint_every_steps=8"]
SUPERVISE = ["supervise", "--max-failures", 1, "--", *MPIRUN]


@pytest.fixture(autouse=True)
def usual_site(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[None]:
    monkeypatch.chdir(tmp_path)
    Path("run.toml").write_text(RUN_FILE)
    before = os.umask(0o022)
    yield
    os.umask(before)


def public_folder(path: Path) -> Path:
    path.mkdir()
    path.chmod(0o1777)
    return path


@pytest.mark.parametrize("how", ["given away", "a link"])
def test_ranks_write_nothing_in_a_folder_that_is_not_their_launchers(tmp_path: Path,
                                                                     how: str) -> None:
    folder = tmp_path / "theirs"
    (folder / "1").mkdir(parents=True)
    named = tmp_path / "link" if how == "a link" else folder
    if how == "a link":
        named.symlink_to(folder)
    else:
        for each in folder, folder / "1":
            os.chown(each, OTHER, OTHER)
    result = sbx(*SUPERVISE, "env", f"SBX_PULSE={named}/1", f"SBX_JOB_ROLL={named}/roll", *SHORT,
                 env={"SBX_STORE": str(tmp_path / "store"), "SBX_SCRIPTS_KEEP_CODES": "1"})
    assert Path("out/traces.npy").exists(), result.stderr
    assert list(folder.rglob("*")) == [folder / "1"]


@pytest.mark.parametrize("how", ["given away", "a link"])
def test_a_node_leaves_a_folder_that_has_taken_its_name(tmp_path: Path, how: str) -> None:
    nodes = Nodes(tmp_path, 1)
    nodes.program = [SOLVER, tmp_path, "steps=1000000", "step_ms=10"]
    own = tmp_path / "own"
    own.mkdir(0o700)
    (own / "result").write_text("whole")
    try:
        nodes.start()
        wait_for_steps(tmp_path)
        rank = starts(tmp_path)[0].pid
        taken = scratch_of(rank)
        shutil.rmtree(taken)
        if how == "a link":
            taken.symlink_to(own)
        else:
            shutil.copytree(own, taken)
        os.lchown(taken, OTHER, OTHER)
        os.kill(rank, 9)
        wait_for_steps(tmp_path, 2)
        assert scratch_of(starts(tmp_path)[-1].pid) != taken
        assert [file.name for file in taken.iterdir()] == ["result"]
    finally:
        nodes.close()


def is_closed(file: Path, top: Path) -> bool:
    """Whether a folder between the two keeps other users out."""
    return any(folder.stat().st_mode & (stat.S_IXGRP | stat.S_IXOTH) == 0
               for folder in file.parents if top in folder.parents)


@pytest.mark.parametrize("exists", [False, True])
@pytest.mark.parametrize("launcher", ["supervise", "run"])
def test_a_stores_values_are_closed_to_others(tmp_path: Path, launcher: str, exists: bool) -> None:
    public = public_folder(tmp_path / "tmp")
    store = public / "sbx/machine0"
    if exists:
        store.mkdir(parents=True)
    command = SUPERVISE if launcher == "supervise" else [
        "run", "--machines=1", "--ranks=2", "--store", store.parent, "--"]
    result = sbx(*command, *SHORT, env={"SBX_STORE": str(store)})
    assert result.returncode == 0, result.stderr
    files = [file for file in store.rglob("*") if file.is_file()]
    # The lists in the top of a folder that the user has left open have no values.
    guarded = [file for file in files if not exists or file.parent != store]
    assert any(file.suffix == ".piece" for file in guarded)
    assert [file for file in guarded if not is_closed(file, public)] == []


@pytest.mark.parametrize("planted", ["sbx", "sbx/machine0", "sbx/machine0/runs"])
@pytest.mark.parametrize("launcher", ["supervise", "run"])
def test_a_store_that_another_user_controls_is_refused(tmp_path: Path, launcher: str,
                                                       planted: str) -> None:
    public = public_folder(tmp_path / "tmp")
    public_folder(public / "sbx")
    store = public_folder(public / "sbx/machine0")
    (public / planted).mkdir(exist_ok=True)
    before = list(store.rglob("*"))
    os.chown(public / planted, OTHER, OTHER)
    command = SUPERVISE if launcher == "supervise" else [
        "run", "--machines=1", "--ranks=2", "--store", store.parent, "--"]
    result = sbx(*command, *SHORT, env={"SBX_STORE": str(store)})
    assert result.returncode == 64 and f"belongs to user {OTHER}" in result.stderr
    assert list(store.rglob("*")) == before


def test_a_groups_folder_may_hold_a_store_that_is_ours(tmp_path: Path) -> None:
    project = public_folder(tmp_path / "scratch") / "project"
    project.mkdir(0o770)
    os.chown(project, OTHER, os.getegid())
    result = sbx(*SUPERVISE, *SHORT, env={"SBX_STORE": str(project / "store")})
    assert result.returncode == 0, result.stderr
    os.chown(project / "store", OTHER, os.getegid())
    assert sbx(*SUPERVISE, *SHORT, env={"SBX_STORE": str(project / "store")}).returncode == 64


def test_a_folder_above_a_store_stays_open_to_its_group(tmp_path: Path) -> None:
    os.umask(0o002)
    assert sbx(*SUPERVISE, *SHORT, env={"SBX_STORE": f"{tmp_path}/sbx/own"}).returncode == 0
    assert stat.S_IMODE((tmp_path / "sbx").stat().st_mode) == 0o775


def test_the_stores_socket_outlasts_the_folder(tmp_path: Path) -> None:
    ask = ("import os, shutil, socket, struct\n"
           "shutil.rmtree(os.path.dirname(os.environ['SBX_JOB_ROLL']))\n"
           "line = socket.socket(socket.AF_UNIX)\n"
           "line.connect(('\\0' + os.environ['SBX_FILES_SOCKET']).ljust(108, '\\0'))\n"
           "question = bytes(30)  # Which members are alive?\n"
           "line.send(struct.pack('I', len(question)) + question)\n"
           "print(len(line.recv(4)))")
    result = sbx("run", "--machines=1", "--ranks=1", "--store", tmp_path, "--", PYTHON, "-c", ask)
    assert result.stdout == "4\n", result.stderr
