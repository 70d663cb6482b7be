"""Each shot of the random surveys is a new process. SBX_SEARCH="FIRST COUNT" tries other seeds."""
from pathlib import Path

import pytest

from tests.support.mpirun import BUILD, mpirun

SHOTS = 4


def test_no_shot_gets_by_on_what_an_earlier_one_showed(tmp_path: Path) -> None:
    for shot in range(SHOTS):
        mpirun([BUILD / "test-bin/survey_search_test"],
               env={"SBX_SURVEYS": str(tmp_path), "SBX_SHOT": str(shot)})


@pytest.mark.parametrize("seed", [pytest.param(431, id="a second pass near round-off"),
                                  pytest.param(518, id="a faint push is no flipped bit")])
def test_a_survey_that_once_failed(tmp_path: Path, seed: int) -> None:
    for shot in range(SHOTS):
        mpirun([BUILD / "test-bin/survey_search_test"],
               env={"SBX_SURVEYS": str(tmp_path), "SBX_SHOT": str(shot), "SBX_SEARCH": f"{seed} 1"})
