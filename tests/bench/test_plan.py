"""`sbx plan` against arithmetic done by hand."""
import json
import subprocess
from pathlib import Path
from typing import Any

import pytest

from bench.fit_plan import Measured, fit

RUN = """
grid = [6400, 6400, 6144]
spacing_m = [20.0, 20.0, 20.0]
dt_s = 0.001
steps = 50000
model = { file = "absent.npy" }
boundary = { kind = "periodic" }
sources = [{ position_m = [0.0, 0.0, 0.0], peak_hz = 10.0, delay_s = 0.15, amplitude = 1.0 }]
receivers_m = [[0.0, 0.0, 0.0]]
"""
FIELD_BYTES = 4 * 6400 * 6400 * 6144


def run_plan(folder: Path, *options: str, machines: int = 16,
             ranks: int = 64) -> "subprocess.CompletedProcess[str]":
    (folder / "run.toml").write_text(RUN)
    return subprocess.run(["sbx", "plan", folder / "run.toml", "--machines", str(machines),
                           "--ranks", str(ranks), *options],
                          capture_output=True, text=True, timeout=120)


def plan(folder: Path, *options: str, machines: int = 16, ranks: int = 64) -> Any:
    return json.loads(run_plan(folder, "--json", *options, machines=machines, ranks=ranks).stdout)


# Lossy pencils make a mesh of 4 x 4 machines, where raw ones keep their rows within machines.
@pytest.mark.parametrize("layout, remote", [("slabs", 15 / 16), ("pencils", 3 / 4 + 3 / 4)])
def test_a_starved_link_sets_the_step(tmp_path: Path, layout: str, remote: float) -> None:
    forecast = plan(tmp_path, "--link", "1", "--bits", "4", "--set", f"layout={layout}")
    raw_s = 2 * FIELD_BYTES * 15 / 16 / 64 / 0.95e6
    assert forecast["raw"]["step_s"] == pytest.approx(raw_s, rel=0.01)
    assert forecast["sbx"]["step_s"] == pytest.approx(2 * FIELD_BYTES * remote / 64 / 0.95e6 / 8,
                                                      rel=0.01)
    assert forecast["raw"]["checkpoint_bytes"] == 2 * FIELD_BYTES
    assert forecast["sbx"]["memory_bytes"] == pytest.approx(1.5 * forecast["raw"]["memory_bytes"])


def test_a_machine_sends_the_same_however_many_ranks_it_has(tmp_path: Path) -> None:
    def lossy(ranks: int) -> Any:
        return plan(tmp_path, "--link", str(64 / ranks), "--set", "laplacian=fft",
                    "--set", "layout=pencils", ranks=ranks)["sbx"]

    one, four = lossy(16), lossy(64)
    for figure in ("bits", "link_s", "messages_s"):
        assert four[figure] == pytest.approx(one[figure])


def test_a_twin_takes_a_quarter_more_steps_than_the_run(tmp_path: Path) -> None:
    plain = plan(tmp_path, "--link", "1")["sbx"]
    twin = plan(tmp_path, "--link", "1", "--twin")["sbx"]
    assert twin["total_s"] - plain["total_s"] == pytest.approx(62_500 * plain["step_s"])


def test_the_checks_send_raw_steps_on_the_lossy_boxes(tmp_path: Path) -> None:
    forecast = plan(tmp_path, "--link", "1", "--set", "layout=pencils",
                    "--set", "checkpoint_every_s=0", "--set", "checkpoint_every_steps=11000")["sbx"]
    raw_s = 2 * FIELD_BYTES * (3 / 4 + 3 / 4) / 64 / 0.95e6
    # A start, seven looks, five saves and a verdict.
    assert forecast["checks_s"] == pytest.approx(3.1 * (14.5 + 7 * 1.7 + 5 * 0.9 + 2.7) * raw_s,
                                                 rel=0.01)


def test_a_fast_link_is_left_alone(tmp_path: Path) -> None:
    forecast = plan(tmp_path, "--link", "100000", "--set", "checkpoint_every_s=0")
    assert forecast["sbx"]["bits"] == 32
    assert forecast["sbx"]["total_s"] == forecast["raw"]["total_s"]


def test_messages_set_the_step_of_a_small_grid(tmp_path: Path) -> None:
    # In slabs the blocks are 1 KB, so a machine sends one parcel to each other in two exchanges.
    step_s = plan(tmp_path, "--link", "25", "--set", "grid=[64,64,256]", "--set", "layout=slabs",
                  "--message-us", "10000", "--latency-ms", "50")["raw"]["step_s"]
    assert step_s == pytest.approx(2 * (15 * 0.01 + 0.05), rel=0.02)


def test_ranks_that_share_cores_take_longer(tmp_path: Path) -> None:
    own, shared = (plan(tmp_path, "--link", "25", "--cores", cores)["raw"]["cpu_s"]
                   for cores in ("8", "1"))
    assert shared == pytest.approx(4 * own)


