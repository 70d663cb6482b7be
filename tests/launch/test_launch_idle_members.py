"""Under `sbx node`, a start reads the stores of members that have no rank."""
import os
import subprocess
from pathlib import Path

import pytest

from tests.launch.nodes import PATIENCE_S, SBX
from tests.support.mpirun import BUILD, PYTHON, needs_open_mpi

pytestmark = needs_open_mpi
# Takes the folder and the last step, and must begin ten steps before that.
PROGRAM = """if True:
    import sys, numpy as np, sbx
    from mpi4py import MPI
    comm, last = MPI.COMM_WORLD, int(sys.argv[2])
    u = np.zeros((12 // comm.size, 4, 4))
    where = (12, 4, 4), ((len(u) * comm.rank, 0, 0), u.shape)
    with sbx.exit_on_error(), sbx.Run(comm, steps=20, checkpoint_folder=sys.argv[1], progress=False,
                                      compress="lossless", checkpoint_fingerprint="shot") as run:
        run.protect_field("u", u, *where)
        run.no_inputs()
        frames = sbx.Series(run, "frames", u.dtype, *where)
        first = run.begin(sources=lambda n: [1.0], advance=lambda s: np.add(u, s[0], out=u),
                          energy=lambda: float(np.sum(u * u)), last_step=last)
        while run.step():
            frames.append(run.steps_done(), u)
        run.finish()
        assert first == last - 10 and (u == last).all() and (frames.read(3) == 3).all()"""


@pytest.mark.parametrize("folder", ["first", "new"])
def test_a_run_resumes_on_fewer_ranks_than_it_has_holders(tmp_path: Path, folder: str) -> None:
    for ranks, words in ("6", ["first", "10"]), ("2", [folder, "20"]):
        subprocess.run([str(SBX), *"run --machines 6 --store stores --ranks".split(), ranks, "--",
                        str(PYTHON), "-c", PROGRAM, *words], cwd=tmp_path, check=True,
                       env=os.environ | {"PYTHONPATH": str(BUILD / "python")}, timeout=PATIENCE_S)
