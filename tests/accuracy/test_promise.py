"""Promise 5 under attack, with the real solver at default settings."""
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest
import scipy.fft

from bench.accuracy import Array, Medium, compare
from tests.accuracy.cases import CLOSED, DARK, FAINT, GRID, OTHERS, SPACING_M, SPONGE, Case, shot
from tests.accuracy.search import attempt
from tests.wave.solver import (exact_outputs, small_shot, solve, solve_in_parts, start, summary,
                               wait, write_run)

HALTED = 70


def final_error(folder: Path, steps: int) -> float:
    """The error of the last state alone, against the highest energy."""
    lossy, raw = (np.load(folder / side / f"state_{steps}.npy").astype(np.float64)
                  for side in ("lossy", "raw"))
    peak = np.loadtxt(folder / "raw/energy.csv", delimiter=",", skiprows=1, ndmin=2)[:, 1].max()
    return float(np.sqrt(Medium.of(folder / "run.toml").energy(lossy - raw) / peak))


@pytest.mark.parametrize("name", [*CLOSED, *OTHERS, *FAINT])
def test_the_promise_holds_and_the_guard_stays_quiet(tmp_path: Path, name: str) -> None:
    case = {**CLOSED, **OTHERS, **FAINT}[name]
    errors, report = case.measure(tmp_path)
    assert errors.snapshots >= 10
    assert errors.violations(case.keys.get("tolerance", 1e-3)) == []
    assert not report["guard_tripped"]
    if name in CLOSED:
        assert report["bytes_sent"] < report["bytes_raw"] / 2
        # Some of the faint run's noise is too small for float32, and is booked but not added.
        assert 1 <= report["error_estimate"] / errors.state < (2.6 if name == "faint" else 2.1)
    elif name == "ends_as_the_source_fires":
        # The energy outgrows the error after step 90, so each estimate is held to its own step.
        assert 1 <= report["error_estimate"] / final_error(tmp_path, 110) < 1.55
        (shorter := tmp_path / "shorter").mkdir()
        early = replace(case, keys=case.keys | {"steps": 90, "budget_steps": 110})
        assert 1 <= early.measure(shorter)[1]["error_estimate"] / errors.state < 1.55
    elif name in OTHERS:
        assert report["error_estimate"] >= 0.6 * errors.state
    else:
        assert report["error_estimate"] >= 0.6 * final_error(tmp_path, report["steps"])


# These broke the promise before the traces were audited and round-off was measured.
@pytest.mark.parametrize("family, seed", [("any", 94), ("any", 176), ("any", 209), ("any", 324),
                                          ("any", 337), ("round_off", 204)])
def test_what_the_search_has_found(family: str, seed: int) -> None:
    assert attempt(family, seed)


@pytest.mark.parametrize("seed", [2, 3, 5, 13])
def test_the_estimate_covers_the_error_of_a_plate_at_a_cut(seed: int) -> None:
    assert attempt("plates", seed)


def test_shaped_noise_is_priced_for_the_one_mode_of_a_steel_bead(tmp_path: Path) -> None:
    speeds = np.full((64, 8, 8), 340.0)
    speeds[63, 4, 4] = 5900
    errors, report = Case(speeds, {
        "grid": [64, 8, 8], "spacing_m": [10.0] * 3, "dt_s": 3.3 / 5900, "steps": 1500,
        "sources": [{**shot(6.8, 1.3), "position_m": [160.0, 20.0, 20.0]}], "receivers_m": [],
        "snapshot_every_steps": 1500, "memory_factor": 1.5, "checkpoint_every_s": 600},
        ranks=(1, 1)).measure(tmp_path)
    assert 0 < errors.state <= report["error_estimate"] < 1e-3


@pytest.mark.parametrize("share_of_estimate, is_kept", [(0.9, False), (1.01, False), (1.08, True)])
def test_a_lower_tolerance_keeps_only_a_result_that_meets_it(
        tmp_path: Path, share_of_estimate: float, is_kept: bool) -> None:
    run_file = Case(keys={"receivers_m": [], "steps": 400}).write(tmp_path)
    out = solve(run_file, tmp_path / "lossy", [1, 1], checkpoint_every_s=600)
    lower = share_of_estimate * summary(out)["error_estimate"]
    solve(run_file, out, [1, 1], checkpoint_every_s=600, tolerance=lower)
    assert summary(out)["steps_given_up"] == (0 if is_kept else 400)
    assert 0.5 * lower < summary(out)["error_estimate"] < lower
    raw = solve(run_file, tmp_path / "raw", [2], compress="off")
    assert compare(out, raw, Medium.of(run_file)).violations(lower) == []


