"""Runs side by side under mpirun, which kills every rank at the first abort."""
import os
import subprocess
from pathlib import Path

import pytest

from tests.launch.nodes import PATIENCE_S, SBX
from tests.launch.test_launch_supervise import MPIRUN
from tests.support.mpirun import BUILD, PYTHON, needs_open_mpi

pytestmark = needs_open_mpi
# Rank 0's run stops. Rank 1's stands in its fifth step until rank 0 has begun to leave MPI.
PROGRAM = """if True:
    import os, signal, sys, time, numpy as np, sbx
    from pathlib import Path
    from mpi4py import MPI
    world, u = MPI.COMM_WORLD, np.zeros((1, 8, 8))
    rank = world.rank
    os.environ["SBX_STORE"] = f"store{rank}"
    if rank == 0:
        key = MPI.Comm.Create_keyval(delete_fn=lambda *_: Path("leaving").touch())
        MPI.COMM_SELF.Set_attr(key, 0)

    def after_step(step):
        time.sleep(0.005)
        if step != 5:
            return
        world.Barrier()
        while rank == 1 and not Path("leaving").exists():
            time.sleep(0.01)
        if rank == 0 or sys.argv[1] == "signalled":
            os.kill(os.getpid(), signal.SIGUSR1)
        elif sys.argv[1] == "coupled":
            world.Barrier()

    with sbx.exit_on_error(), sbx.Run(
            MPI.COMM_SELF, steps=20_000, compress="lossless", progress=False, checkpoint_copies=1,
            checkpoint_folder=f"shot{rank}", checkpoint_fingerprint=str(rank),
            checkpoint_archive=Path(f"archive{rank}").absolute()) as run:
        run.protect_field("u", u, u.shape, ((0, 0, 0), u.shape))
        run.solve(sources=lambda n: [1.0], advance=lambda a: np.add(u, a[0], out=u),
                  energy=lambda: float(np.sum(u * u)), after_step=after_step)
"""


@pytest.mark.parametrize(("launcher", "other_run", "code", "archived"), [
    ([], "signalled", 75, [True, True]),
    ([SBX, "supervise", "--"], "unaware", 75, [True, True]),
    ([SBX, "supervise", "--stall-timeout", "6", "--"], "coupled", 70, [True, False])])
def test_the_first_run_to_stop_waits_for_those_that_get_on(
        tmp_path: Path, launcher: list[str], other_run: str, code: int,
        archived: list[bool]) -> None:
    done = subprocess.run([*launcher, *MPIRUN, PYTHON, "-c", PROGRAM, other_run], cwd=tmp_path,
                          env=os.environ | {"PYTHONPATH": str(BUILD / "python")},
                          timeout=PATIENCE_S)
    assert [any(tmp_path.glob(f"archive{rank}/**/*.manifest")) for rank in (0, 1)] == archived
    assert done.returncode == code
