"""Stores that release 0.2 wrote resume, and are still held to their problem.

They were made by shot.py on two machines of one rank each, up to step 60.
"""
import shutil
from pathlib import Path

import pytest

from tests.support.mpirun import PYTHON, Result, mpirun, needs_open_mpi

HERE = Path(__file__).parent
pytestmark = needs_open_mpi


@pytest.fixture
def stores(tmp_path: Path) -> Path:
    shutil.unpack_archive(HERE / "stores-0.2.tar.gz", tmp_path)
    return tmp_path


def shot(folder: Path, *arguments: object, code: int = 0) -> Result:
    return mpirun([PYTHON, HERE / "shot.py", folder, *map(str, arguments)], code=code)


def expect_right_answer(result: Result, first_step: int, stores: Path) -> None:
    began, total = result.stdout.split()
    assert int(began) == first_step
    right = shot(stores / "loop-from-the-start", 120).stdout.split()[1]
    assert float(total) == pytest.approx(float(right), rel=2e-3)


def test_one_with_a_solver_needs_no_fingerprint(stores: Path) -> None:
    assert "another problem" in shot(stores / "solve", 90, 0.24, code=64).stderr
    assert shot(stores / "solve", 90).stdout.split()[0] == "60"
    assert "another model" in shot(stores / "solve", 120, 0.24, code=64).stderr
    expect_right_answer(shot(stores / "solve", 120), 90, stores)


def test_one_with_no_solver_adopts_a_fingerprint(stores: Path) -> None:
    assert "give the problem a checkpoint fingerprint" in shot(stores / "loop", 120, code=64).stderr
    expect_right_answer(shot(stores / "loop", 120, 0.25, "shot 1"), 60, stores)
