"""Runs from an initial field, with a few fast cells at a cut between boxes."""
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


@pytest.mark.parametrize("case", ["duct fft 4000", "ribbon edges 10000"])
def test_that_holds_for_a_wave_trapped_in_the_stiff_cells(case: str) -> None:
    client = ROOT / "tests/accuracy/stiff_client.py"
    result = json.loads(mpirun([PYTHON, client, *case.split(), "2e-3"], (1, 1)).stdout)
    assert result["why_exact"] == "" and result["ratio"] > 15
    assert 0.1 < result["error"] < result["estimate"] < 1


def test_a_certificate_changes_no_bit(tmp_path: Path) -> None:
    first = solve(0, tmp_path / "first")
    assert any((tmp_path / ".sbx-certificates").iterdir())
    assert solve(0, tmp_path / "second")["digest"] == first["digest"]
