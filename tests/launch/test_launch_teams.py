"""A stop waits for every team, under the plain launcher of whichever MPI the build uses."""
import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from tests.launch.nodes import wait_for
from tests.launch.teams import (PLAIN, STILL_WAITS, has_checkpoint, leave_unarchived, started,
                                supervised)
from tests.support.mpirun import BUILD, MPI_ENVIRONMENT, MPIEXEC, ROOT


@pytest.mark.parametrize("words", ["joins", "joins archives", "joins archives finalizes"])
def test_a_slow_run_still_saves(tmp_path: Path, words: str) -> None:
    with started(tmp_path, PLAIN, "slow " + words) as job:
        job.await_words(STILL_WAITS)
        job.go()
        assert job.end() == 75
    assert has_checkpoint(tmp_path / ("shared1" if "archives" in words else "store1"))


def test_it_saves_though_the_first_run_could_not_be_archived(tmp_path: Path) -> None:
    with started(tmp_path, PLAIN, "joins archives fails") as job:
        job.await_words(STILL_WAITS)
        job.go()
        assert job.end() == 70
    assert has_checkpoint(tmp_path / "shared1")


def test_a_late_team_hears_the_stop_and_archives_its_run(tmp_path: Path) -> None:
    leave_unarchived(tmp_path, PLAIN)
    with started(tmp_path, PLAIN, "joins archives late") as job:
        job.await_words(STILL_WAITS)
        job.go()
        assert job.end() == 75
    assert has_checkpoint(tmp_path / "shared1")


@pytest.mark.parametrize("ending", ["", "finalizes"])
def test_a_skipped_run_that_is_not_archived_is_named(tmp_path: Path, ending: str) -> None:
    leave_unarchived(tmp_path, PLAIN)
    (tmp_path / "shared1").touch()  # Or the stop would archive it.
    with started(tmp_path, PLAIN, "joins archives skips " + ending) as job:
        assert job.end() == 70
        assert f"on m1, step 5 of the run in {tmp_path}/shot1 is not archived" in job.log()


@pytest.mark.parametrize(("lost", "code"), [("*.piece", 70), ("nothing", 75)])
def test_an_outdated_roster_needs_a_whole_checkpoint_in_the_archive(tmp_path: Path, lost: str,
                                                                    code: int) -> None:
    leave_unarchived(tmp_path, PLAIN)
    shutil.copytree(tmp_path / "store1", tmp_path / "shared1/archive",
                    ignore=shutil.ignore_patterns(lost, "drafts"))
    (tmp_path / "shared1/archive/drafts").touch()  # So the stop cannot mend it.
    with started(tmp_path, PLAIN, "joins archives skips") as job:
        assert job.end() == code


def test_a_program_that_skips_the_meeting_keeps_the_disks(tmp_path: Path) -> None:
    with started(tmp_path, PLAIN, "joins archives skips exits") as job:
        assert job.end() == 70 and "without end_job or MPI_Finalize" in job.log()


def test_the_code_outlasts_a_signal_that_the_launcher_passed_on(tmp_path: Path) -> None:
    with started(tmp_path, PLAIN, "joins archives steps") as job:
        wait_for((tmp_path / "stepping").exists)
        job.process.send_signal(signal.SIGUSR1)
        assert job.end() == 75


@pytest.mark.parametrize(("words", "code"), [("joins", 75), ("joins archives", 70)])
def test_a_further_signal_ends_the_wait(tmp_path: Path, words: str, code: int) -> None:
    with started(tmp_path, PLAIN, "waits " + words) as job:
        job.await_words(STILL_WAITS)
        job.process.send_signal(signal.SIGUSR1)
        assert job.end() == code and "ends before all its teams have stopped" in job.log()
    assert has_checkpoint(tmp_path / "store0")


def test_so_does_the_wall_time_limit(tmp_path: Path) -> None:
    with started(tmp_path, PLAIN, "joins archives waits limit") as job:
        assert job.end() == 70 and "Keep the machines' stores" in job.log()


