"""The wall-time limit counts from the start of the process, however late the library is loaded."""
from pathlib import Path

import pytest

from tests.support.mpirun import PYTHON, mpirun

PROGRAM = """
import sys, time
time.sleep(5)
import numpy, sbx
from mpi4py import MPI
with sbx.exit_on_error(), sbx.Run(MPI.COMM_WORLD, steps=1, checkpoint_folder=sys.argv[1],
                                  checkpoint_copies=1, wall_time_limit_s=5) as run:
    u = numpy.ones((1, 1, 1))
    run.protect_field("u", u, (1, 1, 1), ((0, 0, 0), (1, 1, 1)))
    run.solve(lambda n: None, lambda: float(u.sum()))
"""


def test_a_set_up_that_uses_the_time_stops_the_run(tmp_path: Path) -> None:
    mpirun([PYTHON, "-c", PROGRAM, tmp_path], machines=[1], code=75)


def test_a_restart_leaves_time_for_the_longest_save_of_earlier_starts(
        tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("SBX_JOB_NOTES", "save_s=2 save_s=5000")
    program = PROGRAM.replace("time.sleep(5)", "").replace("limit_s=5", "limit_s=10000")
    mpirun([PYTHON, "-c", program, tmp_path], machines=[1], code=75)


def test_a_run_begins_no_step_that_would_pass_the_limit(tmp_path: Path) -> None:
    """There is time for 7.5 steps. On a busy host the run only stops after fewer."""
    mpirun([PYTHON, "-c", """
import os, sys, time, numpy, sbx
from mpi4py import MPI
started = int(time.time()) - 1000
os.environ["SBX_STARTED_AT"] = str(started)
limit = (time.time() - started + 7.5 * 0.5) / 0.9  # A tenth is kept in hand.
with sbx.exit_on_error(), sbx.Run(MPI.COMM_WORLD, steps=99, checkpoint_folder=sys.argv[1],
                                  checkpoint_copies=1, wall_time_limit_s=limit) as run:
    u = numpy.ones((1, 1, 1))
    run.protect_field("u", u, (1, 1, 1), ((0, 0, 0), (1, 1, 1)))
    def step(n):
        assert n < 7
        u[...] += 1
        time.sleep(0.5)
    run.no_inputs()
    run.no_test_steps()
    run.solve(step)
""", tmp_path], machines=[1], code=75)
