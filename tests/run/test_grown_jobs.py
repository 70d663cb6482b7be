"""A job that has got more shots or steps gives what a new one would."""
from pathlib import Path

import pytest

from tests.checkpoint.folders import start
from tests.support.mpirun import declared, needs_open_mpi

pytestmark = needs_open_mpi

# Takes each shot's steps. They end with `total` as their sum.
SHOTS = """
    image, total = np.zeros(u.shape), 0
    def solve_shots():
        global total
        for shot, steps in enumerate(words[1:]):
            with sbx.exit_on_error(), open_run(f"shot{shot}", int(steps)) as run:
                u[...] = 0
                run.protect_field("u", u, *where)
                run.solve(**count(u))
            total += u.flat[0]
        u[...] = 0
    def add(n):
        image[...] += total"""
# Takes its own steps first.
STACK = SHOTS + """
    solve_shots()
    with sbx.exit_on_error(), open_run("stack", int(words[0])) as run:
        run.protect_field("v", v, *where)
        run.protect_image("image", image, *where)
        LOOP
        comm.rank or print(image.flat[0], run.statistics().steps_given_up)"""
LOOPS = {"solve": "run.solve(**count(v), after_step=add)",
         "no_test_steps": """run.no_test_steps()
        run.solve(lambda n: np.add(v, 1, out=v), after_step=add)"""}


@pytest.mark.parametrize("loop", LOOPS)
def test_a_stack_follows_added_shots_and_is_asked_if_both_grow(loop: str, tmp_path: Path) -> None:
    program = STACK.replace("LOOP", LOOPS[loop])
    for words, told in ("21", "2.0 0"), ("215", "12.0 2"), ("315", "18.0 2"):
        with declared(SBX_UPSTREAM="redo"):
            assert start(program, tmp_path, *words).stdout.strip() == told
    assert "run.independent()" in start(program, tmp_path, *"416", code=64).stderr


def test_runs_that_one_start_extends_window_by_window_go_on(tmp_path: Path) -> None:
    program = """
    for steps in map(int, words):
        u[...] = v[...] = image = np.zeros(u.shape)
        with sbx.exit_on_error(), open_run("first", steps, checkpoint_fingerprint="a") as run:
            run.protect_field("u", u, *where)
            run.solve(**count(u))
        with sbx.exit_on_error(), open_run("second", steps, checkpoint_fingerprint="b") as run:
            run.protect_field("v", v, *where)
            run.protect_image("image", image, *where)
            run.solve(**count(v), after_step=lambda n: np.add(image, u, out=image))
    assert (image == sum(range(steps + 1))).all()"""
    start(program, tmp_path, 1, 2)
    with declared(SBX_UPSTREAM="keep"):
        start(program, tmp_path, 3, 4)


@pytest.mark.parametrize("loop", LOOPS)
@declared(SBX_UPSTREAM="redo")
def test_erased_frames_are_made_again_in_the_start_that_needs_them(loop: str,
                                                                   tmp_path: Path) -> None:
    program = SHOTS + """
    solve_shots()
    with sbx.exit_on_error():
        forward = open_run("forward", 2)
        forward.protect_field("u", u, *where)
        frames = sbx.Series(forward, "frames", u.dtype, *where)
        forward.solve(**count(u), after_step=lambda n: frames.append(n, u))
    add = lambda n: np.add(image, total * frames.read(int(v.flat[0])), out=image)
    with sbx.exit_on_error(), open_run("backward", 2) as run:
        run.protect_field("v", v, *where)
        run.protect_image("image", image, *where)
        LOOP
    frames.erase()
    forward.close()
    assert (image == 3 * total).all()"""
    for steps in 1, 2:
        start(program.replace("LOOP", LOOPS[loop]), tmp_path, 2, steps)


@pytest.mark.parametrize("act", ["run.keep('picked', v, *where)", "frames.append(0, v)",
                                 "run.end_here()"])
