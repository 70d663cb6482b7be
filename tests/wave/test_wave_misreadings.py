"""With a step far under the limit, a lossy step's report of the energy is very noisy."""
from pathlib import Path

import pytest

from tests.support.mpirun import needs_open_mpi
from tests.wave.solver import Keys, start, wait, write_run

pytestmark = needs_open_mpi


def source(position_m: list[float], peak_hz: float, delay_s: float, amplitude: float) -> Keys:
    return {"position_m": position_m, "peak_hz": peak_hz, "delay_s": delay_s,
            "amplitude": amplitude}


RUNS: dict[str, Keys] = {
    "periodic": {
        "grid": [16, 16, 16], "dt_s": 2.940420775582891e-05, "tolerance": 0.1, "fading_db": 0,
        "model": {"kind": "random", "min_m_per_s": 300.0, "max_m_per_s": 5000.0,
                  "correlation_cells": 2},
        "sources": [source([300.0, 280.0, 200.0], 200.0, 0.0, 1e12),
                    source([80.0, 240.0, 20.0], 200.0, 0.0, 1e7),
                    source([100.0, 80.0, 180.0], 17.004369039695792, 0.08821262326748673, 1e5)]},
    "sponge": {
        "grid": [256, 4, 1], "dt_s": 9.00316316157106e-05, "laplacian": "fft",
        "model": {"kind": "uniform", "speed_m_per_s": 2000.0},
        "boundary": {"kind": "sponge", "width_cells": 1, "g_max_per_s": 33321.62203618775},
        "sources": [source([3280.0, 0.0, 0.0], 200.0, 0.005863265649432132, -1e9),
                    source([3420.0, 0.0, 0.0], 200.0, 0.030389939752695272, 1e15),
                    source([1300.0, 60.0, 0.0], 200.0, 0.08154227261540774, 1e7)]}}


@pytest.mark.parametrize("name", RUNS)
def test_such_noise_is_not_taken_for_damage(name: str, tmp_path: Path) -> None:
    keys: Keys = {"spacing_m": [20.0] * 3, "precision": "float64", "compress": "always",
                  "steps": 1000, "checkpoint_every_steps": 37}
    said = wait(start(write_run(tmp_path, keys | RUNS[name]), tmp_path / "out", [1, 1, 1]))
    assert "jumped" not in said
