"""Trace files are right by default, and belong to the request that was last made."""
import shutil
from pathlib import Path

import numpy as np
import pytest
import segyio

from tests.wave.solver import (Array, Keys, energies, exact_outputs, refusal, relative_error,
                               small_shot, solve, start, summary, write_run)
from tests.wave.test_wave_survey import RICKER, skipped, write_survey

ONE_SHOT = "shot,x_m,y_m,z_m\n1,100,150,90\n"
ON_NODES = "x_m,y_m,z_m\n160,150,90\n100,200,30\n"


def errors(out: Path, keys: Keys, speed: float) -> Array:
    """Of each trace, against a point source under a free surface."""
    [source] = keys["sources"]

    def green(place: Array) -> Array:
        distances = np.linalg.norm(keys["receivers_m"] - place, axis=1)
        time_s = keys["dt_s"] * np.arange(1, keys["steps"] + 1)[:, None] - distances / speed
        q = (np.pi * source["peak_hz"] * (time_s - source["delay_s"]))**2
        return np.asarray(1e9 * (1 - 2 * q) * np.exp(-q) / (4 * np.pi * speed**2 * distances))

    place = np.array(source["position_m"])
    truth: Array = green(place) - green(place * [1, 1, -1])
    return np.asarray(np.linalg.norm(np.load(out / "traces.npy") - truth, axis=0)
                      / np.linalg.norm(truth, axis=0))


def land_shot(speed: float, place: list[float], peak_hz: float, delay_s: float,
              **keys: object) -> Keys:
    return small_shot(
        spacing_m=[20.0] * 3, model={"kind": "uniform", "speed_m_per_s": speed}, free_surface=True,
        sources=[{"position_m": place, "peak_hz": peak_hz, "delay_s": delay_s, "amplitude": 1e9}],
        boundary={"kind": "periodic"}, **keys)


def test_receivers_in_line_with_a_source_have_no_false_event_by_default(tmp_path: Path) -> None:
    keys = land_shot(2000, [800, 640, 200], 12, 0.1, grid=[96, 80, 48], dt_s=0.0005, steps=800,
                     receivers_m=[[800 + offset, 640, 200] for offset in (100, 120, 140)])
    out = solve(write_run(tmp_path, keys), tmp_path / "out", [2])
    assert errors(out, keys, 2000).max() <= 0.004


@pytest.mark.parametrize("depth_m", [0.5, 2, 15])
def test_positions_keep_their_accuracy_at_any_depth(tmp_path: Path, depth_m: float) -> None:
    keys = land_shot(1500, [803.5, 640, depth_m], 1500 / 160, 0.14, grid=[96, 64, 48], dt_s=0.0008,
                     steps=560, receivers_m=[[803.5 + 20 * cells, 640, z] for cells in (4, 6, 8, 13)
                                             for z in (0.1, 2, 5, 15, 25)])
    out = solve(write_run(tmp_path, keys), tmp_path / "out", [2], positions="exact")
    assert errors(out, keys, 1500).max() < 0.007


def test_a_trace_does_not_depend_on_the_other_receivers(tmp_path: Path) -> None:
    near = [[106.0, 150.0, 90.0], [140.0, 150.0, 85.0]]
    run = write_run(tmp_path, small_shot(positions="exact", receivers_m=near))
    speeds = np.load(tmp_path / "vp.npy")
    speeds[15, 2, 2] = 340
    np.save(tmp_path / "vp.npy", speeds)
    alone = solve(run, tmp_path / "alone", [1])
    beside = solve(run, tmp_path / "beside", [1], receivers_m=[*near, [300.0, 50.0, 30.0]])
    assert np.array_equal(np.load(alone / "traces.npy"), np.load(beside / "traces.npy")[:, :2])


@pytest.mark.parametrize("dt_ms", [1, 2, 1.3, 0.25, 1.23456])
def test_segyio_gives_the_times_of_the_samples(tmp_path: Path, dt_ms: float) -> None:
    run = write_run(tmp_path, small_shot(dt_s=dt_ms / 1000, spacing_m=[25.0] * 3,
                                         steps=round(150 / dt_ms)))
    out = solve(run, tmp_path / "out", [1])
    trace = np.load(out / "traces.npy")[:, 2]
    with segyio.open(out / "traces.sgy") as file:
        assert len(file.samples) >= len(trace) and file.text[0].startswith(b"C 1 Synthetic")
        truth = np.interp(file.samples, dt_ms * np.arange(1, len(trace) + 1), trace)
        assert relative_error(file.trace[2], truth) < (2e-3 if dt_ms == 1.23456 else 1e-6)


