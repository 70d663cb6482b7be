"""Runs that are worked out again in each start, and those that use them."""
import shutil
from pathlib import Path

import pytest

from tests.checkpoint.folders import start
from tests.run.test_outlived_results import LAST_STAGE, SWAP, given_up
from tests.support.mpirun import declared, needs_open_mpi

pytestmark = needs_open_mpi

# Takes its folder and its source.
SCRATCH = """
    del os.environ["SBX_STORE"]
    with sbx.exit_on_error(), open_run(words[0] or None, 4, checkpoint_every_s=0) as run:
        run.protect_field("u", u, *where)
        run.solve(**count(u) | dict(sources=lambda n: [float(words[1])]))"""


@pytest.mark.parametrize("folder", ["", "first"])
def test_a_run_that_saves_nothing_is_new_to_each_start(folder: str, tmp_path: Path) -> None:
    assert given_up(SCRATCH, tmp_path, folder, 1) == 0
    for source, word, steps in (1, "keep", 0), (2, "redo", 2):
        said = start(SCRATCH + LAST_STAGE, tmp_path, folder, source, code=64).stderr
        assert "a run that saves nothing" in said and "SBX_UPSTREAM" in said
        with declared(SBX_UPSTREAM=word):
            assert given_up(SCRATCH, tmp_path, folder, source, machines=3) == steps


def test_but_not_to_a_launcher_s_restart(tmp_path: Path) -> None:
    for number, word in enumerate(("", "", "redo")):
        with declared(SBX_JOB="job", SBX_JOB_START=str(number + 1), SBX_UPSTREAM=word):
            assert given_up(SCRATCH, tmp_path, "", 1) == 0


@pytest.mark.parametrize("source, code", [(1, 0), (2, 64)])
def test_nor_is_the_same_problem_in_a_folder_with_a_new_name(source: int, code: int,
                                                             tmp_path: Path) -> None:
    saved = SCRATCH.replace(", checkpoint_every_s=0", "")
    with declared(SBX_JOB="job", SBX_JOB_START="1"):
        assert given_up(saved, tmp_path, "scratch1", 1) == 0
    with declared(SBX_JOB="job", SBX_JOB_START="2"):
        start(saved + LAST_STAGE, tmp_path, "scratch2", source, code=code, machines=3)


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
@declared(SBX_UPSTREAM="keep")
def test_other_noise_in_such_a_run_refuses_no_later_one(reader: str, steps: int,
                                                        tmp_path: Path) -> None:
    start(LOSSY, tmp_path, 1e-3, reader)
    assert int(start(LOSSY, tmp_path, 2e-3, reader).stdout) == steps


def test_a_reader_of_frames_that_were_made_again_does_as_it_is_told(tmp_path: Path) -> None:
    program = """
    with sbx.exit_on_error(), open_run("forward", 2) as forward:
        forward.protect_field("u", u, *where)
        frames = sbx.Series(forward, "frames", u.dtype, *where)
        forward.solve(**count(u), after_step=lambda n: frames.append(n, int(words[0]) * u))
        with open_run("backward", 2) as run:
            run.protect_field("v", v, *where)
            run.solve(**count(v), after_step=lambda n: run.keep("image", frames.read(n), *where))
            comm.rank or print(run.statistics().steps_given_up)"""
    for factor, word, steps in (1, "", 0), (1, "keep", 0), (2, "redo", 2):
        if word:
            start(program, tmp_path, factor, code=64)
        with declared(SBX_UPSTREAM=word):
            assert int(start(program, tmp_path, factor).stdout) == steps
        shutil.rmtree(tmp_path / "forward")


@declared(SBX_UPSTREAM="redo")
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
