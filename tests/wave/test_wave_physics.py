"""sbx-wave against independent answers, and against itself on other ranks."""
from pathlib import Path

import numpy as np
import pytest

from tests.wave.solver import (SHARED_DATA, energies, exact_outputs, reference, relative_error,
                               small_shot, solve, summary, write_run)


@pytest.mark.skipif(not SHARED_DATA.exists(), reason="no shared data")
@pytest.mark.parametrize("ranks, layout", [(1, "slabs"), (7, "slabs"), (7, "pencils"),
                                           (16, "slabs"), (16, "pencils")])
def test_marmousi_matches_a_separate_program(tmp_path: Path, ranks: int, layout: str) -> None:
    out = solve(SHARED_DATA / "marmousi_small.toml", tmp_path, [ranks], layout=layout,
                compress="off", checkpoint_copies=1)
    truth = np.load(SHARED_DATA / "marmousi_small_traces.npy")
    assert (abs(np.load(out / "traces.npy") - truth) < 1e-9 * abs(truth).max(axis=0)).all()
    np.testing.assert_allclose(energies(out / "energy.csv"),
                               energies(SHARED_DATA / "marmousi_small_energy.csv"), rtol=1e-9)
    assert summary(out)["layout"] == layout


def test_a_point_source_matches_the_analytic_answer(tmp_path: Path) -> None:
    speed, peak_hz, delay_s, dt_s, steps = 2000.0, 10.0, 0.15, 0.0004, 950
    source, receivers = np.array([480.0] * 3), np.array([[600.0, 600, 560], [380, 540, 380]])
    keys = small_shot(
        grid=[48, 48, 48], spacing_m=[20.0] * 3, dt_s=dt_s, steps=steps,
        model={"kind": "uniform", "speed_m_per_s": speed}, boundary={"kind": "periodic"},
        sources=[{"position_m": source.tolist(), "peak_hz": peak_hz, "delay_s": delay_s,
                  "amplitude": 1.0}], receivers_m=receivers.tolist())
    out = solve(write_run(tmp_path, keys), tmp_path / "out", [2])
    distance = np.linalg.norm(receivers - source, axis=1)
    time_s = dt_s * np.arange(1, steps + 1)[:, None]
    q = (np.pi * peak_hz * (time_s - distance / speed - delay_s))**2
    truth = (1 - 2 * q) * np.exp(-q) / (4 * np.pi * speed**2 * distance)
    assert relative_error(np.load(out / "traces.npy"), truth) < 2e-3


@pytest.mark.parametrize("precision, limit", [("float64", 1e-12), ("float32", 1e-5)])
@pytest.mark.parametrize("boundary", [small_shot()["boundary"], {"kind": "periodic"}])
def test_every_output_matches_numpy(tmp_path: Path, precision: str, limit: float,
                                    boundary: object) -> None:
    keys = small_shot(precision=precision, boundary=boundary, snapshot_every_steps=100,
                      positions="nearest")
    out = solve(write_run(tmp_path, keys), tmp_path / "out", [2, 1], layout="pencils")
    traces, state, energy = reference(keys)
    assert np.load(out / "traces.npy").dtype == precision
    assert relative_error(np.load(out / "traces.npy"), traces) < limit
    assert relative_error(np.load(out / "state_130.npy"), state) < limit
    assert relative_error(np.load(out / "slice.npy")[0], state[0, :, 6]) < limit
    assert sorted(path.name for path in out.glob("state_*")) == ["state_100.npy", "state_130.npy"]
    assert energies(out / "energy.csv")[:, 0].tolist() == [50, 100, 130]
    assert energies(out / "energy.csv")[-1, 1] == pytest.approx(energy, rel=limit)


@pytest.mark.parametrize("grid", [[2, 1, 37], [3, 2, 1], [1, 1, 1]])
def test_ranks_may_own_nothing(tmp_path: Path, grid: list[int]) -> None:
    source = {**small_shot()["sources"][0], "position_m": [0.0] * 3}
    keys = small_shot(grid=grid, precision="float64", sources=[source], receivers_m=[[0.0] * 3])
    keys |= {"boundary": {"kind": "periodic"}, "positions": "nearest"}
    for layout in ("slabs", "pencils"):
        out = solve(write_run(tmp_path, keys), tmp_path / layout, [3, 2], layout=layout,
                    compress="lossless", checkpoint_every_steps=60, checkpoint_copies=2)
        assert relative_error(np.load(out / "traces.npy"), reference(keys)[0]) < 1e-11


def test_exact_modes_give_the_same_bits_on_any_ranks(tmp_path: Path) -> None:
    run = write_run(tmp_path, small_shot(snapshot_every_steps=130))
    alone = exact_outputs(solve(run, tmp_path / "alone", [1]))
    for ranks, layout, compress in [([4], "slabs", "off"), ([3, 2, 2], "pencils", "off"),
                                    ([2, 2], "slabs", "lossless"), ([2, 2], "pencils", "lossless")]:
        out = solve(run, tmp_path / (layout + compress), ranks, layout=layout, compress=compress)
        assert exact_outputs(out) == alone


def test_two_compressed_runs_give_the_same_bits(tmp_path: Path) -> None:
    run = write_run(tmp_path, small_shot(grid=[32, 32, 32], snapshot_every_steps=130))
    first, second = (solve(run, tmp_path / name, [2, 2], compress="always") for name in "ab")
    assert summary(first)["bytes_sent"] < 0.7 * summary(first)["bytes_raw"]
    assert exact_outputs(first) == exact_outputs(second)
    assert (first / "energy.csv").read_text() == (second / "energy.csv").read_text()
