"""Stores of 0.5 that may hold a wrong result. Each was made on two machines of one rank.

Release 0.5 made outputs.tar.xz with v05/outputs.py, in 15 steps. It made stages.tar.xz with
v05/stages.py, and 3 steps. It made movie.tar.xz with a lossy v05/movie.py in a held loop, and
two_frames.tar.xz likewise.
"""
import shutil
from pathlib import Path

import pytest

from tests.support.mpirun import PYTHON, declared, mpirun, needs_open_mpi

HERE = Path(__file__).parent / "v05"
pytestmark = needs_open_mpi


@pytest.mark.parametrize("folder, steps, total, given_up",
                         [("out", 15, 25, 0), ("out", 30, 60, 15), ("new", 15, 25, 0)])
@declared(SBX_FOLDER="moved")
def test_only_an_extension_repeats_the_steps(
        folder: str, steps: int, total: int, given_up: int, tmp_path: Path) -> None:
    shutil.unpack_archive(HERE / "outputs.tar.xz", tmp_path)
    result = mpirun([PYTHON, HERE / "outputs.py", tmp_path / folder, str(steps),
                     tmp_path / "archive"], (1, 1))
    assert result.stdout.split() == [str(total), str(given_up)]


@pytest.mark.parametrize("route", ["memory", "series"])
@declared(SBX_UPSTREAM="redo")
def test_a_run_follows_an_earlier_one_that_this_release_has_stepped(
        route: str, tmp_path: Path) -> None:
    shutil.unpack_archive(HERE / "stages.tar.xz", tmp_path)
    for steps in 3, 5:
        result = mpirun([PYTHON, HERE / "stages.py", tmp_path / route, str(steps)], (1, 1))
        assert "resuming from the checkpoint of step 2" in result.stderr
        assert int(result.stdout) == 2 * steps and ("starts over" in result.stderr) == (steps > 3)


def test_a_second_pass_begins_in_a_start_that_stores_its_first_frames(tmp_path: Path) -> None:
    shutil.unpack_archive(HERE / "movie.tar.xz", tmp_path)
    result = mpirun([PYTHON, HERE / "movie.py", tmp_path / "out", "off"], (1, 1))
    assert "starts over" in result.stderr


def test_frame_0_does_not_show_that_it_was_the_only_first_frame(tmp_path: Path) -> None:
    shutil.unpack_archive(HERE / "two_frames.tar.xz", tmp_path)
    result = mpirun([PYTHON, HERE / "two_frames.py", tmp_path / "out", "off"], (1, 1))
    assert "starts over" in result.stderr