@declared(SBX_UPSTREAM="redo")
def test_a_field_at_a_step_that_the_body_picks_follows_too(act: str, tmp_path: Path) -> None:
    program = SHOTS + f"""
    solve_shots()
    with sbx.exit_on_error(), open_run("main", 9) as run:
        run.protect_field("v", v, *where)
        frames = sbx.Series(run, "frames", v.dtype, *where)
        run.solve(**count(v), after_step=lambda n: n == total and ({act}, comm.rank or print(n)))"""
    for pick in 3, 5:
        assert start(program, tmp_path, "", pick).stdout == f"{pick}\n"


@pytest.mark.parametrize("frame, steps, told", [
    ("frames.read(frames.steps[-1])", 2, "6.0 2"), ("frames.read(frames.steps[-n])", 3, "6.0 2"),
    ("frames.read(1) * frames.read(frames.steps[-1])", 3, "9.0 2"), ("frames.read(n)", 3, "6.0 0")])
def test_a_reader_of_an_extended_series_does_as_it_is_told(
        frame: str, steps: int, told: str, tmp_path: Path) -> None:
    program = SHOTS + f"""
    with sbx.exit_on_error(), open_run("forward", int(words[0])) as forward:
        forward.protect_field("u", u, *where)
        frames = sbx.Series(forward, "frames", u.dtype, *where)
        forward.solve(**count(u), after_step=lambda n: frames.append(n, u))
        with open_run("backward", int(words[1])) as run:
            run.independent()
            run.protect_field("v", v, *where)
            run.protect_image("image", image, *where)
            run.solve(**count(v),
                      after_step=lambda n: np.add(image, {frame}, out=image))
            comm.rank or print(image.flat[0], run.statistics().steps_given_up)"""
    start(program, tmp_path, 2, 2)
    assert "SBX_UPSTREAM" in start(program, tmp_path, 3, steps, code=64).stderr
    with declared(SBX_UPSTREAM="keep" if told.endswith(" 0") else "redo"):
        assert start(program, tmp_path, 3, steps).stdout.strip() == told


def test_a_recall_does_not_hide_an_added_shot_from_an_extended_stack(tmp_path: Path) -> None:
    program = """
    mask = open_run("mask", 1)
    mask.protect_field("w", w := u.copy(), *where)
    mask.solve(**count(w), after_step=lambda n: mask.keep("mask", w, *where))""" + STACK.replace(
        "LOOP", 'run.solve(**count(v), after_step=lambda n: mask.recall("mask", w, *where))')
    start(program, tmp_path, 2, 1)
    assert "shot1" in start(program, tmp_path, 3, 1, 2, code=64).stderr
    with declared(SBX_UPSTREAM="redo"):
        assert start(program, tmp_path, 3, 1, 2).stdout.split()[1] == "2"


@declared(SBX_UPSTREAM="redo")
def test_a_step_that_is_picked_from_a_series_follows_its_extension(tmp_path: Path) -> None:
    program = """
    with sbx.exit_on_error(), open_run("forward", int(words[0])) as forward:
        forward.protect_field("u", u, *where)
        frames = sbx.Series(forward, "frames", u.dtype, *where)
        forward.solve(**count(u), after_step=lambda n: frames.append(n, u))
        with open_run("main", 9) as run:
            run.protect_field("v", v, *where)
            run.solve(**count(v), after_step=lambda n: n == frames.read(frames.steps[-1]).max()
                      and run.keep("picked", v, *where))
            run.recall("picked", v, *where)
    assert (v == int(words[0])).all()"""
    for steps in 2, 3:
        start(program, tmp_path, steps)


def test_a_finished_stack_is_asked_if_it_grows_as_a_shot_is_added(tmp_path: Path) -> None:
    program = STACK.replace("LOOP", LOOPS["solve"])
    start(program, tmp_path, *"21")
    assert "run.independent()" in start(program, tmp_path, *"415", code=64).stderr


