"""Release 0.6 took 45 steps of v06/many.toml, while its 65 sources fire, on one rank.

many.tar.xz has that folder, and the state that the release made of all 60.
"""
import shutil
from pathlib import Path

import numpy as np
import pytest

from tests.support.mpirun import BUILD, run
from tests.wave.solver import refusal, relative_error, solve, start, summary

HERE = Path(__file__).parent / "v06"
MANY = HERE / "many.toml"


@pytest.fixture
def old(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    monkeypatch.setenv("SBX_HOLDER_WAIT_S", "0.1")
    shutil.unpack_archive(HERE / "many.tar.xz", tmp_path)
    return tmp_path


def test_many_sources_keep_their_form_only_in_the_run_that_began_with_it(old: Path) -> None:
    then = np.load(old / "state_60.npy")
    out = solve(MANY, old / "many", [2], snapshot_every_steps=60)
    assert summary(out)["first_step"] == 45
    assert relative_error(np.load(out / "state_60.npy"), then) < 1e-5
    fresh = solve(MANY, old / "fresh", [2], snapshot_every_steps=60)
    assert relative_error(np.load(fresh / "state_60.npy"), then) > 1e-4


def test_a_survey_names_that_form_in_a_shot_that_it_skips(tmp_path: Path) -> None:
    """That release finished the one shot of one_shot.tar.xz."""
    shutil.unpack_archive(HERE / "one_shot.tar.xz", tmp_path)
    for is_renamed in False, True:
        for _ in range(2):  # The first gives the unpacked files their receipts.
            said = run([BUILD / "bin/sbx-wave", tmp_path / "run.toml", "--out", tmp_path / "out"])
        assert "finished already" in said.stdout and ("over 64" in said.stdout) != is_renamed
        (tmp_path / "out/shot_0001").rename(tmp_path / f"old{is_renamed}")


def test_that_form_never_takes_step_0_again(old: Path) -> None:
    assert "over 64 sources" in refusal(start(MANY, old / "many", [1], steps=45,
                                              snapshot_every_steps=10))
    assert summary(solve(MANY, old / "many", [1]))["steps"] == 60
