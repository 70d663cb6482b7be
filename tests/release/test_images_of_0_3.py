"""A store of release 0.3 does not say under which bounds its fields were rounded.

images.py made this one, and was stopped on the way.
"""
import shutil
from pathlib import Path

import pytest

from tests.support.mpirun import PYTHON, mpirun, needs_open_mpi

HERE = Path(__file__).parent
pytestmark = needs_open_mpi


def first_steps(folder: Path, *arguments: str) -> list[int]:
    shutil.unpack_archive(HERE / "images-0.3.tar.gz", folder)
    output = mpirun([PYTHON, HERE / "images.py", folder / "out", "0", *arguments], (1,)).stdout
    return [int(word) for word in output.split()]


def test_it_resumes_under_the_bounds_that_it_had(tmp_path: Path) -> None:
    [first] = first_steps(tmp_path)
    assert first >= 40


@pytest.mark.parametrize("norm", ["absolute", "relative", "l2", "gradient"])
def test_it_starts_over_under_a_bound_that_its_error_is_over(norm: str, tmp_path: Path) -> None:
    assert first_steps(tmp_path, norm, "0.001")[-1] == 0
