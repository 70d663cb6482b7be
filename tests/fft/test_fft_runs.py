"""Promise 5 for sbx-wave with `laplacian = "fft"`, in pencils."""
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

from bench.accuracy import Medium, compare
from bench.workloads import random_medium
from tests.accuracy.cases import GRID, SPONGE, Case, shot
from tests.wave.solver import Keys, solve, solve_in_parts, summary

FFT: Keys = {"laplacian": "fft", "layout": "pencils"}
APART = Case(keys=FFT, ranks=(1, 1, 1, 1))
CASES = {
    "apart": APART,
    "rows_within_machines": Case(keys={**FFT, "compress": "auto", "time_budget_s": 1e9},
                                 ranks=(2, 2)),
    "sponge_in_float64": replace(APART, keys={**FFT, "boundary": SPONGE, "precision": "float64"}),
    "slabs": Case(keys={**FFT, "layout": "slabs"}),
}


@pytest.mark.parametrize("name", CASES)
def test_the_promise_holds(tmp_path: Path, name: str) -> None:
    errors, report = CASES[name].measure(tmp_path)
    assert errors.violations() == []
    assert report["error_estimate"] >= 0.6 * errors.state
    if name != "rows_within_machines":  # There `auto` may find the link too fast.
        assert report["bytes_sent"] < report["bytes_raw"] / 2


def test_no_bias_shows_in_a_nearly_uniform_medium(tmp_path: Path) -> None:
    """Against another method in float64, at a tolerance that leaves a drift no room."""
    keys = {**FFT, "tolerance": 1e-4, "steps": 6000, "snapshot_every_steps": 2000}
    run_file = Case(random_medium(2985, 3015, 1)(GRID, 1), keys).write(tmp_path)
    raw = solve(run_file, tmp_path / "raw", [1], compress="off", precision="float64",
                laplacian="transposes", checkpoint_copies=1)
    out = solve_in_parts(run_file, tmp_path / "lossy", [1] * 4, (2000, 6000), budget_steps=6000)
    assert compare(out, raw, Medium.of(run_file)).violations(1e-4) == []
    assert summary(out)["bytes_sent"] < summary(out)["bytes_raw"] * 0.6


def test_a_long_balance_on_a_small_grid_takes_few_steps(tmp_path: Path) -> None:
    """At this tolerance, round-off weighs on it as on 50,000 steps at the default."""
    keys = {**FFT, "tolerance": 4e-4, "steps": 4000, "receivers_m": [],
            "snapshot_every_steps": 4000}
    found = summary(solve(Case(keys=keys).write(tmp_path), tmp_path / "lossy", [1] * 4))
    assert found["verdict"] == "balanced" and found["verdict_steps"] < 1500


@pytest.mark.parametrize("keys", [{"compress": "lossless"}, {"block_bound": 0},
                                  {"time_budget_s": 0}])
def test_exact_exchanges_give_the_bits_of_raw(tmp_path: Path, keys: Keys) -> None:
    run_file = Case(keys={**FFT, "steps": 200}).write(tmp_path)
    states = [np.load(folder / "state_200.npy") for folder in (
        solve(run_file, tmp_path / "exact", [1] * 4, **keys),
        solve(run_file, tmp_path / "raw", [3], compress="off", checkpoint_copies=1))]
    assert states[0].any()
    assert np.array_equal(*states)


def test_the_ledger_holds_for_thick_and_mostly_quiet_blocks(tmp_path: Path) -> None:
    """Only noise at the faces harms, and that is where a quiet block's old noise lies."""
    grid, node = [1024, 24, 24], [200.0, 200.0, 40.0]
    keys = {**FFT, "layout": "slabs", "grid": grid, "steps": 300, "receivers_m": [node],
            "snapshot_every_steps": 300, "sources": [{**shot(20), "position_m": node}]}
    errors, report = Case(np.full(grid, 3000.0), keys, ranks=(1,) * 8).measure(tmp_path)
    assert 0 < errors.state < 1.05 * report["error_estimate"]
