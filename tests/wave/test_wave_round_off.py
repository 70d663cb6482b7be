"""sbx-wave at round-off."""
from pathlib import Path

from tests.wave.solver import solve, write_run


def test_a_wavelet_that_rises_out_of_underflow_is_no_damage(tmp_path: Path) -> None:
    source = {"position_m": [365.5, 412.8, 247.1], "peak_hz": 25.0, "delay_s": 0.194,
              "amplitude": 1.226e7}
    run = write_run(tmp_path, {"grid": [48, 32, 32], "spacing_m": [20.0] * 3, "dt_s": 0.0013,
                               "steps": 120, "model": {"kind": "basin"}, "sources": [source],
                               "checkpoint_every_steps": 100, "laplacian": "fft"})
    out = solve(run, tmp_path / "out", [1, 1], compress="round_off")
    assert not any("energy_jumped" in log.read_text() for log in out.rglob("events.jsonl"))
