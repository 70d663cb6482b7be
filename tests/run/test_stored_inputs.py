"""A resume compares the declared inputs, and a step that is not linear resumes only on those."""
from pathlib import Path

import pytest

from tests.support.mpirun import PYTHON, mpirun, needs_open_mpi

pytestmark = needs_open_mpi


def check(name: str, folder: Path) -> str:
    script = Path(__file__).with_name("stored_inputs_checks.py")
    return mpirun([PYTHON, "-m", "mpi4py", script, folder, name], [4]).stderr


@pytest.mark.parametrize("name", ["layouts", "small_edits", "tables"])
def test_an_edit_is_refused_and_round_off_is_not(name: str, tmp_path: Path) -> None:
    assert "a resume needs" not in check(name, tmp_path)


def test_a_step_that_is_not_linear_needs_a_declaration(tmp_path: Path) -> None:
    assert check("declarations", tmp_path).count("a resume needs") == 3
