"""Surveys, against the field of a point source and that of its image."""
import contextlib
import json
import re
import shutil
import signal
import subprocess
from pathlib import Path

import h5py
import numpy as np
import pytest
import segyio

from tests.launch.nodes import Nodes, wait_for
from tests.support.mpirun import needs_open_mpi
from tests.wave.solver import (Array, Keys, energies, exact_outputs, refusal, relative_error,
                               rough_speeds, small_shot, solve, solve_in_parts, start, summary,
                               write_run)

SPEED, PEAK_HZ, DELAY_S = 2000.0, 25.0, 0.055
RICKER = {"peak_hz": PEAK_HZ, "delay_s": DELAY_S, "amplitude": 1e9}
SHOTS = "shot,x_m,y_m,z_m\n7,103.5,151.2,8\n3,171,99.9,93.25\n12,230.1,160,40.4\n"
RECEIVERS = "x_m,y_m,z_m\n165.5,187.5,6\n85,120.25,6\n335,2,280.1\n100,150,90\n"


def ricker(time_s: Array) -> Array:
    q = (np.pi * PEAK_HZ * (time_s - DELAY_S))**2
    return np.asarray(1e9 * (1 - 2 * q) * np.exp(-q))


def lopsided(time_s: Array) -> Array:
    return np.asarray(ricker(time_s) - 0.5 * ricker(time_s - 0.011))


def write_survey(folder: Path, shots: str = SHOTS, receivers: str = RECEIVERS,
                 **changes: object) -> Path:
    (folder / "shots.csv").write_text(shots)
    (folder / "receivers.csv").write_text(receivers)
    return write_run(folder, {**small_shot(
        sources=[], receivers_m=[], shots={"file": "shots.csv"}, free_surface=True, wavelet=RICKER,
        receivers={"file": "receivers.csv"}), **changes})


def skipped(out: Path) -> list[bool]:
    return [shot["skipped"] for shot in json.loads((out / "survey.json").read_text())["shots"]]


@pytest.mark.parametrize("free_surface, depth_m, interval_s", [
    (False, 317.3, 0.004), (False, 320.0, 0.00013), (True, 6.5, 0.00025), (True, 71.0, 0.002)])
def test_a_point_source_gives_the_analytic_traces(tmp_path: Path, free_surface: bool,
                                                  depth_m: float, interval_s: float) -> None:
    times = np.arange(-0.02, 0.16, interval_s)
    np.savetxt(tmp_path / "w.csv", np.c_[times, lopsided(times)], delimiter=",",
               header="time_s,amplitude", comments="")
    source = np.array([313.7, 324.9, depth_m])
    receivers = source + [[75.5, 63.1, -2.0], [-40.3, 71.7, 55.5], [56.3, -44.9, 83.5],
                          [105.5, 3.1, -2.0], [-0.3, 101.7, 5.5], [6.3, -4.9, 83.5]]
    keys = small_shot(
        grid=[64, 64, 45 if free_surface else 64], spacing_m=[10.0] * 3, dt_s=0.00025, steps=720,
        model={"kind": "layered", "speeds_m_per_s": [SPEED], "depths_m": []}, positions="exact",
        boundary={"kind": "sponge", "width_cells": 4, "g_max_per_s": 50.0},
        free_surface=free_surface, wavelet={"file": "w.csv"},
        sources=[{"position_m": source.tolist()}], receivers_m=receivers.tolist())
    traces = np.load(solve(write_run(tmp_path, keys), tmp_path / "out", [2]) / "traces.npy")

    def green(place: Array) -> Array:
        distances = np.linalg.norm(receivers - place, axis=1)
        time_s = 0.00025 * np.arange(1, 721)[:, None] - distances / SPEED
        return np.asarray(lopsided(time_s) / (4 * np.pi * SPEED**2 * distances))

    truth: Array = green(source) - free_surface * green(source * [1, 1, -1])
    errors = [relative_error(*pair) for pair in zip(traces.T, truth.T)]
    assert max(errors) < 4e-3, np.round(errors, 4)


@pytest.mark.parametrize("free_surface, sources, dz_m", [
    (True, 1, 10.0), (True, 65, 10.0), (False, 1, 6.0)])
