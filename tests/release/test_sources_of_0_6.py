"""A store of 0.6 holds all sources of a step in one sum, beside a far larger memory of Q.

Release 0.6 took 40 steps of each case of v06/sources.tar.xz, with the explosion at 40.
"""
import shutil
from pathlib import Path

import pytest

from tests.checkpoint.folders import start
from tests.run.test_own_scales import ADVANCE, ROCK, STEP, TISSUE, rod
from tests.support.mpirun import needs_open_mpi

pytestmark = needs_open_mpi
IN_FOLDER = """
    del os.environ["SBX_STORE"]"""
CASES = {"rock": (rod(ADVANCE, 1, 0), ROCK), "step": (rod(STEP, 1, 0), ROCK),
         "faint": (rod(ADVANCE, 1e-7, 0), (1, 1, 1)), "lost": (rod(ADVANCE, 1e-7, 0), TISSUE)}


def resume(root: Path, case: str, last: int, place: int, code: int = 0) -> str:
    if not (root / case).exists():
        shutil.unpack_archive(Path(__file__).parent / "v06/sources.tar.xz", root)
    program, medium = CASES[case]
    return start(IN_FOLDER + program, root / case, last, place, *medium, code=code).stderr


@pytest.mark.parametrize("case", ["rock", "step", "faint"])
def test_the_last_digits_show_a_source_that_has_moved(case: str, tmp_path: Path) -> None:
    assert "its sources" in resume(tmp_path, case, 50, 50, code=64)
    assert "resuming from the checkpoint" in resume(tmp_path, case, 50, 40)
    assert "its sources" in resume(tmp_path, case, 60, 50, code=64)


def test_other_digits_need_the_users_word_once(tmp_path: Path,
                                               monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("SBX_FINGERPRINT", "shot")
    assert "SBX_ACCEPT_CHANGED_INPUTS" in resume(tmp_path, "rock", 40, 50, code=64)
    monkeypatch.setenv("SBX_ACCEPT_CHANGED_INPUTS", "1")
    resume(tmp_path, "rock", 40, 50)
    monkeypatch.delenv("SBX_ACCEPT_CHANGED_INPUTS")
    assert "resuming from the checkpoint" in resume(tmp_path, "rock", 50, 50)


def test_a_source_under_the_last_digit_needs_a_fingerprint(
        tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    assert "too faint" in resume(tmp_path, "lost", 50, 50, code=64)
    monkeypatch.setenv("SBX_FINGERPRINT", "shot")
    assert "resuming from the checkpoint" in resume(tmp_path, "lost", 50, 40)
    assert "its sources" in resume(tmp_path, "lost", 60, 50, code=64)
