"""Whole blocks take ten times as long as a lossy step, so the checks send few of them."""
from collections import Counter
from pathlib import Path

import pytest

from tests.exchange.test_history import lines_in
from tests.wave import solver


@pytest.mark.parametrize("laplacian", ["fft", "transposes"])
def test_only_a_few_probes_of_the_start_go_by_whole_blocks(
        tmp_path: Path, monkeypatch: pytest.MonkeyPatch, laplacian: str) -> None:
    steps = 200
    monkeypatch.setenv("SBX_HISTORY", str(tmp_path / "history"))
    run = solver.small_shot(grid=[64, 32, 32], spacing_m=[20.0] * 3, steps=steps,
                            layout="slabs", compress="always", laplacian=laplacian,
                            checkpoint_every_steps=50, boundary={"kind": "periodic"})
    solver.solve(solver.write_run(tmp_path, run), tmp_path / "out", [1, 1])
    uses: Counter[int] = Counter()
    for line in lines_in(tmp_path):
        if line["event"] == "finished" and line["rank"] == 0:
            uses[line["plan"]] += line["exchanges"]
    # The lowest rung twice, the bits, two or six marks, and step 0. No look or save has any.
    assert max(count for count in uses.values() if count < steps) in (6, 10)
