"""A run from an initial field, with a fast plate at a cut between boxes like fitted ones."""
import json
from pathlib import Path
from typing import Any

import pytest

from tests.support.mpirun import BUILD, PYTHON, ROOT, mpirun, needs_open_mpi

pytestmark = needs_open_mpi


def solve(seed: int, folder: Path) -> Any:
    return json.loads(mpirun([PYTHON, ROOT / "tests/accuracy/plate_client.py", str(seed), folder],
                             (1,) * 4, env={"PYTHONPATH": f"{ROOT}:{BUILD / 'python'}"}).stdout)


@pytest.mark.parametrize("seed", [0, 1])
def test_the_error_is_under_the_estimate(tmp_path: Path, seed: int) -> None:
    result = solve(seed, tmp_path / "out")
    assert 1e-4 < result["error"] < result["estimate"] < 1e-3


def test_a_certificate_changes_no_bit(tmp_path: Path) -> None:
    first = solve(0, tmp_path / "first")
    assert any((tmp_path / ".sbx-certificates").iterdir())
    assert solve(0, tmp_path / "second")["digest"] == first["digest"]
