"""What the launchers make of a stop whose step cannot be archived."""
from pathlib import Path

import pytest

from tests.support.mpirun import BUILD, MPIEXEC, needs_open_mpi, run
from tests.wave import solver

SBX = BUILD / "bin/sbx"


@needs_open_mpi
@pytest.mark.parametrize("launcher", ["run", "supervise", "supervise on another host"])
def test_a_stop_that_is_not_archived_ends_with_70_at_once(tmp_path: Path, launcher: str) -> None:
    run_file = solver.write_run(tmp_path, solver.small_shot(checkpoint_every_steps=10))
    command: list[str | Path] = [SBX, "run", "--machines=2", "--ranks=2", "--store",
                                 tmp_path / "stores", "--"]
    if launcher != "run":
        script = '"$@"' if launcher == "supervise" else 'rmdir "$SBX_PULSE"; "$@"'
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
    solver.solve(run_file, tmp_path / "out", [1], steps=20, archive=str(run_file))