@pytest.mark.skipif("mpich" not in MPIEXEC, reason="it is about MPICH")
@pytest.mark.parametrize("attempt", range(4))
def test_a_stopped_wave_model_keeps_its_code(tmp_path: Path, attempt: int) -> None:
    """MPICH's launcher mostly drops the ranks' codes once it has passed a signal on."""
    keys = "steps=1000000 budget_steps=1000000 compress=off checkpoint_every_steps=50".split()
    with subprocess.Popen([MPIEXEC, "-n", "2", BUILD / "bin/sbx-wave", "--out", tmp_path,
                           ROOT / "tests/release/run.toml", *(f"--set={key}" for key in keys),
                           "--set=checkpoint_copies=1"], env=os.environ | MPI_ENVIRONMENT) as job:
        try:
            wait_for(lambda: any("checkpoint_saved" in events.read_text()
                                 for events in tmp_path.glob("store-*/events.jsonl")))
        finally:
            job.send_signal(signal.SIGUSR1)
        assert job.wait() == 75


@pytest.mark.skipif("mpich" not in MPIEXEC, reason="it is about MPICH")
def test_a_rank_that_a_stop_kills_does_not_give_0(tmp_path: Path) -> None:
    """The run file is a pipe, so the signal comes before the first run."""
    os.mkfifo(run_file := tmp_path / "run.toml")
    with subprocess.Popen([MPIEXEC, "-n", "2", BUILD / "bin/sbx-wave", "--out", tmp_path,
                           run_file], env=os.environ | MPI_ENVIRONMENT) as job, open(run_file, "w"):
        job.terminate()
        assert job.wait() == 70


@pytest.mark.parametrize("is_blocked, code", [(False, 75), (True, 70)])
@pytest.mark.parametrize("archives", ["archives", ""])
def test_a_programs_own_abort_waits_for_the_test(tmp_path: Path, is_blocked: bool,
                                                 code: int, archives: str) -> None:
    leave_unarchived(tmp_path, PLAIN)
    if is_blocked:
        (tmp_path / "shared1").touch()
    patient = ["env", "SBX_STOP_PATIENCE_S=600", *PLAIN]
    with started(tmp_path, patient, f"joins {archives} skips aborts") as job:
        assert job.end() == code
    assert is_blocked or has_checkpoint(tmp_path / "shared1")


def test_its_abort_still_ends_a_rank_that_waits_for_the_stopped(tmp_path: Path) -> None:
    with started(tmp_path, PLAIN, "joins archives waits aborts") as job:
        assert job.end() == 70


@pytest.mark.parametrize("launcher", [PLAIN, supervised()])
def test_one_ranks_abort_will_do_once_all_teams_have_passed(tmp_path: Path,
                                                            launcher: list[str]) -> None:
    patient = ["env", "SBX_STOP_PATIENCE_S=600", *launcher]
    with started(tmp_path, patient, "joins archives slow aborts alone") as job:
        wait_for((tmp_path / "left").exists)
        job.go()
        assert job.end() == 75
    assert has_checkpoint(tmp_path / "shared1")


def test_but_not_if_a_store_has_an_unarchived_run(tmp_path: Path) -> None:
    (tmp_path / "old").mkdir()
    with started(tmp_path / "old", PLAIN, "joins archives spoils") as job:
        assert job.end() == 70
    (tmp_path / "old/store1").rename(tmp_path / "store1")
    (tmp_path / "go").touch()
    with started(tmp_path, PLAIN, "joins archives slow aborts alone") as job:
        assert job.end() == 70


@pytest.mark.skipif("mpich" not in MPIEXEC, reason="it is about MPICH")
@pytest.mark.parametrize("ending", ["", "finalizes"] * 3)
def test_a_team_beside_idle_ranks_keeps_its_code(tmp_path: Path, ending: str) -> None:
    with started(tmp_path, PLAIN, "joins steps skips " + ending) as job:
        wait_for((tmp_path / "stepping").exists)
        job.process.send_signal(signal.SIGUSR1)
        assert job.end() == 75
