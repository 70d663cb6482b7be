"""Each language writes the same file, and writes it again from the stores on other ranks."""
from pathlib import Path

import pytest

from tests.support.mpirun import PYTHON, mpirun, needs_open_mpi


@needs_open_mpi
@pytest.mark.parametrize("language, side", [("cpp", 300), ("c", 5), ("fortran", 5), ("python", 5)])
def test_a_file_is_written_again_on_other_ranks(tmp_path: Path, language: str, side: int) -> None:
    """The large frames fill several parts between two saves."""
    for steps, machines in (7, [2, 1]), (9, [1, 1]):
        words = map(str, (language, tmp_path, 6, side, steps, 2))
        mpirun([PYTHON, "-m", "mpi4py", "-m", "tests.stream.loops", *words], machines)
        (tmp_path / "movie").unlink()
