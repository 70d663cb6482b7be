"""Code between the steps may change what they read and put it back, which no test step shows."""
from pathlib import Path

import pytest

from tests.checkpoint.folders import start
from tests.support.mpirun import needs_open_mpi

pytestmark = needs_open_mpi

# Takes the last step, the source's gain from step 4 to 8, and words for what the program has.
GAIN = """
    gain = [1.0]
    def after_step(n):
        gain[0] = float(words[1]) if 4 <= n < 8 else 1.0
    with sbx.exit_on_error(), sbx.Run(comm, steps=40, checkpoint_folder="run") as run:
        run.protect_field("u", u, *where)
        if "late" in words:
            run.output_steps(at=[15])
        if "no_inputs" in words:
            run.no_inputs()
        run.solve(**count(u) | dict(advance=lambda s: np.add(u, gain[0] * s[0], out=u)),
                  after_step=None if "no_body" in words else after_step, last_step=int(words[0]))"""
CAUSE = "the code between its steps may have changed what they read"


@pytest.mark.parametrize("first, second", [("", ""), ("", "no_body"), ("no_body", "")])
def test_steps_that_a_body_came_between_need_a_declaration(
        first: str, second: str, tmp_path: Path) -> None:
    log = start(GAIN, tmp_path, 10, 2, first).stderr
    assert ("a resume needs more" in log) == (first == "")
    assert CAUSE in start(GAIN, tmp_path, 20, 3, second, code=64).stderr


def test_either_word_lets_the_run_go_on(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    start(GAIN, tmp_path, 10, 1)
    start(GAIN, tmp_path, 12, 1, "no_inputs")
    monkeypatch.setenv("SBX_FINGERPRINT", "shot")
    start(GAIN, tmp_path, 14, 1)


def test_steps_before_the_first_output_need_none(tmp_path: Path) -> None:
    for last in 10, 15, 20:
        start(GAIN, tmp_path, last, 1, "late")
    assert CAUSE in start(GAIN, tmp_path, 25, 1, "late", code=64).stderr
