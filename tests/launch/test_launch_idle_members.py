"""Under `sbx node`, a start reads the stores of members that have no rank."""
import os
import subprocess
from pathlib import Path

import pytest

from tests.checkpoint.folders import fill_disks
from tests.launch.nodes import PATIENCE_S, SBX
from tests.support.mpirun import BUILD, PYTHON, declared, needs_open_mpi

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
        run.solve(sources=lambda n: [1.0], advance=lambda s: np.add(u, s[0], out=u),
                  energy=lambda: float(np.sum(u * u)), last_step=last,
                  before_steps=(began := []).append, after_step=lambda n: frames.append(n, u))
        assert began == [last - 10] and (u == last).all() and (frames.read(3) == 3).all()"""


def run_job(root: Path, ranks: int, *words: str) -> None:
    subprocess.run([str(SBX), *f"run --machines 6 --store stores --ranks {ranks} --".split(),
                    str(PYTHON), "-c", PROGRAM, *words], cwd=root, check=True,
                   env=os.environ | {"PYTHONPATH": str(BUILD / "python")}, timeout=PATIENCE_S)


@pytest.mark.parametrize("folder", ["first", "new"])
@declared(SBX_FOLDER="moved")
def test_a_run_resumes_on_fewer_ranks_than_it_has_holders(tmp_path: Path, folder: str) -> None:
    run_job(tmp_path, 6, "first", "10")
    run_job(tmp_path, 2, folder, "20")


def test_a_full_disks_share_goes_to_the_others(tmp_path: Path, capfd: pytest.CaptureFixture[str],
                                               monkeypatch: pytest.MonkeyPatch) -> None:
    run_job(tmp_path, 6, "first", "10")
    stores = sorted((tmp_path / "stores").iterdir())
    for store in stores[:3]:
        for piece in list(store.rglob("*-rank[345].piece")):
            piece.unlink()
    fill_disks(tmp_path, monkeypatch, [stores[1]], within=f"{stores[1]}/")
    run_job(tmp_path, 3, "first", "20")
    assert "starting incarnation" not in capfd.readouterr().err