def test_receivers_near_a_source_and_in_line_give_the_analytic_traces(
        tmp_path: Path, free_surface: bool, sources: int, dz_m: float) -> None:
    source = np.array([201.75, 200.0, 4.0])
    offsets = [0, 3, 10, 25, 40, 55, 65, 75, 140]
    receivers = source + [[offset, 0, 2] for offset in offsets]
    keys = small_shot(
        grid=[56, 44, 24 if free_surface else 72], spacing_m=[10.0, 10.0, dz_m], dt_s=0.00025,
        steps=680, model={"kind": "uniform", "speed_m_per_s": SPEED}, positions="exact",
        boundary={"kind": "periodic"}, free_surface=free_surface, wavelet=RICKER,
        sources=[{"position_m": source.tolist(), "amplitude": 1 / sources}] * sources,
        receivers_m=receivers.tolist())
    out = solve(write_run(tmp_path, keys), tmp_path / "out", [2])

    def green(place: Array) -> Array:
        distances = np.linalg.norm(receivers - place, axis=1)
        time_s = 0.00025 * np.arange(1, 681)[:, None] - distances / SPEED
        return np.asarray(ricker(time_s) / (4 * np.pi * SPEED**2 * distances))

    truth: Array = green(source) - free_surface * green(source * [1, 1, -1])
    traces = np.load(out / "traces.npy")
    errors = [relative_error(*pair) for pair in zip(traces.T, truth.T)]
    assert max(errors) < 4e-3, np.round(errors, 4)
    with segyio.open(out / "traces.sgy", ignore_geometry=True) as file:
        assert np.array_equal(file.trace.raw[:].T[1:], traces)


@pytest.mark.parametrize("free_surface", [False, True])
def test_a_source_beside_an_interface_is_reciprocal(tmp_path: Path, free_surface: bool) -> None:
    run_file = write_run(tmp_path, small_shot(
        grid=[32] * 3, spacing_m=[10.0] * 3, dt_s=0.0005, steps=330, positions="exact",
        model={"kind": "layered", "speeds_m_per_s": [SPEED, 2 * SPEED], "depths_m": [145.0]},
        boundary={"kind": "periodic"}, free_surface=free_surface, wavelet=RICKER))
    places = [103.0, 100.0, 156.0], [200.0, 184.0, 60.0]
    up, down = (np.load(solve(run_file, tmp_path / str(i), [2], sources=[{"position_m": places[i]}],
                              receivers_m=[places[1 - i]]) / "traces.npy") for i in (0, 1))
    assert relative_error(4 * up, down) < 4e-3


@pytest.mark.parametrize("depth", [2, 3, 20, 37, 256])
@pytest.mark.parametrize("precision, limit", [("float64", 1e-12), ("float32", 2e-5)])
def test_a_free_surface_equals_a_mirrored_grid(tmp_path: Path, depth: int, precision: str,
                                               limit: float) -> None:
    keys = small_shot(grid=[9, 8, depth], boundary={"kind": "periodic"}, positions="exact",
                      wavelet=RICKER, sources=[{"position_m": [33.0, 50.0, 11.0]}],
                      receivers_m=[[90.0, 61.0, 4.0]], snapshot_every_steps=130)
    run_file = write_run(tmp_path, keys)
    half = solve(run_file, tmp_path / "half", [1], free_surface=True, precision=precision)
    speeds = rough_speeds(keys["grid"])
    np.save(tmp_path / "vp.npy", np.dstack([speeds, speeds[..., :1], speeds[..., :0:-1]]))
    image = {"position_m": [33.0, 50.0, 30.0 * depth - 11], "amplitude": -1}
    whole = solve(run_file, tmp_path / "whole", [1], grid=[9, 8, 2 * depth], precision="float64",
                  sources=[*keys["sources"], image])
    state = np.load(half / "state_130.npy")
    assert not state[..., 0].any()
    assert relative_error(state, np.load(whole / "state_130.npy")[..., :depth]) < limit
    assert relative_error(np.load(half / "traces.npy"), np.load(whole / "traces.npy")) < limit


@pytest.mark.parametrize("changes", [{}, {"free_surface": False, "boundary": {"kind": "periodic"}}])
def test_a_shot_has_the_same_bits_alone_and_on_any_ranks(tmp_path: Path, changes: Keys) -> None:
    run_file = write_survey(tmp_path, checkpoint_every_s=600, **changes)
    solve(run_file, tmp_path / "out", [3], steps=60)
    out = solve(run_file, tmp_path / "out", [4], layout="pencils")
    assert summary(out / "shot_0012")["first_step"] == 60
    (tmp_path / "shots.csv").write_text("shot,x_m,y_m,z_m\n12,230.1,160,40.4\n")
    alone = solve(run_file, tmp_path / "alone", [1])
    assert exact_outputs(out / "shot_0012") == exact_outputs(alone / "shot_0012")


