"""Surveys that release 0.4 left in their last shot resume, and are judged as it judged them.

v04/stacks.py made them on two machines of one rank each, with the shots 1, 10 and 100.
v04/lossy_stack.py made another, with the shots a and b.
"""
import shutil
from pathlib import Path

import pytest

from tests.support.mpirun import PYTHON, mpirun, needs_open_mpi

HERE = Path(__file__).parent / "v04"
pytestmark = needs_open_mpi


@pytest.fixture(params=["solves", "loops"])
def out(request: pytest.FixtureRequest, tmp_path: Path) -> Path:
    shutil.unpack_archive(HERE / "stacks.tar.xz", tmp_path)
    return tmp_path / str(request.param)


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


def test_but_no_second_pass_drops_them(tmp_path: Path) -> None:
    shutil.unpack_archive(HERE / "stacks.tar.xz", tmp_path)
    exact = [PYTHON, str(HERE / "lossy_stack.py"), str(tmp_path / "lossy"), "off"]
    assert "has skipped that run" in mpirun([*exact, "b"], [1, 1], 64).stderr
    assert mpirun([*exact, "a", "b"], [1, 1]).stdout.strip() == "600"


def test_memory_of_c_that_began_as_zeros_lacks_no_shot(tmp_path: Path) -> None:
    shutil.unpack_archive(HERE / "stacks.tar.xz", tmp_path)
    assert survey(tmp_path / "clears", "10") == "10000"
