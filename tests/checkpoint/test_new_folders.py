"""A new folder that cannot use the store which it is led to starts from step 0."""
import shutil
from pathlib import Path

import pytest

from tests.checkpoint.folders import start
from tests.support.mpirun import needs_open_mpi

pytestmark = needs_open_mpi


@pytest.mark.parametrize("opened", ["before", "after"])
def test_tighter_frames_in_a_reused_name(tmp_path: Path, opened: str) -> None:
    program = """
    with sbx.exit_on_error(), open_run("out", 10, checkpoint_fingerprint="count") as run:
        run.protect_field("u", u, *where)
        if words[1] == "after":
            run.begin(**count(u))
        frames = sbx.Series(run, "frames", u.dtype, *where, bound=float(words[0]))
        if words[1] == "before":
            run.begin(**count(u))
        assert run.steps_done() == 0
        while run.step():
            frames.append(run.steps_done(), u)
        run.finish()"""
    start(program, tmp_path, "0.01", opened)
    assert "do not meet" in start(program, tmp_path, "0", opened, code=64).stderr
    (tmp_path / "out").rename(tmp_path / "rough")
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


@pytest.mark.parametrize("left", ["stores", "name", "archive"])
def test_no_new_folder_goes_on_from_a_refused_start(tmp_path: Path, left: str) -> None:
    program = """
    def make(name, steps):
        return open_run(f"{words[0]}/{name}", steps, checkpoint_fingerprint=name,
                        checkpoint_archive=f"archive/{name}" * (words[2] == "archive"))

    with sbx.exit_on_error(), make("quick", 30) as a, make("slow", 10) as b:
        for run, w in (a, u), (b, v):
            run.protect_field("w", w, *where)
            run.begin(**count(w))
        goes_on = sbx.Turns(a, b).next if words[1] == "declared" else lambda: True
        while goes_on():
            for _ in range(3):
                a.step()
                if a.steps_done() == 2:
                    a.save_next()
            while words[2] == "archive" and comm.allreduce(not any(
                    Path("archive/quick").glob("checkpoints/*/*.manifest"))):
                a.progress()
            b.step()
        a.finish()
        b.finish()"""
    assert ".sbx-refused" in start(program, tmp_path, "old", "undeclared", left, code=64).stderr
    if left != "stores":
        (tmp_path / "old").rename(tmp_path / "moved")
    if left == "archive":
        shutil.rmtree(tmp_path / "stores")
    for _ in range(2):
        new = "old" if left == "name" else "new"
        assert "a refused start" in start(program, tmp_path, new, "declared", left, code=64).stderr
    if left == "stores":
        (tmp_path / "old/quick/.sbx-refused").unlink()
        start(program, tmp_path, "old", "declared", left)
