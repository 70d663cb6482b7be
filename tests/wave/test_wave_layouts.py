"""A stored run opens on any ranks and boxes, whether it has finished or not."""
import shutil
from pathlib import Path

import numpy as np
import pytest

from tests.support.stores import lose_the_result
from tests.wave.solver import (energies, exact_outputs, relative_error, small_shot, solve, summary,
                               write_run)

LAYOUTS = [(2, "slabs"), (3, "slabs"), (4, "pencils")]
pytestmark = pytest.mark.parametrize("laplacian", ["transposes", "fft", "edges"])


@pytest.mark.parametrize("first", LAYOUTS, ids=str)
@pytest.mark.parametrize("finished", [False, True])
def test_a_lossy_run_opens_on_every_other_layout(tmp_path: Path, laplacian: str,
                                                 first: tuple[int, str], finished: bool) -> None:
    run = write_run(tmp_path, small_shot(grid=[40, 24, 24], compress="always", laplacian=laplacian,
                                         receivers_m=[[160.0, 200.0, 120.0]],
                                         checkpoint_every_steps=129))

    def on(out: Path, ranks: int, layout: str) -> Path:
        return solve(run, out, [ranks - ranks // 2, ranks // 2], layout=layout)

    whole = on(tmp_path / "whole", *first)
    assert summary(whole)["error_estimate"] > 0
    for second in sorted(set(LAYOUTS) - {first}):
        out = shutil.copytree(whole, tmp_path / str(second[0]))
        for name in "traces.npy", "traces.sgy", "energy.csv", "summary.json":
            (out / name).unlink()
        if not finished:
            lose_the_result(out)
        assert summary(on(out, *second))["first_step"] == (130 if finished else 129)
        assert not finished or exact_outputs(out) == exact_outputs(whole)
        assert relative_error(np.load(out / "traces.npy"), np.load(whole / "traces.npy")) < 2e-3
        rows, truth = (energies(folder / "energy.csv")[:, 1] for folder in (out, whole))
        assert relative_error(rows, truth) < 2e-3


def test_ranks_that_had_no_energy_hand_their_shares_over(tmp_path: Path, laplacian: str) -> None:
    keys = small_shot(laplacian=laplacian, checkpoint_every_s=600, steps=700)
    keys["sources"][0]["delay_s"] = 0.9
    run = write_run(tmp_path, keys)
    solve(run, tmp_path / "out", [4], steps=100)
    out, whole = solve(run, tmp_path / "out", [2]), solve(run, tmp_path / "whole", [2])
    assert summary(out)["first_step"] == 100
    assert (out / "energy.csv").read_text() == (whole / "energy.csv").read_text()
