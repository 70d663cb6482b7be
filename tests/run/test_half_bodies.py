"""No later start goes on from half a body."""
from pathlib import Path

import pytest

from tests.run.starts import check
from tests.support.mpirun import needs_open_mpi

pytestmark = needs_open_mpi


def test_a_term_after_end_step_is_refused_in_a_loop_that_ends_early(tmp_path: Path) -> None:
    check("""
    def start(folder, ends):
        with open_run(folder) as run:
            run.protect_field("u", u, *where)
            run.protect_image("image", v, *where)
            for n in range(run.restore(), 5):
                u[...] += 1
                run.end_step()
                v[...] += u * comm.rank
            if ends: run.end_here()
            run.finish()
    for ends in True, False:
        assert "image has changed since the last end_step" in refusal(start, str(ends), ends)""",
          tmp_path)


def test_a_resume_that_skips_a_term_after_some_end_steps_is_refused(tmp_path: Path) -> None:
    check("""
    def start(kind, when, kill):
        u[...], v[...], total = 0, 1, np.zeros(1)
        def add(n):
            if n % 10 == 9: (total if kind == "bytes" else v)[...] += comm.rank
        with (contextlib.suppress(Killed),
              open_run(kind + when, 15, checkpoint_every_steps=1000) as run):
            run.protect_field("u", u, *where)
            run.protect_image("image", v, *where)
            protect_sum(run, "total", total)
            frames = sbx.Series(run, "frames", u.dtype, *where)
            first = run.restore()
            assert first == (0 if kill else 10)
            for n in range(first, 15):
                if n == kill: raise Killed
                if when == "top": add(n - 1)
                u[...] += 1
                if kind == "frames": frames.append(n + 1, u)
                if when == "before": add(n)
                if n in (9, 10): run.save_next()  # The second waits for the first.
                run.end_step()
                if when == "after": add(n)
            run.finish()
    for kind in "image", "bytes", "frames":
        for when in "top", "before", "after":
            start(kind, when, 11)
            wanted = "the checkpoint lacks it" if when == "after" else "no refusal"
            assert wanted in refusal(start, kind, when, None), (kind, when)""", tmp_path)


def test_a_kept_sum_may_be_updated_while_the_state_stands_still(tmp_path: Path) -> None:
    check("""
    def start(when, kill):
        def add(n):
            v[...] = 0
            if n > 0: run.recall("sum", v, *where)
            run.keep("sum", v + 1, *where)
        with contextlib.suppress(Killed), open_run(when, 9, checkpoint_every_steps=1000) as run:
            run.protect_field("u", u, *where)
            for n in range(run.restore(), 9):
                if n == kill: raise Killed
                if when == "before": add(n)
                if n in (3, 4): run.save_next()
                run.end_step()
                if when == "after": add(n)
            run.finish()
            run.recall("sum", v, *where)
            assert np.all(v == 9)
    for when, wanted in ("before", "no refusal"), ("after", "the checkpoint lacks it"):
        start(when, 5)
        assert wanted in refusal(start, when, None)""", tmp_path)


def test_a_clock_may_be_set_before_the_test_but_no_term_be_skipped(tmp_path: Path) -> None:
    check("""
    def start(kind, kill):
        u[...], value = 0, np.zeros(1)
        with contextlib.suppress(Killed), open_run(kind) as run:
            run.protect_field("u", u, *where)
            protect_sum(run, kind, value)
            for n in range(run.restore(), 100):
                if kind == "clock": value[0] = n
                if n == kill: raise Killed
                if n == 7: break
                u[...] += 1
                if n == 2: run.save_next()
                run.end_step()
                if kind == "sum": value += 1
            run.end_here()
            run.finish()
    for kind, wanted in ("clock", "no refusal"), ("sum", "sum has changed"):
        start(kind, 5)
        assert wanted in refusal(start, kind, None)""", tmp_path)


def test_a_count_before_a_handled_error_is_not_saved(tmp_path: Path) -> None:
    check("""
    def start(end, bad_step):
        u[...], total = 0, np.zeros(1)
        with open_run("run", 9) as run:
            run.protect_field("u", u, *where)
            protect_sum(run, "total", total)
            with contextlib.suppress(OSError):
                for n in range(run.restore(), end):
                    total += 1
                    if n == bad_step: raise OSError
                    u[...] += 1
                    run.end_step()
            run.finish()
        return total[0]
    assert start(3, None) == 3
    for bad_step in 3, 5:
        assert "total has changed" in refusal(start, 9, bad_step)
    assert start(9, None) == 9""", tmp_path)


@pytest.mark.parametrize("when", ["before", "after"])
def test_no_resume_begins_past_the_test_that_ended_the_loop(tmp_path: Path, when: str) -> None:
    """The run is dropped before `end_here`, or after that and a run which completes its save."""
    check("""
    def start(kill):
        u[...] = 0
        with open_run("run") as run:
            run.protect_field("u", u, *where)
            for n in range(run.restore(), 100):
                u[...] += 1
                if n in (1, 4): run.save_next()
                run.end_step()
                if u.max() >= 5: break
            if kill == "before": raise Killed
            run.end_here()
            if kill == "after":
                with open_run("next") as other:
                    other.protect_field("v", v, *where)
                    other.restore()
                raise Killed
            run.finish()
        assert u.max() == 5
    with contextlib.suppress(Killed):
        start(words[0])
    wanted = "no refusal" if words[0] == "before" else "ended this run at step 5"
    assert wanted in refusal(start, None)""", tmp_path, when)


def test_a_later_keep_shows_that_an_open_body_may_have_lacked_one(tmp_path: Path) -> None:
    check("""
    def start(bad_step, is_whole=False):
        u[...] = 0
        with open_run("run", 20) as run:
            run.protect_field("u", u, *where)
            run.begin(**count(u))
            while run.step() and (n := run.steps_done()) != bad_step:
                if n in (5, 20): run.keep(f"u{n}", u, *where)
            if is_whole: run.end_here("for_now")
            run.finish()
    start(5)
    for again in range(2):
        assert "arrays may be missing" in refusal(start, None)
    start(None, True)""", tmp_path)
