"""Errors that earlier starts have let in, and round-off, stay within their bounds."""
import json
from pathlib import Path
from typing import Any

import pytest

from tests.support.mpirun import BUILD, PYTHON, mpirun, needs_open_mpi

pytestmark = needs_open_mpi


def searched(search: str, *words: object) -> list[Any]:
    """It fails if a run breaks the promise."""
    command = [PYTHON, "-m", f"tests.accuracy.{search}", *map(str, words)]
    result = mpirun(command, (1, 1), env={"OPENBLAS_NUM_THREADS": "1"})
    return [json.loads(line) for line in result.stdout.splitlines()]


@pytest.mark.parametrize("seed, family", [(0, "block"), (1, "halo")])
def test_the_verdict_has_the_noise_of_earlier_boxes(seed: int, family: str) -> None:
    assert "errors gain energy" in searched("history_search", seed, 1, family)[0]["why_exact"]


def test_round_off_is_tested_where_no_noise_goes() -> None:
    assert "It grows" in searched("history_search", 3, 1, "own_block")[0]["why_exact"]


def test_a_longer_run_charges_the_earlier_errors_again() -> None:
    line, = searched("history_search", 5, 1, "repriced")
    assert 0 < line["given_up"] < 600 and line["why_exact"] == ""


def test_a_longer_run_that_may_not_round_gives_up_a_rounded_restart() -> None:
    line, = searched("history_search", 1, 1, "rounded")
    assert 0 < line["given_up"] < 300 and line["why_exact"] == ""


@pytest.mark.parametrize("seed", [
    pytest.param(11, id="transposes move"), pytest.param(6, id="halos move, and the run grows")])
def test_a_sound_solver_keeps_its_steps(seed: int) -> None:
    line, = searched("history_search", seed, 1, "sound")
    assert line["given_up"] == 0 and line["error"] > 0


def test_a_restart_keeps_its_bound_in_the_solvers_norm_at_every_level() -> None:
    lines = searched("restart_search", 0, 12) + searched("restart_search", 18, 1)
    # These two are lossless, since their first rounding moves the energy by over 0.1%.
    assert [line["seed"] for line in lines if line["error"] < 0.1] == [6, 10]


def test_a_restart_keeps_its_bound_though_its_price_was_a_lucky_draw() -> None:
    assert searched("restart_search", 95, 1)[0]["error"] > 0


@pytest.mark.parametrize("case", ["dipole", "vector", "row", "shot"])
def test_round_off_counts_where_the_field_is(case: str) -> None:
    line, = searched("round_off_client", case)
    assert line["error"] <= 1 and (line["estimate"] > 0) == (case == "shot"), line


def test_a_wave_in_a_corner_of_its_grid_balances(tmp_path: Path) -> None:
    (tmp_path / "run.toml").write_text("""
        grid = [1024, 1, 512]
        spacing_m = [20.0, 20.0, 20.0]
        dt_s = 0.0012
        steps = 300
        compress = "always"
        model = { kind = "basin" }
        [[sources]]
        position_m = [400.0, 0.0, 300.0]
        peak_hz = 10.0
        delay_s = 0.15
        amplitude = 1e9""")
    mpirun([BUILD / "bin/sbx-wave", tmp_path / "run.toml", "--out", tmp_path / "out"], (1, 1))
    assert json.loads((tmp_path / "out/summary.json").read_text())["verdict"] == "balanced"
