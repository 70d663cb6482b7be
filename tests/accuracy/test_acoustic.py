"""The second solver keeps promise 5 on calibrated sensitivities, through restarts."""
import subprocess
from pathlib import Path

import pytest

from tests.accuracy.acoustic import compare, cubes, energy
from tests.support.stores import lose_the_result
from tests.wave.solver import summary


def solve(out: Path, machines: int, steps: int, compress: str) -> Path:
    subprocess.run(["sbx", "run", f"--machines={machines}", f"--ranks={machines}",
                    f"--store={out}.store", "--", "sbx-acoustic", f"--out={out}", "--side=27",
                    f"--steps={steps}", "--budget-steps=2000", "--snapshot-every=200",
                    f"--compress={compress}", f"--checkpoint-every-steps={steps - 1}"],
                   check=True, timeout=300)
    return out


def test_promise_5_through_restarts(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    # With the result goes the folder's record, so sbx cannot know that it has every snapshot.
    monkeypatch.setenv("SBX_ACCEPT_GAP", "1")
    raw = solve(tmp_path / "raw", 2, 2000, "off")
    weights = cubes(raw / "weights.f32", 2)
    first, last = (energy(cubes(raw / f"state_{n}.f32", 4), weights) for n in (400, 2000))
    assert last == pytest.approx(first, rel=1e-5)

    for steps in (400, 800, 1400):
        lose_the_result(solve(tmp_path / "lossy", 3, steps, "always"), tmp_path / "lossy.store")
    out = solve(tmp_path / "lossy", 3, 2000, "always")
    errors, report = compare(out, raw), summary(out)
    assert errors.violations() == []
    assert 1.2 < report["error_estimate"] / errors.state < 2.2
    assert report["restarts"] == 3
    assert not report["guard_tripped"]
    assert report["bytes_sent"] < report["bytes_raw"] / 2


def test_promise_5_with_blocks_that_have_corners(tmp_path: Path) -> None:
    raw = solve(tmp_path / "raw", 2, 800, "off")
    out = solve(tmp_path / "lossy", 4, 800, "always")
    errors, report = compare(out, raw), summary(out)
    assert errors.violations(1e-3, 800 / 2000) == []
    assert 1.2 < report["error_estimate"] / errors.state < 2.2
    assert report["bytes_sent"] < report["bytes_raw"] / 2


def test_fewer_steps_than_the_store_holds_are_refused(tmp_path: Path) -> None:
    out = solve(tmp_path / "out", 2, 10, "off")
    with pytest.raises(subprocess.CalledProcessError) as refusal:
        solve(out, 2, 5, "off")
    assert refusal.value.returncode == 64
