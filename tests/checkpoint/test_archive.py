"""What the launchers and the readers make of an archive that lags."""
import shutil
from pathlib import Path

import pytest

from tests.checkpoint.folders import COUNTER, fail_reads, sbx, start
from tests.support.mpirun import BUILD, MPIEXEC, PYTHON, needs_open_mpi, run
from tests.wave import solver

SBX = BUILD / "bin/sbx"


@needs_open_mpi
def test_an_archive_with_no_store_to_fill_it_is_refused(tmp_path: Path) -> None:
    program = ("import sbx; from mpi4py import MPI\nwith sbx.exit_on_error(): "
               f"sbx.Run(MPI.COMM_WORLD, steps=3, checkpoint_archive='{tmp_path}')")
    assert "give a checkpoint folder" in run([PYTHON, "-c", program], 64).stderr


@needs_open_mpi
@pytest.mark.parametrize("launcher", ["run", "supervise", "supervise on another host"])
def test_a_stop_that_is_not_archived_ends_with_70_at_once(tmp_path: Path, launcher: str) -> None:
    run_file = solver.write_run(tmp_path, solver.small_shot(checkpoint_every_steps=10))
    command: list[str | Path] = [SBX, "run", "--machines=2", "--ranks=2", "--store",
                                 tmp_path / "stores", "--"]
    if launcher != "run":
        elsewhere = 'unset SBX_PULSE_SOCKET; rmdir "$SBX_PULSE"; '
        script = ("" if launcher == "supervise" else elsewhere) + '"$@"'
        command = [SBX, "supervise", "--", "sh", "-c", script, "sh", MPIEXEC, "-n", "2"]
    command += [BUILD / "bin/sbx-wave", run_file, "--out", tmp_path / "out"]
    run([*command, "--set=steps=20"])

    archive = tmp_path / "archive"
    archive.mkdir()
    (archive / "drafts").touch()  # Nothing can be written there, even by root.
    command += [f"--set=archive={archive}", "--set=wall_time_limit_s=0.001"]
    said = run(command, 70).stderr
    assert said.count("resuming from") == 1 and "step 20 could not be archived" in said
    assert "Keep the machines' stores" in said

    (archive / "drafts").unlink()
    run(command, 75)
    run([SBX, "verify", archive])


def test_an_archive_that_names_a_file_stops_only_a_fresh_start(tmp_path: Path) -> None:
    run_file = solver.write_run(tmp_path, solver.small_shot(checkpoint_every_steps=10))
    started = solver.start(run_file, tmp_path / "out", [1], archive=str(run_file))
    assert "the archive cannot be read" in solver.refusal(started)
    solver.solve(run_file, tmp_path / "out", [1], steps=10)
    solver.wait(solver.start(run_file, tmp_path / "out", [1], steps=20, archive=str(run_file)), 70)
    assert solver.summary(tmp_path / "out")["steps"] == 20


@needs_open_mpi
def test_verify_goes_by_the_last_try_to_archive(tmp_path: Path) -> None:
    archive, with_archive = tmp_path / "archive", "checkpoint_archive=archive"

    def fail_to_archive(steps: int, machines: int) -> None:
        archive.rename(tmp_path / "away")
        archive.touch()
        start(COUNTER, tmp_path, "out", steps, -1, with_archive, machines=machines, code=70)
        archive.unlink()
        shutil.move(tmp_path / "away", archive)
        assert "last copy to it failed" in sbx("verify", tmp_path / "stores", archive, code=1)

    start(COUNTER, tmp_path, "out", 10, -1, with_archive, machines=3)
    fail_to_archive(20, 3)
    start(COUNTER, tmp_path, "out", 30, -1, with_archive)
    start(COUNTER, tmp_path, "out", 40, -1)  # The archive lags, as it does during a copy.
    sbx("verify", tmp_path / "stores", archive)
    fail_to_archive(50, 2)


@needs_open_mpi
@pytest.mark.parametrize("wiped", ["stores", "archive"])
def test_a_read_error_on_a_piece_is_no_bad_input(tmp_path: Path, monkeypatch: pytest.MonkeyPatch,
                                                 wiped: str) -> None:
    words = "out", 10, -1, "checkpoint_archive=archive"
    start(COUNTER, tmp_path, *words)
    shutil.rmtree(tmp_path / wiped)
    fail_reads(tmp_path, monkeypatch, tmp_path / "failing")
    (tmp_path / "failing").touch()
    assert "Input/output error" in start(COUNTER, tmp_path, *words, code=70).stderr
    (tmp_path / "failing").unlink()
    assert "of step 10" in start(COUNTER, tmp_path, *words).stderr