@pytest.mark.parametrize("laplacian", ["transposes", "fft", "edges", "fft_edges"])
def test_compression_stays_on(tmp_path: Path, laplacian: str) -> None:
    run_file = write_survey(tmp_path, grid=[96, 24, 30], steps=200, laplacian=laplacian,
                            snapshot_every_steps=100)
    exact = solve(run_file, tmp_path / "exact", [2])
    lossy = solve(run_file, tmp_path / "lossy", [1, 1], compress="always")
    for shot in lossy.glob("shot_*"):
        result = summary(shot)
        assert result["error_estimate"] > 0 and result["steps_given_up"] == 0
        assert result["bytes_raw"] > 3 * result["bytes_sent"]
        for name in ("traces.npy", "state_100.npy"):
            assert relative_error(np.load(shot / name), np.load(exact / shot.name / name)) < 1e-3


def test_a_free_surface_resumes_from_rounded_checkpoints(tmp_path: Path) -> None:
    keys = small_shot(free_surface=True, receivers_m=[[165.5, 187.5, 6.0]], positions="exact",
                      boundary={"kind": "periodic"}, steps=400, budget_steps=400)
    run_file = write_run(tmp_path, keys)
    exact = solve(run_file, tmp_path / "exact", [1])
    lossy = solve_in_parts(run_file, tmp_path / "out", [1, 1], [150, 250, 400], compress="always")
    assert relative_error(np.load(lossy / "traces.npy"), np.load(exact / "traces.npy")) < 2e-3


def test_each_gather_has_its_own_geometry(tmp_path: Path) -> None:
    receivers = "shot,x_m,y_m,z_m\n3,201,139.9,6\n7,85,120.25,6\n12,1,2,3\n3,50.125,99.9,7.5\n"
    out = solve(write_survey(tmp_path, receivers=receivers), tmp_path / "out", [2])
    with segyio.open(out / "shot_0003/traces.sgy", ignore_geometry=True) as file:
        assert np.array_equal(file.trace.raw[:].T[1:], np.load(out / "shot_0003/traces.npy"))
        for byte, values in {9: [3, 3], 37: [50, 121], 41: [-6000, -7500], 49: [93250] * 2,
                             77: [99900] * 2, 81: [201000, 50125]}.items():
            assert file.attributes(byte)[:].tolist() == values


def test_only_shots_whose_results_are_there_are_skipped(tmp_path: Path) -> None:
    run_file, out = write_survey(tmp_path), tmp_path / "out"
    assert skipped(solve(run_file, out, [1])) == [False] * 3
    gather = out / "shot_0003/traces.sgy"
    whole = gather.read_bytes()
    gather.write_bytes(whole[:4000])
    (tmp_path / "shots.csv").write_text(SHOTS.replace("230.1", "230.2") + "13,5,5,5\n")
    assert "another problem" in refusal(start(run_file, out, [1]))
    shutil.rmtree(out / "shot_0012")
    assert skipped(solve(run_file, out, [2])) == [True, True, False, False]
    assert gather.read_bytes() == whole
    assert skipped(solve(run_file, out, [1], steps=131)) == [False] * 4
    assert skipped(solve(run_file, out, [1], steps=131)) == [True] * 4
    assert not list(out.rglob("UNFINISHED.txt"))


def test_a_finished_survey_is_kept_whole(tmp_path: Path) -> None:
    run_file = write_survey(tmp_path, steps=4, checkpoint_copies=2, checkpoint_every_s=600,
                            snapshot_every_steps=2, snapshot_file_limit_gb=1e-9)
    out, stores = tmp_path / "out", [tmp_path / "a", tmp_path / "b"]
    solve(run_file, out, [1, 1], stores)
    shutil.rmtree(stores[0])
    assert skipped(solve(run_file, out, [1, 1], stores)) == [True] * 3
    shutil.rmtree(stores[1])
    part = max(out.glob("shot_0003/state_*/*"))
    whole = part.read_bytes()
    part.unlink()
    assert skipped(solve(run_file, out, [1, 1], stores)) == [True, False, True]
    assert max(out.glob("shot_0003/state_*/*")).read_bytes() == whole


