"""The benchmark's elastic solver conserves its energy, and is compressed within the tolerance."""
import json
from pathlib import Path

import pytest

from tests.support.mpirun import BUILD, mpirun


def solve(out: Path, *options: str | Path, steps: int = 120) -> dict[str, float]:
    mpirun([BUILD / "bench-bin/elastic", "--side", "26", "--steps", str(steps), "--budget-steps",
            "120", "--out", out, *options], machines=(2, 2))
    return dict(json.loads((out / "summary.json").read_text()))


@pytest.mark.parametrize("options", [["--plans", "4"], ["--plans", "36"],
                                     ["--water"], ["--derivatives", "edges"],
                                     ["--derivatives", "fft"]], ids=" ".join)
def test_a_run_with_a_restart_keeps_the_promise(tmp_path: Path, options: list[str]) -> None:
    raw = solve(tmp_path / "raw", *options, "--compress", "off")
    assert abs(raw["energy_change"]) < 1e-6
    options = [*options, "--compress", "always"]
    solve(tmp_path / "out", *options, steps=40)
    lossy = solve(tmp_path / "out", *options, "--against", tmp_path / "raw")
    assert lossy["restarts"] == 1
    assert 1e-5 < lossy["error"] < 1e-3
    assert lossy["bytes_sent"] < 0.75 * lossy["bytes_raw"]


def test_the_fft_sends_no_stress_exactly(tmp_path: Path) -> None:
    """Three stresses have no derivative along x, so noise in their blocks has no price."""
    mpirun([BUILD / "bench-bin/elastic", "--side", "48", "--steps", "200", "--budget-steps", "200",
            "--derivatives", "fft", "--compress", "always", "--out", tmp_path], machines=(1, 1))
    run = json.loads((tmp_path / "summary.json").read_text())
    exact_share = 3 / 18 * 0.8  # Of the 18 legs, at the best that a lossless block takes.
    assert run["bytes_sent"] < exact_share * run["bytes_raw"]