def test_other_positions_are_another_problem_even_on_nodes(tmp_path: Path) -> None:
    run = write_survey(tmp_path, ONE_SHOT, ON_NODES, checkpoint_every_s=600)
    out, stores = tmp_path / "out", [tmp_path / "store"]
    solve(run, out, [1], stores, positions="nearest")
    assert "another problem" in refusal(start(run, out, [1], stores))
    shutil.rmtree(out / "shot_0001")
    solve(run, out, [1], stores)
    fresh = solve(run, tmp_path / "fresh", [1])
    assert exact_outputs(out / "shot_0001") == exact_outputs(fresh / "shot_0001")


CHANGES: Keys = {
    "grid": [18, 15, 20], "spacing_m": [20.0, 25.0, 30.0], "dt_s": 0.001, "steps": 3,
    "precision": "float64", "model": {"kind": "uniform", "speed_m_per_s": 2000},
    "model_grid": [17, 1, 20], "boundary": {"kind": "periodic"}, "free_surface": False,
    "positions": "nearest", "wavelet": RICKER | {"peak_hz": 26}, "shots": {"file": "other.csv"},
    "receivers": {"file": "other.csv"}, "tolerance": 1e-4, "budget_steps": 9, "compress": "always",
    "block_bound": 1, "block_tolerance": 1e-3, "noise_share": 0.5, "fading_db": 90,
    "checkpoint_tolerance": 1e-5, "checkpoint_copies": 2, "archive": "archive",
    "snapshot_every_steps": 1, "snapshot_bound": 1e-3, "snapshot_file_limit_gb": 1}
# These choose only how the same answer is reached.
MEANS: Keys = {
    "time_budget_s": 1, "memory_factor": 2, "checkpoint_every_s": 60, "checkpoint_every_steps": 1,
    "wall_time_limit_s": 3600, "laplacian": "fft", "layout": "slabs", "message_cost_bytes": 1}


def test_every_key_that_changes_a_result_is_in_a_shots_request(tmp_path: Path) -> None:
    run = write_survey(tmp_path, ONE_SHOT, ON_NODES, steps=2, budget_steps=5,
                       model={"kind": "random", "min_m_per_s": 1500, "max_m_per_s": 3000})
    (tmp_path / "other.csv").write_text(ONE_SHOT.replace("100", "120"))
    known = refusal(start(run, tmp_path / "out", [1], nothing=1)).split("the keys are ")[1]
    assert set(known.split(", ")) == {*CHANGES, *MEANS, "sources", "receivers_m"}
    assert skipped(solve(run, solve(run, tmp_path / "out", [1]), [1], **MEANS)) == [True]

    def is_noticed(key: str, value: object) -> bool:
        out = solve(run, tmp_path / f"out-{key}", [1])
        process = start(run, out, [1], None, **{key: value})
        log = process.communicate()[0]
        return "shot 1, 1 of 1\n" in log and process.returncode in (0, 64)

    assert [key for key, value in CHANGES.items() if not is_noticed(key, value)] == []
    run.write_text(run.read_text().replace('receivers = { file = "receivers.csv" }', ""))
    assert is_noticed("receivers_m", [[160, 150, 90]])


def test_a_blank_shot_is_all_shots_unless_it_could_be_the_one_above(tmp_path: Path) -> None:
    shots = "shot,x_m,y_m,z_m,delay_s\n1,100,150,90,\n2,120,150,90,0.01\n"
    receivers = "shot,x_m,y_m,z_m\n2,20,25,30\n,40,50,60\n"
    out = solve(write_survey(tmp_path, shots, receivers, steps=2), tmp_path / "out", [2])
    assert summary(out / "shot_0001")["receivers_m"] == [[40, 50, 60]]
    assert summary(out / "shot_0002")["receivers_m"] == [[20, 25, 30], [40, 50, 60]]
    run = write_survey(tmp_path, shots, receivers + "1,20,25,30\n")
    assert "line 3: shot is blank" in refusal(start(run, tmp_path / "other", [1]))


@pytest.mark.parametrize("first", [{}, {"snapshot_every_steps": 50, "snapshot_bound": 0}])
def test_a_finished_shot_is_taken_again_for_snapshots_that_it_lacks(tmp_path: Path,
                                                                    first: Keys) -> None:
    run = write_survey(tmp_path, ONE_SHOT, ON_NODES, checkpoint_every_s=600)
    out = solve(run, solve(run, tmp_path / "out", [2], **first), [2], snapshot_every_steps=50)
    film = solve(run, tmp_path / "film", [2], snapshot_every_steps=50)
    assert exact_outputs(out / "shot_0001") == exact_outputs(film / "shot_0001")