def test_gathers_of_other_steps_are_set_aside(tmp_path: Path) -> None:
    run_file = write_survey(tmp_path, steps=4)
    out = solve(run_file, tmp_path / "out", [1])
    before = {path: path.read_bytes() for path in out.glob("shot_*/traces.*")}
    solve(run_file, out, [1], steps=2)
    assert len(before) == 6
    for path, content in before.items():
        assert (path.parent / "superseded" / path.name).read_bytes() == content


def test_the_run_files_spelling_leaves_shots_finished(tmp_path: Path) -> None:
    run_file = write_survey(tmp_path, steps=2, archive="archive", checkpoint_every_steps=2)
    out = solve(run_file, tmp_path / "out", [1])
    assert skipped(solve(out / ".." / run_file.name, out, [1])) == [True] * 3


def test_a_resume_keeps_the_energy_under_a_free_surface(tmp_path: Path) -> None:
    run_file = write_run(tmp_path, small_shot(
        grid=[40, 14, 10], dt_s=0.0012, steps=500, free_surface=True, checkpoint_every_steps=500,
        receivers_m=[], boundary={"kind": "periodic"}, spacing_m=[20.0] * 3,
        model={"kind": "uniform", "speed_m_per_s": 2400},
        sources=[{"position_m": [300, 140, 100], "peak_hz": 4, "delay_s": 0.4, "amplitude": 1e9}]))
    exact = energies(solve(run_file, tmp_path / "exact", [1]) / "energy.csv")
    for steps in 499, 500:
        out = solve(run_file, tmp_path / "out", [1, 1], steps=steps, compress="always")
    assert np.allclose(energies(out / "energy.csv"), exact, atol=1e-4 * exact[:, 1].max())


def test_a_change_of_permissions_leaves_shots_finished(tmp_path: Path) -> None:
    run_file = write_survey(tmp_path, steps=2)
    out = solve(run_file, tmp_path / "out", [1])
    for path in out.glob("shot_*/*.*"):
        path.chmod(0o750)
    assert skipped(solve(run_file, out, [1])) == [True] * 3
    shutil.copytree(out.rename(tmp_path / "backup"), out)
    assert skipped(solve(run_file, out, [1])) == [True] * 3
    # That start has taken the files' new stamps, so the next needs no digest, and reads none.
    for receipts in out.glob("shot_*/.receipts"):
        receipts.write_text(re.sub("/[0-9a-f]{16}", "/" + "0" * 16, receipts.read_text()))
    assert skipped(solve(run_file, out, [1])) == [True] * 3
    # A copy opens its shots, and so gets branches of their stores.
    assert skipped(solve(run_file, shutil.copytree(out, tmp_path / "copy"), [1])) == [False] * 3


@pytest.mark.parametrize("shots, receivers, message", [
    (SHOTS + "4,1,2,0\n", RECEIVERS, "shots.csv, line 5: the position is on the free surface"),
    (SHOTS + "4.5,1,2,3\n", RECEIVERS, "shots.csv, line 5: shot is 4.5"),
    ("shot,x_m,y_m,z_m,delay_s\n4,1,2,3,-0.04\n", RECEIVERS, "line 2: the wavelet begins before"),
    (SHOTS, RECEIVERS + "1,375,3\n", "receivers.csv, line 6: the position is outside the grid: y"),
    (SHOTS, "shot,x_m,y_m,z_m\n8,1,2,3\n", "line 2: shot 8 is in no table of shots"),
    (SHOTS, "shot,x_m,y_m,z_m\n7,1,2,3\n", "has no receiver for shot 3")])
def test_a_bad_row_is_refused_before_any_shot(tmp_path: Path, shots: str, receivers: str,
                                              message: str) -> None:
    run_file = write_survey(tmp_path, shots, receivers)
    assert message in refusal(start(run_file, tmp_path / "out", [2]))
    assert not (tmp_path / "out").exists()


@pytest.mark.parametrize("changes, message", [
    ({}, "receivers.csv, line 4: the receiver is at a source"),
    ({"positions": "nearest"}, "receivers.csv, line 3: the receiver is near a source or in line")])
def test_the_log_names_a_receiver_that_keeps_a_false_event(tmp_path: Path, changes: Keys,
                                                           message: str) -> None:
    run_file = write_survey(tmp_path, "shot,x_m,y_m,z_m\n1,250,50,250\n2,50,50,18\n",
                            "x_m,y_m,z_m\n150,200,18\n250,50,18\n50,50,18\n", steps=2, **changes)
    log, _ = start(run_file, tmp_path / "out", [1]).communicate()
    assert log.index(message) < log.index("shot 1, 1 of 2") < log.index("finished 2 shots")


