"""What the dropped loops got wrong is right under `solve`, or is refused."""
from pathlib import Path

import pytest

from tests.run.starts import check
from tests.support.mpirun import needs_open_mpi

pytestmark = needs_open_mpi
# `u` counts the steps from `onset` on.
SHOT = """
    def shot(folder, is_tested, body, kill=-1, onset=0):
        u[...] = v[...] = 0
        with open_run(folder, 30, checkpoint_every_steps=10, compress="off") as run:
            run.protect_field("u", u, *where)
            run.protect_image("image", v, *where)
            frames, begun = sbx.Series(run, "frames", u.dtype, *where), []
            def after_step(n):
                if n == kill + 5 and kill > 0:
                    raise Killed
                if n == kill:
                    run.save_next()
                frames.append(n, u)
                body(run, n)
            if not is_tested:
                run.no_test_steps()
            try:
                run.solve(lambda n: np.add(u, n >= onset, out=u), lambda: float(np.sum(u * u)),
                          after_step=after_step,
                          before_steps=lambda n: begun.append((n, len(frames.steps))))
            except Killed:
                return None
        return begun[0]
    is_tested = words == ["True"]"""
both = pytest.mark.parametrize("is_tested", [True, False])


@both
def test_a_term_after_end_here_is_saved_once(tmp_path: Path, is_tested: bool) -> None:
    check(SHOT + """
    def body(run, n):
        if n == 27:
            run.end_here()
        v[...] += u
    for kill in 20, -1, -1:
        shot("out", is_tested, body, kill)
        if kill < 0:
            v /= 2
            assert np.all(v == 27 * 14 / 2), v.max()""", tmp_path, is_tested)


@both
def test_a_restart_at_rest_has_the_frames_and_terms_of_its_steps(tmp_path: Path,
                                                                 is_tested: bool) -> None:
    check(SHOT + """
    def body(run, n):
        v[...] += 1 + 100 * (n % 10 == 0) + 1000 * (n % 2)
    shot("out", is_tested, body, 20, onset=27)
    assert shot("out", is_tested, body, onset=27) == (20, 20)
    assert np.all(v == 15330), v.max()""", tmp_path, is_tested)


@both
def test_a_run_inside_another_is_refused_before_it_has_a_store(tmp_path: Path,
                                                               is_tested: bool) -> None:
    check(SHOT + """
    def body(run, n):
        with open_run("inner", 2) as inner:
            w = u.copy()
            inner.protect_field("w", w, *where)
            inner.solve(**count(w))
    assert "another of its thread has not finished" in refusal(shot, "out", is_tested, body)
    assert not list(Path().glob("inner/**/*.mark"))
    assert shot("out", is_tested, lambda run, n: None) == (0, 0)""", tmp_path, is_tested)


def test_a_small_swapped_field_is_refused_with_no_test_steps(tmp_path: Path) -> None:
    check("""
    def plume(folder, dtype, follows):
        pair, wind = [np.zeros(u.shape, dtype), np.zeros(u.shape, dtype)], np.ones(u.shape)
        pair[0][0, 0, 0] = 1
        def step(n):
            wind[...] *= 0.99
            pair[1][...] = pair[0] * wind
            pair.reverse()
        with open_run(folder, 20, checkpoint_every_steps=9) as run:
            run.protect_field("tracer", (lambda: pair[0]) if follows else pair[0], *where)
            run.protect_field("wind", wind, *where)
            run.no_test_steps()
            run.solve(step)
    for dtype in "f", "d":
        assert "swaps or rebinds" in refusal(plume, "plain" + dtype, dtype, False)
        plume("followed" + dtype, dtype, True)""", tmp_path)


def test_before_steps_hides_no_edit_and_no_test_state(tmp_path: Path) -> None:
    check("""
    def late(first, last):
        u[...] = 0
        with sbx.Run(comm, steps=20, checkpoint_folder="late", progress=False) as run:
            run.protect_field("u", u, *where)
            run.solve(**count(u), last_step=last, before_steps=lambda n: n or u.fill(first))
    late(1, 10)
    assert "initial state" in refusal(late, 2, 20)
    def ring(size):
        levels, at = np.zeros((size, *u.shape)), [0]
        def step(_):
            at[0] += 1
            levels[at[0] % size] = levels[(at[0] - 1) % size] + 1
        with open_run(f"ring{size}", 19) as run:
            run.protect_field("u", lambda: levels[at[0] % size], *where)
            run.solve(step, lambda: np.sum(levels[at[0] % size]**2),
                      before_steps=lambda n: at.__setitem__(0, n))
        assert np.all(levels[19 % size] == 19)
    # The test steps may happen to leave a ring where it began.
    assert any(["other memory" in refusal(ring, size) for size in range(5, 12)])""", tmp_path)


@both
def test_teams_with_no_body_must_say_that_they_are_independent(tmp_path: Path,
                                                               is_tested: bool) -> None:
    check("""
    def team():
        with sbx.Run(MPI.COMM_SELF, steps=5, checkpoint_folder=f"team{comm.rank}",
                     checkpoint_copies=1, progress=False) as run:
            run.protect_field("u", u, u.shape, ((0, 0, 0), u.shape))
            run.no_inputs()
            if words != ["True"]:
                run.no_test_steps()
            run.solve(**count(u))
    assert "join_job" in refusal(team)""", tmp_path, is_tested)


def test_a_ring_by_the_steps_number_is_refused_with_no_test_steps(tmp_path: Path) -> None:
    check("""
    def leapfrog(size, last):
        ring, now = [np.ones(u.shape) for _ in range(size)], [0]
        def step(n):
            ring[(n + 1) % size][...] = 1.9 * ring[n % size] - ring[(n - 1) % size]
            now[0] = n + 1
        with open_run(f"ring{size}", 40) as run:
            run.protect_field("u", lambda: ring[now[0] % size], *where)
            run.protect_field("old", lambda: ring[(now[0] - 1) % size], *where)
            run.no_test_steps()
            run.solve(step, last_step=last)
    for size in 3, 4:
        leapfrog(size, 17)
        assert "depends on the step's number" in refusal(leapfrog, size, 40)""", tmp_path)
