"""The quick part of the fault campaign. scripts/faults runs all of it."""
import os
from pathlib import Path

import pytest

from tests.faults.campaign import run_scenario
from tests.faults.harness.problem import Problem

SEED = 1


@pytest.fixture(scope="module")
def problem(tmp_path_factory: pytest.TempPathFactory) -> Problem:
    return Problem.solve(tmp_path_factory.mktemp("problem"), SEED)


@pytest.mark.parametrize("name", [
    "kill_one/run/0",
    "kill_all/mpirun/lossless",
    "machines_are_added/is_given_again",
    "kill_all_in_save/manifest_rename",
    "kill_all_in_restore/repair_rename",
    "two_disks_wiped_while_adopting/1",
    "disks_lost_faster_than_restarts/6",
    "damaged/piece/swapped/all",
    "replaced_job_wakes/snapshot",
    "wiped_members_resume_without_a_spare",
    "cut_off/0/mute",
    "one_disk/full/0",
    "stop_signal/run/sigterm",
    "slow_machine_is_replaced/link/0",
    "series/kill_all/mpirun/always",
    "both_holders_away/held/soon",
    "in_the_verdict/failed/kill_one",
    "verdict_beside_a_slow_archive",
    "before_the_run/restart/before_run/kill_one",
    "survey/chained/kill_ranks",
    "survey_stop/finished/mpirun",
    "disks_die_between_saves/frames/mpirun",
])
def test_the_promises_hold(name: str, problem: Problem, tmp_path: Path) -> None:
    outcome = run_scenario(name, SEED, problem, tmp_path)
    if outcome.skipped:
        assert "CI" not in os.environ, f"CI must run the fault tests: {outcome.skipped}"
        pytest.skip(outcome.skipped)
    assert not outcome.verdict.violations, str(outcome)
