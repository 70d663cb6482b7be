"""An image is summed between the steps, stacked over shots, and resumed on any ranks and boxes."""
from pathlib import Path

import pytest

from tests.support.mpirun import PYTHON, mpirun, needs_open_mpi

pytestmark = needs_open_mpi
CLIENT = Path(__file__).with_name("images_client.py")


def start(out: Path, words: str, ranks: int = 2, code: int = 0) -> str:
    result = mpirun([PYTHON, CLIENT, out, *words.split()], [ranks], code)
    return result.stderr if code else result.stdout


@pytest.mark.parametrize("words", ["", "no_test_steps", "complex", "nan"])
def test_a_stack_resumes_on_other_ranks_and_boxes(words: str, tmp_path: Path) -> None:
    start(tmp_path, words + " stop", 3, code=75)
    assert "right" in start(tmp_path, words + " columns")
    assert "right" in start(tmp_path, words + " some_empty", 3)


def test_it_costs_no_test_step(tmp_path: Path) -> None:
    calls = [start(tmp_path / words, words).split()[1] for words in ("lossy", "lossy no_image")]
    assert calls[0] == calls[1]


@pytest.mark.parametrize("words", ["", "first_term"])
def test_a_second_pass_begins_with_the_earlier_shots_stack(words: str, tmp_path: Path) -> None:
    start(tmp_path, words + " lossy stop", code=75)
    assert "wrong" in start(tmp_path, words + " lossy"), "the restart has rounded the field"
    assert "right" in start(tmp_path, words + " columns", 3)


def test_a_dropped_shot_is_found_on_other_ranks(tmp_path: Path) -> None:
    assert "right" in start(tmp_path, "")
    assert "other values in image" in start(tmp_path, "dropped_shot columns", 3, code=64)
    assert "right" in start(tmp_path, "", 3)


@pytest.mark.parametrize("mistake, cure", [
    ("in_step", "Add to it after the step"), ("overlap", "share memory")])
def test_a_mistake_is_refused(mistake: str, cure: str, tmp_path: Path) -> None:
    assert cure in start(tmp_path, mistake, code=64)


def test_a_term_before_the_first_step_does_not_count_twice(tmp_path: Path) -> None:
    start(tmp_path, "early")
    assert "image has changed" in start(tmp_path, "early", 3, code=64)


def test_a_store_without_it_is_refused(tmp_path: Path) -> None:
    start(tmp_path, "no_image")
    assert "image" in start(tmp_path, "", code=64)