@pytest.mark.parametrize("precision, margin", [("float32", 1e-9), ("float64", 1e-8)])
def test_traces_bear_the_shortest_wave_at_the_stability_limit(tmp_path: Path, precision: str,
                                                              margin: float) -> None:
    """There it has almost no energy, however large it is."""
    case = Case(np.full((16, 12, 20), 3000.0), {
        "grid": [16, 12, 20], "sources": [{**shot(15), "position_m": [200.0, 160.0, 80.0]}],
        "receivers_m": [[300.0, 160.0, 80.0], [100.0, 100.0, 200.0]], "precision": precision,
        "steps": 10_000, "snapshot_every_steps": 1000}, 1 - margin, (1, 1))
    assert case.measure(tmp_path)[0].violations() == []


def test_a_receiver_in_a_shadow_makes_the_run_start_over_once(tmp_path: Path) -> None:
    run_file = DARK.write(tmp_path)
    out = solve(run_file, tmp_path / "lossy", [1, 1], checkpoint_every_steps=50)
    raw = solve(run_file, tmp_path / "raw", [2], compress="off")
    assert compare(out, raw, Medium.of(run_file)).violations() == []
    assert summary(out)["steps_given_up"] == summary(out)["steps"]

    written = exact_outputs(out)
    for name in written:
        (out / name).unlink()
    solve(run_file, out, [2, 1], checkpoint_every_steps=50)
    assert exact_outputs(out).keys() == written.keys()
    for name in written.keys() - {"slice.npy"}:  # That one shows the restored state.
        assert exact_outputs(out)[name] == written[name]
    assert summary(out)["first_step"] == summary(out)["steps"]


def test_a_start_that_does_not_compress_replaces_the_steps_before_it(tmp_path: Path) -> None:
    run_file, out = DARK.write(tmp_path), tmp_path / "lossy"
    in_the_way = out / "state_135.npy"  # It ends the first start with its lossy steps half done.
    in_the_way.mkdir(parents=True)
    wait(start(run_file, out, [1, 1], checkpoint_every_steps=15), HALTED)
    in_the_way.rmdir()
    solve(run_file, out, [1, 1], checkpoint_every_steps=15, compress="off")
    raw = solve(run_file, tmp_path / "raw", [2], compress="off")
    assert summary(out)["steps_given_up"] == summary(out)["steps"]
    assert exact_outputs(out) == exact_outputs(raw)


def test_a_finished_run_is_audited_again_for_a_lower_tolerance(tmp_path: Path) -> None:
    run_file, out = DARK.write(tmp_path), tmp_path / "lossy"
    solve(run_file, out, [1, 1], checkpoint_every_s=600, tolerance=0.5, noise_share=3e-6)
    assert summary(out)["steps_given_up"] == 0
    assert 0 < summary(out)["error_estimate"] < 7e-4  # So the state meets 1e-3.
    solve(run_file, out, [1, 1], checkpoint_every_s=600, tolerance=1e-3)
    assert summary(out)["steps_given_up"] >= summary(out)["steps"]
    raw = solve(run_file, tmp_path / "raw", [2], compress="off")
    assert compare(out, raw, Medium.of(run_file)).violations() == []


def test_a_solver_that_corrects_its_mean_is_not_taken_again_for_its_drift(tmp_path: Path) -> None:
    run_file = OTHERS["long_in_a_small_box"].write(tmp_path)
    out = solve_in_parts(run_file, tmp_path / "out", [1, 1], (100, 15_000), budget_steps=15_000,
                         tolerance=1e-3)
    assert summary(out)["steps_given_up"] == 0
    assert summary(out)["bytes_sent"] < summary(out)["bytes_raw"] / 2