def test_a_reader_of_each_windows_newest_frame_does_not_start_over(tmp_path: Path) -> None:
    program = """
    steps, image = int(words[0]), np.zeros(u.shape)
    with sbx.exit_on_error(), open_run("forward", steps) as forward:
        forward.protect_field("u", u, *where)
        frames = sbx.Series(forward, "frames", u.dtype, *where)
        forward.solve(**count(u), after_step=lambda n: frames.append(n, u))
        with open_run("sum", steps) as run:
            run.independent()
            run.protect_field("v", v, *where)
            run.protect_image("image", image, *where)
            run.solve(**count(v), after_step=lambda n: np.add(image, frames.read(steps), out=image))
    assert np.allclose(image, 2 * sum(range(0, steps + 1, 2)), rtol=0.01)"""
    start(program, tmp_path, 2)
    assert "SBX_UPSTREAM=keep" in start(program, tmp_path, 4, code=64).stderr
    with declared(SBX_UPSTREAM="keep"):
        start(program, tmp_path, 4)


@declared(SBX_UPSTREAM="redo")
def test_a_declared_input_of_a_run_with_no_folder_counts(tmp_path: Path) -> None:
    program = """
    weight, image = np.full(4, float(words[0])), np.zeros(u.shape)
    store = os.environ.pop("SBX_STORE")
    with sbx.exit_on_error(), sbx.Run(comm, steps=2, progress=False, compress="off") as run:
        run.input("weight", weight)
        run.protect_field("u", u, *where)
        run.solve(**count(u), after_step=lambda n: None)
    os.environ["SBX_STORE"] = store
    with sbx.exit_on_error(), open_run("sum", 2) as run:
        run.protect_field("v", v, *where)
        run.protect_image("image", image, *where)
        run.solve(**count(v), after_step=lambda n: np.add(image, weight[0], out=image))
    assert (image == 2 * weight[0]).all()"""
    for weight in 1, 5:
        start(program, tmp_path, weight)


def test_a_reader_may_take_each_window_backwards(tmp_path: Path) -> None:
    program = """
    k, image = int(words[0]), np.zeros(u.shape)
    with sbx.exit_on_error(), open_run("forward", 2 * k) as forward:
        forward.protect_field("u", u, *where)
        frames = sbx.Series(forward, "frames", u.dtype, *where, bound=0)
        forward.solve(**count(u), after_step=lambda n: frames.append(n, u))
        with open_run("sum", 2 * k) as run:
            run.protect_field("v", v, *where)
            run.protect_image("image", image, *where)
            run.solve(**count(v),
                      after_step=lambda n: np.add(image, frames.read(4 * k - 1 - n), out=image))
    assert (image == k * (2 * k + 1)).all()"""
    with declared(SBX_UPSTREAM="keep"):
        for window in 1, 2, 3:
            start(program, tmp_path, window)


@declared(SBX_UPSTREAM="redo")
def test_a_reader_that_grows_gets_the_frames_that_were_erased(tmp_path: Path) -> None:
    program = """
    steps, image = int(words[0]), np.zeros(u.shape)
    with sbx.exit_on_error(), open_run("forward", steps + 1) as forward:
        forward.protect_field("u", u, *where)
        frames = sbx.Series(forward, "frames", u.dtype, *where, bound=0)
        forward.solve(**count(u), after_step=lambda n: frames.append(n, u))
        with open_run("sum", steps) as run:
            run.protect_field("v", v, *where)
            run.protect_image("image", image, *where)
            run.solve(**count(v), after_step=lambda n: np.add(image, frames.read(n), out=image))
        frames.erase()
    assert (image == sum(range(steps + 1))).all()"""
    for steps, code in (2, 0), (4, 75), (4, 0):
        start(program, tmp_path, steps, code=code)


def test_an_independent_shot_with_no_test_steps_stays_if_another_starts_over(
        tmp_path: Path) -> None:
    program = """
    for shot, bound in enumerate((float(words[0]), 1e-3)):
        u[...] = np.random.default_rng(comm.rank).normal(size=u.shape)
        with sbx.exit_on_error(), open_run(f"shot{shot}", 4, compress="always",
                                           block_tolerance=bound) as run:
            plan = run.plan_alltoallv(u.dtype, comm, [48, 48], [0, 48], [48, 48], [0, 48])
            run.protect_field("u", u, *where)
            run.independent()
            run.no_test_steps()
            run.solve(lambda n: plan.exchange(u.copy(), u))
            comm.rank or print(run.statistics().steps_given_up)"""
    start(program, tmp_path, 1e-2)
    assert start(program, tmp_path, 1e-3).stdout.split() == ["4", "0"]
