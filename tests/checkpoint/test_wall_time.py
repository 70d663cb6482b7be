"""The wall-time limit counts from the start of the process, however late the library is loaded."""
from pathlib import Path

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
    run.restore()
"""


def test_a_set_up_that_uses_the_time_stops_the_run(tmp_path: Path) -> None:
    mpirun([PYTHON, "-c", PROGRAM, tmp_path], machines=[1], code=75)
