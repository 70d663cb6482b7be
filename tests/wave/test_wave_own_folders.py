"""Each machine has its own disk for `--out`, and no stale summary passes for the results."""
import subprocess
from pathlib import Path

import pytest

from tests.support.mpirun import declared, needs_open_mpi
from tests.wave.solver import launch, refusal, small_shot, summary, wait, write_run

pytestmark = needs_open_mpi


def start_on(root: Path, machines: str, steps: int, out: str = "out") -> subprocess.Popen[str]:
    file = write_run(root, small_shot(steps=steps, budget_steps=60, checkpoint_every_s=600,
                                      checkpoint_copies=2, compress="off"))
    command: list[str] = []
    for machine in machines:
        (root / machine).mkdir(exist_ok=True)
        command += ["-n", "1", "-wdir", str(root / machine), "env", f"SBX_MACHINE={machine}",
                    "SBX_STORE=store", "sbx-wave", str(file), "--out", out, ":"]
    return launch(command[:-1])


def summaries(root: Path) -> dict[str, int]:
    return {str(file.parent.relative_to(root)): summary(file.parent)["steps"]
            for file in root.glob("?/*/summary.json")}


@pytest.mark.parametrize("has_written_again", [False, True])
@declared(SBX_FOLDER="moved")
def test_more_steps_need_a_new_folder_while_the_results_are_out_of_reach(
        tmp_path: Path, has_written_again: bool) -> None:
    wait(start_on(tmp_path, "abc", 20))
    if has_written_again:
        wait(start_on(tmp_path, "bc", 20))
    before = summaries(tmp_path)
    assert "out on a, which has no ranks" in refusal(start_on(tmp_path, "bc", 40))
    assert summaries(tmp_path) == before
    wait(start_on(tmp_path, "bc", 40, "longer"))
    assert summaries(tmp_path) == before | {"b/longer": 40}
    assert summary(tmp_path / "b/longer")["first_step"] == 20


def test_results_that_were_set_aside_hold_no_later_job_up(tmp_path: Path) -> None:
    wait(start_on(tmp_path, "abcd", 20))
    wait(start_on(tmp_path, "bca", 40))
    wait(start_on(tmp_path, "bcd", 60))
    assert summaries(tmp_path) == {"b/out": 60}


def test_a_shared_folder_needs_no_machine(tmp_path: Path) -> None:
    for machines, steps in ("abc", 20), ("bc", 40):
        wait(start_on(tmp_path, machines, steps, str(tmp_path / "s/out")))
    assert summaries(tmp_path) == {"s/out": 40}
