"""A new folder that cannot use the store which it is led to starts from step 0."""
from pathlib import Path

import pytest

from tests.checkpoint.folders import start
from tests.support.mpirun import declared, needs_open_mpi

pytestmark = needs_open_mpi


@pytest.mark.parametrize("opened", ["before", "after"])
def test_tighter_frames_in_a_reused_name(tmp_path: Path, opened: str) -> None:
    program = """
    def open_series():
        global frames
        frames = sbx.Series(run, "frames", u.dtype, *where, bound=float(words[0]))
    def before_steps(n):
        began.append(n)
        if words[1] == "after" and len(began) == 1:
            open_series()
    began = []
    with sbx.exit_on_error(), open_run("out", 10, checkpoint_fingerprint="count") as run:
        run.protect_field("u", u, *where)
        if words[1] == "before":
            open_series()
        run.solve(**count(u), before_steps=before_steps, after_step=lambda n: frames.append(n, u))
    assert began[-1] == 0"""
    start(program, tmp_path, "0.01", opened)
    assert "do not meet" in start(program, tmp_path, "0", opened, code=64).stderr
    (tmp_path / "out").rename(tmp_path / "rough")
    with declared(SBX_FOLDER="new"):
        start(program, tmp_path, "0", opened)


def test_a_migration_whose_step_read_frames_that_are_erased(tmp_path: Path) -> None:
    program = """
    def open_leg(name):
        return open_run(words[0] + "/" + name, 10, checkpoint_fingerprint=name)

    with sbx.exit_on_error(), open_leg("forward") as forward, open_leg("backward") as backward:
        forward.protect_field("u", u, *where)
        frames, steps = sbx.Series(forward, "frames", u.dtype, *where), []
        forward.solve(**count(u), after_step=lambda n: (frames.append(n, u), steps.append(n)))
        backward.protect_field("v", v, *where)
        backward.solve(lambda n: np.add(v, frames.read(10 - n), out=v),
                       lambda: float(np.sum(v * v)))
        assert (v == 55).all() and len(steps) == int(words[1])
        frames.erase()"""
    for folder, steps in ("job1", "10"), ("job1", "0"), ("job2", "10"), ("job2", "0"):
        start(program, tmp_path, folder, steps)
