"""Runs take turns in C and Fortran, and resume at the top of their loop."""
from pathlib import Path

import pytest

from tests.support.mpirun import BUILD, mpirun


@pytest.mark.parametrize("language", ["c", "f90"])
def test_they_resume_with_the_turn_s_term(tmp_path: Path, language: str) -> None:
    program = BUILD / f"test-bin/turns_client_{language}"
    for last, printed in ("6", ["0", "91"]), ("10", ["4", "385"]), ("10", ["10", "385"]):
        assert mpirun([program, tmp_path, last], (1,)).stdout.split() == printed