def test_half_the_tolerance_costs_a_bit_on_the_way_out(tmp_path: Path) -> None:
    usual, strict = (plan(tmp_path, "--link", "1", "--set", "layout=slabs",
                          "--set", f"tolerance={tolerance}")["sbx"]["bits"]
                     for tolerance in (1e-3, 5e-4))
    # For each line of 400 values that goes out, 20 modes come back.
    assert strict == pytest.approx(usual + (400 + 20) / 800)


def test_an_fft_in_pencils_crosses_the_network_four_times(tmp_path: Path) -> None:
    forecast = plan(tmp_path, "--link", "1", "--set", "laplacian=fft", "--set", "layout=pencils",
                    machines=64)
    assert forecast["raw"]["slabs"] == 8
    assert forecast["raw"]["step_s"] == pytest.approx(4 * FIELD_BYTES * 7 / 8 / 64 / 0.95e6,
                                                      rel=0.01)


def test_edges_send_a_surface_and_are_transposes_when_raw(tmp_path: Path) -> None:
    transposes = plan(tmp_path, "--link", "1")
    by_edges = ("--link", "1", "--set", "laplacian=edges")
    edges = plan(tmp_path, *by_edges)
    twice = plan(tmp_path, *by_edges, "--set", "grid=[12800,12800,12288]")
    assert edges["raw"] == transposes["raw"]
    assert twice["sbx"]["link_s"] == pytest.approx(4 * edges["sbx"]["link_s"])


@pytest.mark.parametrize("setting, exchange_ratio, checkpoint_ratio", [
    ("compress=off", 1, 1), ("compress=lossless", 1.14, 1.2), ("tolerance=0", 1.14, 1.2),
    ("tolerance=1e-7", 1.14, 1.2), ("block_bound=0", 1.14, 32 / 7.3),
    ("time_budget_s=0", 1, 32 / 7.3)])
def test_exact_modes_gain_little(tmp_path: Path, setting: str, exchange_ratio: float,
                                 checkpoint_ratio: float) -> None:
    forecast = plan(tmp_path, "--link", "1", "--set", setting)
    for figure, ratio in (("step_s", exchange_ratio), ("checkpoint_bytes", checkpoint_ratio)):
        assert forecast["raw"][figure] / forecast["sbx"][figure] == pytest.approx(ratio, rel=0.01)


def test_another_solver_needs_no_run_file() -> None:
    def plan_own(*options: str) -> Any:
        return json.loads(subprocess.check_output(
            ["sbx", "plan", "--machines", "16", "--ranks", "64", "--link", "1", "--json", "--set",
             "grid=[6400,6400,6144]", "--set", "steps=50000", "--set", "laplacian=edges",
             *options]))

    wave = plan_own()
    elastic = plan_own("--arrays", "9", "--other-arrays", "5", "--ffts", "32")
    assert elastic["raw"]["step_s"] == pytest.approx(16 * wave["raw"]["step_s"])
    assert elastic["raw"]["checkpoint_bytes"] == 9 * FIELD_BYTES
    assert elastic["raw"]["memory_bytes"] == pytest.approx(24 * FIELD_BYTES / 64, rel=0.01)
    # Each FFT may add a quarter of the noise.
    assert elastic["sbx"]["bits"] == pytest.approx(wave["sbx"]["bits"] + 2)


def test_the_copies_of_frames_take_the_link(tmp_path: Path) -> None:
    without, series = (plan(tmp_path, "--link", "1", "--frames", frames, "--frame-bits", "4")["sbx"]
                       for frames in ("0", "100"))
    assert series["series_bytes"] == 100 * FIELD_BYTES / 8
    assert series["total_s"] - without["total_s"] == pytest.approx(
        series["series_bytes"] / 64 / 0.95e6, rel=0.02)


def test_the_fit_finds_the_speeds_that_made_its_runs() -> None:
    truth = {"compute-ns": 20.0, "message-us": 30.0, "latency-ms": 3.0, "fft": 5.0, "edges": 12.0}
    runs = [Measured(way, compress, (side,) * 3, machines, 4 * machines,
                     ("--link", "100", "--set", "steps=1000"))
            for way, compress in (("fft", "auto"), ("edges", "auto"), ("fft", "off"))
            for side, machines in ((128, 4), (512, 4), (256, 32))]
    fitted = fit([run._replace(step_s=run.forecast(truth)["step_s"]) for run in runs])
    assert fitted == pytest.approx(truth, rel=0.1)


@pytest.mark.parametrize("options, cause", [(["--link", "0"], "--link"),
                                            (["--link", "1", "--ffts", "0"], "--ffts"),
                                            (["--link", "1", "--set", "stepz=1"], "stepz")])
def test_bad_input_is_named(tmp_path: Path, options: list[str], cause: str) -> None:
    result = run_plan(tmp_path, *options)
    assert result.returncode != 0 and cause in result.stderr
