"""No later start goes on from half a body."""
from pathlib import Path

import pytest

from tests.run.starts import check
from tests.support.mpirun import needs_open_mpi

pytestmark = needs_open_mpi


def test_a_resume_has_the_term_of_the_step_that_was_saved(tmp_path: Path) -> None:
    check("""
    def start(kind, kill):
        u[...], v[...], total, began, earlier = 0, 1, np.zeros(1), [], logged()
        def after_step(n):
            if n == kill: kill_after(run, 10, earlier)
            if n == 10: (total if kind == "bytes" else v)[...] += comm.rank
            if kind == "frames": frames.append(n, u)
            if n == 10: run.save_next()
        with contextlib.suppress(Killed), open_run(kind, 15, checkpoint_every_steps=1000) as run:
            run.protect_field("u", u, *where)
            run.protect_image("image", v, *where)
            protect_sum(run, "total", total)
            frames = sbx.Series(run, "frames", u.dtype, *where)
            run.solve(**count(u), before_steps=began.append, after_step=after_step)
            assert kind != "frames" or frames.steps == list(range(1, 16))
        assert began == [0 if kill else 10] and np.all(total + v == 1 + comm.rank)
    for kind in "image", "bytes", "frames":
        start(kind, 12)
        start(kind, None)""", tmp_path)


def test_a_kept_sum_may_be_updated_while_the_state_stands_still(tmp_path: Path) -> None:
    check("""
    def start(kill):
        def add(n):
            if n == kill: kill_after(run, 4)
            v[...] = 0
            if n > 1: run.recall("sum", v, *where)
            run.keep("sum", v + 1, *where)
            if n == 4: run.save_next()
        with contextlib.suppress(Killed), open_run("run", 9, checkpoint_every_steps=1000) as run:
            run.protect_field("u", u, *where)
            run.no_test_steps()
            run.solve(lambda n: None, after_step=add)
            run.recall("sum", v, *where)
            assert np.all(v == 9)
    start(6)
    start(None)""", tmp_path)


def test_a_count_before_a_handled_error_is_not_saved(tmp_path: Path) -> None:
    check("""
    def start(end, bad_step):
        u[...], total = 0, np.zeros(1)
        def add(n):
            total[0] += 1
            if n == bad_step: raise OSError
        with open_run("run", 9) as run, contextlib.suppress(OSError):
            run.protect_field("u", u, *where)
            protect_sum(run, "total", total)
            run.solve(**count(u), after_step=add, last_step=end)
        return total[0]
    assert start(3, None) == 3
    for bad_step in 4, 6:
        assert start(9, bad_step) == bad_step
    assert start(9, None) == 9""", tmp_path)


@pytest.mark.parametrize("when", ["before", "after"])
def test_no_resume_begins_past_the_test_that_ended_the_loop(tmp_path: Path, when: str) -> None:
    """The run is dropped just before `end_here`, or just after it."""
    check("""
    def start(kill):
        u[...] = 0
        def after_step(n):
            if n in (2, 5): run.save_next()
            if u.max() < 5: return
            if kill == "before": kill_after(run, 2)
            run.end_here()
            if kill == "after": kill_after(run, 2)
        with open_run("run") as run:
            run.protect_field("u", u, *where)
            run.solve(**count(u), after_step=after_step)
        assert u.max() == 5
    with contextlib.suppress(Killed):
        start(words[0])
    for again in range(2):
        start(None)""", tmp_path, when)
