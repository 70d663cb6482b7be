"""Runs that are worked out again in each start, and those that use them."""
import shutil
from pathlib import Path

import pytest

from tests.checkpoint.folders import start
from tests.run.test_outlived_results import SWAP, given_up
from tests.support.mpirun import needs_open_mpi

pytestmark = needs_open_mpi

# Takes its folder, and then what is edited.
SCRATCH = """
    del os.environ["SBX_STORE"]
    with sbx.exit_on_error(), open_run(words[0] or None, 4, checkpoint_every_s=0) as run:
        u[..., 1], own = 1, [] if comm.rank else [0]
        run.protect_field("u", u, *where)
        run.output_steps(every=1 + ("output" in words))
        run.solve(**count(u) | dict(sources=lambda n: [1.0 + ("source" in words)]),
                  traces=sbx.Traces(own, lambda: [u.flat[int("receiver" in words)] for _ in own]),
                  after_step=lambda n: "end" in words and run.end_here())"""


@pytest.mark.parametrize("folder, edit", [("", "source"), ("", "receiver"), ("first", "receiver"),
                                          ("first", "output"), ("first", "end")])
def test_a_result_follows_an_edit_to_a_run_that_saves_nothing(folder: str, edit: str,
                                                              tmp_path: Path) -> None:
    assert given_up(SCRATCH, tmp_path, folder) == 0
    assert given_up(SCRATCH, tmp_path, folder, machines=3) == 0
    assert given_up(SCRATCH, tmp_path, folder, edit, machines=3) == 2


# Takes the first run's tolerance, and what reads its field in the second.
LOSSY = SWAP + """
    del os.environ["SBX_STORE"]
    with sbx.exit_on_error(), open_run(None, compress="always", tolerance=float(words[0])) as run:
        run.solve(**swapping(run, u))
        assert run.statistics().error_estimate > 0
    with sbx.exit_on_error(), open_run("second", 4, compress="off") as run:
        run.protect_field("v", v, *where)
        run.protect_image("image", image, *where)
        advance = lambda s: np.add(v, s[0] * (u if "step" in words else 1), out=v)
        run.solve(**count(v) | dict(advance=advance), after_step=lambda n: None)
        comm.rank or print(run.statistics().steps_given_up)"""


@pytest.mark.parametrize("reader, steps", [("body", 0), ("step", 4)])
def test_other_noise_in_such_a_run_refuses_no_later_one(reader: str, steps: int,
                                                        tmp_path: Path) -> None:
    start(LOSSY, tmp_path, 1e-3, reader)
    assert int(start(LOSSY, tmp_path, 2e-3, reader).stdout) == steps


def test_a_reader_keeps_its_result_if_the_frames_come_out_the_same(tmp_path: Path) -> None:
    program = """
    with sbx.exit_on_error(), open_run("forward", 2) as forward:
        forward.protect_field("u", u, *where)
        frames = sbx.Series(forward, "frames", u.dtype, *where)
        forward.solve(**count(u), after_step=lambda n: frames.append(n, int(words[0]) * u))
        with open_run("backward", 2) as run:
            run.protect_field("v", v, *where)
            run.solve(**count(v), after_step=lambda n: run.keep("image", frames.read(n), *where))
            comm.rank or print(run.statistics().steps_given_up)"""
    for factor, steps in (1, 0), (1, 0), (2, 2):
        assert int(start(program, tmp_path, factor).stdout) == steps
        shutil.rmtree(tmp_path / "forward")


def test_a_shot_follows_the_stack_that_such_a_run_hands_on(tmp_path: Path) -> None:
    program = SWAP + """
    for w, weight, every_s in (u, int(words[0]), 0), (v, 1, 600):
        with sbx.exit_on_error(), open_run(f"shot{every_s}", 1, checkpoint_every_s=every_s) as run:
            run.protect_field("w", w, *where)
            run.protect_image("image", image, *where)
            run.solve(**count(w), after_step=lambda n: np.add(image, weight, out=image))
    assert (image == int(words[0]) + 1).all()"""
    for weight in 1, 4:
        start(program, tmp_path, weight)


def test_a_reader_that_saves_nothing_asks_once_for_the_frames_it_erased(tmp_path: Path) -> None:
    program = """
    with sbx.exit_on_error(), open_run("forward", 1) as forward:
        forward.protect_field("u", u, *where)
        frames = sbx.Series(forward, "frames", u.dtype, *where)
        forward.solve(**count(u), after_step=lambda n: frames.append(n, u))
        with open_run("backward", 1, checkpoint_every_s=0) as run:
            run.protect_field("v", v, *where)
            run.solve(**count(v), after_step=lambda n: (frames.read(n), frames.erase()))"""
    for code in 0, 75, 0, 0:
        start(program, tmp_path, code=code)


def test_each_rank_s_own_run_and_its_round_off_are_no_change(tmp_path: Path) -> None:
    program = """
    del os.environ["SBX_STORE"]
    w, residual = np.zeros((4, 4, 4)), np.full((4, 4, 4), 1e-16 * comm.size)
    with sbx.exit_on_error(), sbx.Run(MPI.COMM_SELF, steps=2, progress=False) as run:
        for name, array in ("w", w), ("residual", residual):
            run.protect_field(name, array, w.shape, ((0, 0, 0), w.shape))
        run.input("model", model := np.full(4, float(words[0])))
        run.solve(**count(w))"""
    for model, machines in (1, 2), (1, 3):
        assert given_up(program, tmp_path, model, machines=machines) == 0


def test_a_source_s_sign_shows_in_the_traces_of_a_field_that_has_faded(tmp_path: Path) -> None:
    program = """
    del os.environ["SBX_STORE"]
    with sbx.exit_on_error(), open_run(None, 2) as run:
        run.protect_field("u", u, *where)
        run.solve(**count(u) | dict(sources=lambda n: [float(words[n])]),
                  traces=sbx.Traces([comm.rank], lambda: [u.flat[0]]))"""
    assert [given_up(program, tmp_path, sign, -sign) for sign in (1, 1, -1)] == [0, 0, 2]
