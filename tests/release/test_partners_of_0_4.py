"""Runs in uneven turns resume where an sbx with no Turns stopped them, with the right image.

v04/partners.py, without that class, made them on two machines of one rank each, with stops at
steps 20, 50 and 80. partners.tar.xz is from 0.4, and partners10.tar.xz has ledgers 10.
"""
import shutil
from pathlib import Path

import pytest

from tests.support.mpirun import BUILD, PYTHON, mpirun, needs_open_mpi, run

HERE = Path(__file__).parent / "v04"
IMAGES = {"rates": sum(n * m for n in range(1, 121) for m in range(3 * n - 2, 3 * n + 1)),
          "windows": sum(n * ((n - 1) % 40 + 1) for n in range(1, 121))}
pytestmark = needs_open_mpi


# Between two windows, 0.4 left a finish of the short run that the long one had not saved.
@pytest.mark.parametrize("archive, store, kind, began", [
    ("partners", "rates", "rates", [23, 69]),
    ("partners", "in_window", "windows", [59, 19, 0]),
    ("partners", "between_windows", "windows", [79, 39, 0]),
    ("partners10", "rates", "rates", [23, 69]),
    ("partners10", "in_window", "windows", [60, 20, 0]),
    ("partners10", "between_windows", "windows", [80, 0])])
def test_they_resume(tmp_path: Path, archive: str, store: str, kind: str, began: list[int]) -> None:
    shutil.unpack_archive(HERE / f"{archive}.tar.xz", tmp_path)
    command = [PYTHON, str(HERE / "partners.py"), str(tmp_path / store), kind]
    run([BUILD / "bin/sbx", "verify", tmp_path / store / "long"])
    assert list(map(int, mpirun(command, (1, 1)).stdout.split())) == [*began, IMAGES[kind]]
    again = list(map(int, mpirun(command, (1, 1)).stdout.split()))
    assert (again[0], again[-1]) == (120, IMAGES[kind])
