"""A solver's guard that trips on a test state is said to have done so, however it ends the job."""

import os
import subprocess
from pathlib import Path

import pytest

from tests.checkpoint.folders import PRELUDE
from tests.support.mpirun import BUILD, MPI_ENVIRONMENT, MPIEXEC, PYTHON

GUARDED = """
    import ctypes, resource
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    fail = {"raise": lambda: 1 / 0, "exit": lambda: ctypes.CDLL(None).exit(3), "abort": os.abort,
            "MPI_Abort": lambda: comm.Abort(3), "fault": lambda: ctypes.string_at(0)}[words[0]]
    def step(n):
        if words[1] == "step" and u.min() != u.max():
            fail()
        u[...] += 1
    with open_run("out", checkpoint_copies=1) as run:
        run.protect_field("u", u, *where)
        run.solve(step, lambda: float(np.sum(u * u)), after_step=lambda n: fail())"""


@pytest.mark.parametrize("way", ["raise", "exit", "abort", "MPI_Abort", "fault"])
@pytest.mark.parametrize("place", ["step", "after_step"])
def test_only_a_failure_on_a_test_state_is_called_that(tmp_path: Path, way: str,
                                                       place: str) -> None:
    environment = {**os.environ, **MPI_ENVIRONMENT, "PYTHONPATH": str(BUILD / "python")}
    ended = subprocess.run([MPIEXEC, "-n", "1", PYTHON, "-c", PRELUDE + GUARDED, str(tmp_path), way,
                            place], capture_output=True, text=True, timeout=120, env=environment)
    assert ended.returncode != 0
    assert ended.stderr.count("the solver failed in a test step") == (place == "step"), ended.stderr
