"""Release 0.6 kept only an id and the steps of the runs in the middle of a long list.

It wrote v06/survey.tar.xz with v06/survey.py, and all 260 shots.
"""
import shutil
from pathlib import Path

from tests.support.mpirun import PYTHON, declared, mpirun, needs_open_mpi

HERE = Path(__file__).parent / "v06"
pytestmark = needs_open_mpi


@declared(SBX_FINGERPRINT="survey")
def test_a_shot_in_the_middle_is_missed(tmp_path: Path) -> None:
    shutil.unpack_archive(HERE / "survey.tar.xz", tmp_path)
    assert "has left out" in mpirun([PYTHON, HERE / "survey.py", tmp_path, "130"], [1], 64).stderr
    assert mpirun([PYTHON, HERE / "survey.py", tmp_path, "-1"], [1]).stdout == "260\n"
