"""Compression takes memory even with no history, so `memory_factor` may leave no room for it."""
from pathlib import Path

from tests.wave.solver import small_shot, solve, summary, write_run


def test_a_run_with_no_room_goes_on_raw_and_keeps_its_lossy_steps(tmp_path: Path) -> None:
    keys = small_shot(compress="always", checkpoint_every_s=600, budget_steps=260, receivers_m=[])
    run_file = write_run(tmp_path, keys)
    tight = summary(solve(run_file, tmp_path / "tight", [1, 1], memory_factor=1.1))
    assert tight["error_estimate"] == 0 and tight["bytes_sent"] >= tight["bytes_raw"]

    out = solve(run_file, tmp_path / "out", [1, 1])
    assert summary(out)["error_estimate"] > 0
    solve(run_file, out, [1, 1], memory_factor=1.1, steps=260)
    assert (summary(out)["first_step"], summary(out)["steps_given_up"]) == (130, 0)