def test_the_audit_goes_by_the_traces_as_they_are_written(tmp_path: Path) -> None:
    """The record ends as the wave arrives, so the grid's own trace is mostly the false event."""
    run = write_run(tmp_path, small_shot(
        grid=[64, 24, 24], spacing_m=[10.0] * 3, dt_s=1e-3, steps=50, precision="float64",
        model={"kind": "uniform", "speed_m_per_s": 1500}, boundary={"kind": "periodic"},
        wavelet=RICKER | {"peak_hz": 15, "delay_s": 1.3 / 15}, positions="exact",
        sources=[{"position_m": [123, 120, 120]}], receivers_m=[[190, 120, 120]]))
    lossy, exact = (np.load(solve(run, tmp_path / mode, [1, 1], compress=mode) / "traces.npy")
                    for mode in ("always", "off"))
    assert relative_error(lossy, exact) < 2e-3


@pytest.mark.parametrize("peak_hz", [32, 40])
def test_energies_keep_the_tolerance_with_a_short_time_step(tmp_path: Path, peak_hz: int) -> None:
    run = write_run(tmp_path, small_shot(
        grid=[128, 1, 32], spacing_m=[10.0] * 3, dt_s=0.00003815, steps=1000, receivers_m=[],
        boundary={"kind": "periodic"}, sources=[{"position_m": [0, 0, 0]}],
        wavelet=RICKER | {"peak_hz": peak_hz, "delay_s": 1.3 / peak_hz}))
    speeds = np.full((128, 1, 32), 340.0)
    speeds[32, 0, 6] = 5900
    np.save(tmp_path / "vp.npy", speeds)
    lossy, exact = (energies(solve(run, tmp_path / mode, [1, 1], compress=mode) / "energy.csv")
                    for mode in ("always", "off"))
    assert (abs(lossy - exact) <= 1e-3 * np.maximum.accumulate(exact)).all()


@pytest.mark.parametrize("name", ["energy.csv", "slice.npy"])
def test_a_shot_with_a_file_cut_short_is_not_skipped(tmp_path: Path, name: str) -> None:
    run = write_survey(tmp_path, ONE_SHOT, ON_NODES)
    file = solve(run, tmp_path / "out", [1]) / "shot_0001" / name
    whole = file.read_bytes()
    file.write_bytes(whole[:20])
    solve(run, tmp_path / "out", [1])
    assert file.read_bytes() == whole


@pytest.mark.parametrize("precision", ["float32", "float64"])
def test_exact_energies_have_the_same_bits_on_any_boxes(tmp_path: Path, precision: str) -> None:
    run = write_run(tmp_path, small_shot(precision=precision, checkpoint_every_s=600))
    solve(run, tmp_path / "parts", [3], steps=60)
    outs = [solve(run, tmp_path / "one", [1]), solve(run, tmp_path / "parts", [2]),
            solve(run, tmp_path / "pencils", [4], layout="pencils", compress="lossless")]
    assert len({(out / "energy.csv").read_text() for out in outs}) == 1


@pytest.mark.parametrize("every_s", [0, 600])
def test_an_exact_rerun_may_drop_the_series(tmp_path: Path, every_s: int) -> None:
    run = write_run(tmp_path, small_shot(grid=[48, 15, 20], receivers_m=[]))
    out = solve(run, tmp_path / "out", [1, 1], compress="always", checkpoint_every_s=600,
                snapshot_bound=0, snapshot_every_steps=50)
    assert summary(out)["error_estimate"] > 0
    solve(run, out, [1, 1], steps=150, checkpoint_every_s=every_s)
    assert exact_outputs(out) == exact_outputs(solve(run, tmp_path / "exact", [1], steps=150))


def test_a_run_whose_loud_sources_cancel_can_be_extended(tmp_path: Path) -> None:
    keys = small_shot(
        grid=[61, 17, 13], spacing_m=[10.0] * 3, dt_s=0.0032431111495399537, receivers_m=[],
        positions="nearest", compress="auto", checkpoint_every_s=600,
        sources=[{"position_m": [x, 90, 40], "peak_hz": 2.0556392794654466,
                  "delay_s": 0.7297000086464897, "amplitude": amplitude}
                 for x, amplitude in [(300, 1e16), (304, -1e16)]])
    del keys["boundary"]
    run = write_run(tmp_path, keys)
    speeds = np.full((61, 17, 13), 340, "f4")
    speeds[30:] = 1020
    np.save(tmp_path / "vp.npy", speeds)
    for first, steps in (0, 140), (140, 200), (200, 300):
        assert summary(solve(run, tmp_path / "out", [1, 1], steps=steps))["first_step"] == first
