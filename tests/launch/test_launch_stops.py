"""A stop reaches the ranks whatever stands around them, and 75 is given only if it is true."""
import contextlib
import os
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from tests.launch.nodes import (FOREVER, PATIENCE_S, SBX, SOLVER, is_alive, starts, wait_for,
                                wait_for_steps)
from tests.launch.test_launch_supervise import MPIRUN

SCRIPT = ["sh", "-c", '"$@"; exit $?', "sh"]
TIDY_SCRIPT = ["bash", "-c", 'trap : EXIT; "$@"; exit $?', "bash"]


@contextlib.contextmanager
def stepping(folder: Path, launcher: list[str],
             *options: str) -> Iterator["subprocess.Popen[bytes]"]:
    """Once asked to stop, the ranks wait for FOLDER/go, and then make FOLDER/stopped."""
    with subprocess.Popen([SBX, *launcher, SOLVER, folder, *FOREVER, f"hold={folder}/go", *options],
                          cwd=folder) as job:
        try:
            wait_for_steps(folder)
            yield job
        finally:
            job.kill()


def await_the_stop(folder: Path, job: "subprocess.Popen[bytes]") -> None:
    wait_for(lambda: (folder / "holding").exists() or job.poll() is not None)


def parent_of(pid: int) -> int:
    return int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[1])


RUN = ["run", "--machines", "2", "--ranks", "2", "--store", "store", "--"]
SUPERVISE = ["supervise", "--", *MPIRUN]


@pytest.mark.parametrize("launcher", [["supervise", "--", *TIDY_SCRIPT, *MPIRUN],
                                      [*SUPERVISE, *SCRIPT]])
def test_a_stop_kills_no_script(tmp_path: Path, launcher: list[str]) -> None:
    with stepping(tmp_path, launcher) as job:
        rank = starts(tmp_path)[0].pid
        around = [parent_of(rank), parent_of(parent_of(rank))]
        job.terminate()
        await_the_stop(tmp_path, job)
        assert all(map(is_alive, around))
        (tmp_path / "go").touch()
        assert job.wait(PATIENCE_S) == 75 and (tmp_path / "stopped").exists()


@pytest.mark.parametrize("launcher", [[*RUN, *SCRIPT], ["supervise", "--", *SCRIPT, *MPIRUN]])
def test_the_ranks_save_though_the_signal_has_killed_a_script(tmp_path: Path,
                                                              launcher: list[str]) -> None:
    with stepping(tmp_path, launcher) as job:
        script = parent_of(starts(tmp_path)[0].pid)
        script = script if launcher[0] == "run" else parent_of(script)
        job.terminate()
        await_the_stop(tmp_path, job)
        os.kill(script, signal.SIGUSR1)
        wait_for(lambda: not Path(f"/proc/{script}").exists())
        (tmp_path / "go").touch()
        assert job.wait(PATIENCE_S) == 75 and (tmp_path / "stopped").exists()


@pytest.mark.parametrize("launcher", [RUN, SUPERVISE])
def test_a_stop_spares_a_rank_that_is_in_no_run(tmp_path: Path, launcher: list[str]) -> None:
    (tmp_path / "go").touch()
    with stepping(tmp_path, launcher, "bystander=1") as job:
        job.terminate()
        assert job.wait(PATIENCE_S) == 75 and (tmp_path / "stopped").exists()


@pytest.mark.parametrize("launcher", [RUN, SUPERVISE])
@pytest.mark.parametrize(("options", "code", "runs"),
                         [("saves=1", 75, 1), ("archive=1", 70, 1), ("archive=1 saves=1", 75, 2)])
def test_a_kill_during_a_stop_gives_75_only_if_the_archive_is_not_behind(
        tmp_path: Path, launcher: list[str], options: str, code: int, runs: int) -> None:
    with stepping(tmp_path, launcher, *options.split()) as job:
        job.terminate()
        await_the_stop(tmp_path, job)
        victim = starts(tmp_path)[0].pid
        os.kill(victim, signal.SIGKILL)
        wait_for(lambda: not is_alive(victim))
        (tmp_path / "go").touch()
        assert (job.wait(PATIENCE_S), len(starts(tmp_path))) == (code, 2 * runs)
        assert runs == 1 or (tmp_path / "stopped").exists()


def test_mpis_own_error_75_is_no_stop(tmp_path: Path) -> None:
    options = "steps=5 at=2 rank=1 do=mpi_error once=1".split()
    done = subprocess.run([SBX, *RUN, SOLVER, tmp_path, *options], cwd=tmp_path, timeout=PATIENCE_S)
    assert (done.returncode, len(starts(tmp_path))) == (0, 4)


def test_nor_is_it_under_a_supervisor() -> None:
    """Open MPI 4's mpirun loses its notices now and then, so a script gives version 5's."""
    notice = "[a:00000] *** MPI_ERRORS_ARE_FATAL (processes in this communicator will now abort,"
    script = f'[ "$SBX_JOB_START" = 2 ] || {{ echo "{notice}" >&2; exit 75; }}'
    assert subprocess.call([SBX, "supervise", "--without-libsbx", "--", "sh", "-c", script],
                           timeout=PATIENCE_S) == 0
