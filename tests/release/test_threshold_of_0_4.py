"""A store of 0.4 that was finished early does not say whether its loop had ended for good.

v04/threshold.py made it in a held loop, on two machines of one rank each, with a threshold of 4.
"""
import shutil
from pathlib import Path

import pytest

from tests.support.mpirun import PYTHON, Result, mpirun, needs_open_mpi

HERE = Path(__file__).parent / "v04"
pytestmark = needs_open_mpi


@pytest.fixture
def out(tmp_path: Path) -> Path:
    shutil.unpack_archive(HERE / "threshold.tar.xz", tmp_path)
    return tmp_path / "threshold"


def start(out: Path, words: str, code: int = 0) -> Result:
    return mpirun([PYTHON, HERE / "threshold.py", out, *words.split()], (1, 1), code)


def test_a_further_term_is_refused_and_a_lower_last_step_is_right(out: Path) -> None:
    assert "Give that step as the last" in start(out, "4 after", 64).stderr
    assert start(out, "4 before").stdout.split() == ["4", "10"]


def test_a_job_that_takes_some_steps_in_each_start_goes_on(out: Path) -> None:
    result = start(out, "6 after for_now")
    assert result.stdout.split() == ["6", "21"]
    assert "an older sbx finished this run at step 4" in result.stderr
    assert start(out, "8 after").stdout.split() == ["8", "36"]


def test_the_refusal_outlasts_a_save(out: Path) -> None:
    text = (HERE / "threshold.py").read_text()
    saving = text.replace("run.end_here(", "run.save_next() if steps_done == 6 else sys.exit(); (")
    mpirun([PYTHON, "-c", saving, out, "6", "after"], (1, 1))
    assert "start over with a new folder" in start(out, "4 after", 64).stderr
