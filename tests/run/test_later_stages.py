"""A run whose body may have used earlier runs keeps no stale result, and loses no window."""
import re
from pathlib import Path

import pytest

from tests.checkpoint.folders import start
from tests.support.mpirun import needs_open_mpi

pytestmark = needs_open_mpi

# Takes the shots' steps, by which they are named, and the step after which the stage is told to
# stop. Its body gets the shots' sum, or the last shot's field.
STAGE = """
    image, stack = np.zeros((2, *u.shape))
    for shot in words[0]:
        with sbx.exit_on_error(), open_run(f"shot{shot}", int(shot)) as run:
            u[...] = 0
            run.protect_field("u", u, *where)
            run.solve(**count(u))
        stack += u
    def after_step(n):
        if n == int(words[1]):
            os.kill(os.getpid(), signal.SIGUSR1)
        BODY
    with sbx.exit_on_error(), open_run("stage", 30) as run:
        run.protect_field("v", v, *where)
        SETUP
        run.solve(**count(v), after_step=after_step)
        comm.rank or print(image.flat[0])"""
IMAGE = STAGE.replace("SETUP", 'run.protect_image("image", image, *where)')
BYTES = STAGE.replace(
    "SETUP", 'run.protect_bytes("sum", image.tobytes, lambda s: image.put(range(image.size), '
    'np.frombuffer(s)))')
KEPT = STAGE.replace("SETUP", "pass").replace("BODY", 'run.keep("image", stack * v, *where)')


@pytest.mark.parametrize("program", [IMAGE.replace("BODY", "image[...] += stack"), KEPT],
                         ids=["image", "kept_array"])
def test_a_stage_is_asked_if_a_start_leaves_out_a_shot(
        program: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    result = start(program, tmp_path, 123, 0).stdout
    assert "has left out" in start(program, tmp_path, 23, 0, code=64).stderr
    assert start(program, tmp_path, 123, 0).stdout == result
    monkeypatch.setenv("SBX_INDEPENDENT_RUNS", "1")
    assert start(program, tmp_path, 23, 0).stdout == result


@pytest.mark.parametrize("program", [IMAGE, BYTES], ids=["image", "bytes"])
def test_an_unfinished_sum_keeps_its_steps_if_a_window_is_added(
        program: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    program = program.replace("BODY", "image[...] += u")
    start(program, tmp_path, 1, 3, code=75)
    assert "run.independent()" in start(program, tmp_path, 12, 0, code=64).stderr
    monkeypatch.setenv("SBX_INDEPENDENT_RUNS", "1")
    result = start(program, tmp_path, 12, 0)
    stored = int(re.findall(r"from the checkpoint of step (\d+)", result.stderr)[-1])
    assert stored >= 3 and float(result.stdout) == 1 * stored + 2 * (30 - stored)
