"""What examples/job.sbatch does with each exit code. scripts/test-slurm has the real Slurm."""
import os
import subprocess
from pathlib import Path

import pytest

SCRIPT = Path(__file__).parents[2] / "examples/job.sbatch"


@pytest.mark.parametrize(("array", "job"), [
    ({}, "7"), ({"SLURM_ARRAY_JOB_ID": "7", "SLURM_ARRAY_TASK_ID": "0"}, "7_0")])
@pytest.mark.parametrize(("codes", "requeues"), [
    ([0, 64, 65, 66], 0), ([75] * 7, 7), ([233] * 7, 5), ([70] * 5 + [75, 233, 0], 7)])
def test_codes_that_are_not_final_requeue_it(tmp_path: Path, codes: list[int],
                                             requeues: int, array: dict[str, str],
                                             job: str) -> None:
    for name, line in ("sbx", "exit $CODE"), ("scontrol", 'echo "$@"'):
        (tmp_path / name).write_text(f"#!/bin/sh\n{line}\n")
        (tmp_path / name).chmod(0o755)
    site = {"PATH": f"{tmp_path}:{os.environ['PATH']}", "USER": "user", "SLURM_JOB_ID": "7"}
    ends = [subprocess.run(["bash", SCRIPT, "run.toml", tmp_path / "out"], text=True,
                           stdout=subprocess.PIPE, env=site | array | {"CODE": str(code)})
            for code in codes]
    assert [end.returncode for end in ends] == codes
    assert "".join(end.stdout for end in ends) == f"requeue {job}\n" * requeues