def test_a_wavelet_that_time_0_would_cut_is_refused(tmp_path: Path) -> None:
    (tmp_path / "w.csv").write_text("time_s,amplitude\n-0.02,-1\n0,2\n0.02,-1\n")
    run_file = write_run(tmp_path, small_shot(sources=[{"position_m": [33.0, 50.0, 11.0]}]))
    result = start(run_file, tmp_path / "out", [2], wavelet={"file": "w.csv"})
    assert "Add 0.02 to its delay_s" in refusal(result)
    solve(run_file, tmp_path / "out", [2], wavelet={"file": "w.csv", "delay_s": 0.02})


@needs_open_mpi
def test_a_lost_machine_and_a_stop_with_no_shared_folder(tmp_path: Path) -> None:
    if subprocess.run(["unshare", "-rm", "true"]).returncode != 0:
        pytest.skip("no mount namespaces")
    shots = "shot,x_m,y_m,z_m\n" + "".join(f"{n},{33.3 * n},151.2,8\n" for n in range(1, 10))
    run_file = write_survey(tmp_path, shots, steps=1000, checkpoint_every_steps=200,
                            checkpoint_copies=2, compress="lossless")
    exact, out = solve(run_file, tmp_path / "exact", [1], checkpoint_every_steps=0), tmp_path / "o"
    for name in ("o", "m0", "m1", "m2"):
        (tmp_path / name).mkdir()
    with contextlib.closing(Nodes(tmp_path, 3)) as nodes:
        nodes.program = ["unshare", "-rm", "sh", "-c", f"mount --bind {tmp_path}/$SBX_MACHINE {out}"
                         f" && exec sbx-wave {run_file} --out {out}"]
        nodes.start()
        wait_for((tmp_path / "m0/shot_0002").exists)
        nodes.kill(0)
        shutil.rmtree(nodes.store(0))
        wait_for((tmp_path / "m1/shot_0003").exists)
        nodes.running[1].send_signal(signal.SIGTERM)
        assert nodes.wait() == [75, 75]
        assert summary(tmp_path / "m1/shot_0001")["first_step"] == 1000
        nodes.options = ["--ranks", 4]
        nodes.start()
        assert nodes.wait() == [0, 0, 0]
    [results] = [path.parent for path in tmp_path.glob("m?/survey.json")]
    for shot in exact.glob("shot_*"):
        assert exact_outputs(results / shot.name) == exact_outputs(shot)


@pytest.mark.parametrize("name", ["turned.npy", "turned.h5"])
def test_ranks_share_the_reading_of_a_model_whose_lines_they_cut(tmp_path: Path, name: str) -> None:
    keys = small_shot(grid=[7, 250, 210], steps=2, receivers_m=[], boundary={"kind": "periodic"},
                      checkpoint_every_s=600)
    run_file = write_run(tmp_path, keys)
    turned = np.ascontiguousarray(rough_speeds(keys["grid"]).T)
    np.save(tmp_path / "turned.npy", turned)
    with h5py.File(tmp_path / "turned.h5", "w") as file:
        file["vp"] = turned
    solve(run_file, tmp_path / "out", [1], steps=1)
    # The store's fingerprint has every speed.
    out = solve(run_file, tmp_path / "out", [3], layout="slabs",
                model={"file": name, "axes": "zyx", "z_starts_at": "top"})
    assert summary(out)["first_step"] == 1


def test_a_faint_shot_takes_a_second_pass_by_itself(tmp_path: Path) -> None:
    shots = "shot,x_m,y_m,z_m\n1,1703.5,151.2,8\n2,203.5,151.2,8\n"
    run_file = write_survey(tmp_path, shots, grid=[96, 24, 30])
    exact = solve(run_file, tmp_path / "exact", [1])
    lossy = solve(run_file, tmp_path / "lossy", [1, 1], compress="always")
    for name, is_faint in (("shot_0001", True), ("shot_0002", False)):
        assert (summary(lossy / name)["steps_given_up"] > 0) == is_faint
        traces, truth = (np.load(out / name / "traces.npy") for out in (lossy, exact))
        assert relative_error(traces, truth) < 2e-3
