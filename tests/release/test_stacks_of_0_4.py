"""Surveys that release 0.4 left in their last shot resume, and are judged as it judged them.

v04/stacks.py made them on two machines of one rank each, with the shots 1, 10 and 100.
"""
import shutil
from pathlib import Path

import pytest

from tests.support.mpirun import PYTHON, mpirun, needs_open_mpi

HERE = Path(__file__).parent / "v04"
pytestmark = [needs_open_mpi, pytest.mark.parametrize("habit", ["solves", "loops"])]


@pytest.fixture
def out(habit: str, tmp_path: Path) -> Path:
    shutil.unpack_archive(HERE / "stacks.tar.xz", tmp_path)
    return tmp_path / habit


def survey(out: Path, shots: str, ranks: int = 2, code: int = 0) -> str:
    words = [out.name, "stops" if code == 75 else "ends", *shots.split()]
    result = mpirun([PYTHON, HERE / "stacks.py", out, *words], [ranks - 1, 1], code)
    return result.stderr if code else result.stdout.strip()


def test_a_dropped_shot_is_refused_and_the_same_list_resumes_on_other_ranks(out: Path) -> None:
    assert "other bytes in stack" in survey(out, "1 100", code=64)
    survey(out, "1 10 100", ranks=3, code=75)
    assert "other bytes in stack" in survey(out, "100", ranks=3, code=64)
    assert survey(out, "1 10 100") == "111000"


def test_the_finished_shots_may_be_skipped_in_every_start(out: Path) -> None:
    survey(out, "100", code=75)
    survey(out, "100", code=75)
    assert survey(out, "1 10 100") == "111000"