def test_a_silent_grid_of_one_node_passes_its_audit(tmp_path: Path) -> None:
    keys = small_shot(grid=[1, 1, 1], boundary={"kind": "periodic"}, sources=[],
                      receivers_m=[[0.0, 0.0, 0.0]], compress="auto")
    assert summary(solve(write_run(tmp_path, keys), tmp_path / "out", [1]))["steps_given_up"] == 0


def test_the_tolerance_follows_a_fading_field_through_restarts(tmp_path: Path) -> None:
    """A loud source, silence, and one that is 50 dB fainter."""
    sources = [shot(), shot(periods=14, amplitude=3e6)]
    run_file = Case(keys={"boundary": SPONGE, "precision": "float64", "sources": sources,
                          "steps": 1500, "budget_steps": 1500}).write(tmp_path)
    raw = solve(run_file, tmp_path / "raw", [2], compress="off")
    out = solve_in_parts(run_file, tmp_path / "default", [1, 1], (400, 600, 1500))
    assert compare(out, raw, Medium.of(run_file)).state_now < 1e-3
    assert summary(out)["bytes_sent"] < summary(out)["bytes_raw"] / 2
    unheld = solve(run_file, tmp_path / "unheld", [1, 1], fading_db=0)
    assert compare(unheld, raw, Medium.of(run_file)).state_now > 3e-3


def test_a_run_that_is_extended_again_and_again(tmp_path: Path) -> None:
    run_file = Case().write(tmp_path)
    out = solve_in_parts(run_file, tmp_path / "lossy", [1, 1], (500, 600, 1200, 4000))
    raw = solve(run_file, tmp_path / "raw", [2], steps=4000, compress="off")
    assert compare(out, raw, Medium.of(run_file)).violations() == []
    assert summary(out)["restarts"] == 3


def test_early_restarts_keep_to_the_square_root_of_the_steps(tmp_path: Path) -> None:
    run_file = Case(keys={"budget_steps": 50_000}).write(tmp_path)
    out = solve_in_parts(run_file, tmp_path / "lossy", [1, 1], range(200, 601, 100))
    raw = solve(run_file, tmp_path / "raw", [2], steps=600, compress="off")
    assert compare(out, raw, Medium.of(run_file)).violations(1e-3, 600 / 50_000) == []


def test_a_restart_that_asks_for_no_error_gives_the_bits_of_raw(tmp_path: Path) -> None:
    run_file = Case(keys={"receivers_m": []}).write(tmp_path)  # or the traces' audit would see it
    solve(run_file, tmp_path / "out", [1, 1], steps=200, checkpoint_every_s=600)
    out = solve(run_file, tmp_path / "out", [1, 1], steps=300, checkpoint_every_s=600, tolerance=0)
    raw = solve(run_file, tmp_path / "raw", [2], steps=300, compress="off")
    assert (out / "state_300.npy").read_bytes() == (raw / "state_300.npy").read_bytes()


def test_control_a_fixed_bound_of_1e_4_of_the_range_fails(tmp_path: Path) -> None:
    """The same check, on a NumPy solver that rounds both legs of its exchange to a fixed bound."""
    run_file = Case().write(tmp_path)
    medium = Medium.of(run_file)
    start = np.load(solve(run_file, tmp_path / "raw", [2], compress="off") / "state_300.npy")
    kx2, ky2, kz2 = np.ix_(*((2 * np.pi * scipy.fft.fftfreq(n, SPACING_M))**2 for n in GRID))

    def rounded(values: Array, bound: float) -> Array:
        spacing = 2 * bound * np.ptp(values)
        return np.asarray(np.rint(values / spacing) * spacing if bound else values)

    def run(bound: float) -> Array:
        u, previous = start.astype(np.float64)
        for _ in range(300):
            along_x = scipy.fft.ifft(-kx2 * scipy.fft.fft(rounded(u, bound), axis=0), axis=0).real
            along_yz = scipy.fft.ifft2(-(ky2 + kz2) * scipy.fft.fft2(u)).real
            change = (medium.speeds * medium.dt_s)**2 * (rounded(along_x, bound) + along_yz)
            u, previous = 2 * u - previous + change, u
        return np.array([u, previous])

    exact = run(0)
    assert medium.energy(run(1e-4) - exact) > (5 * 1e-3)**2 * medium.energy(exact)
