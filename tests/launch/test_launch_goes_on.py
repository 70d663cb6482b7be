"""Under `sbx node`, a job of real runs outlasts a stream's full disk, and the loss of its votes."""
import subprocess
from pathlib import Path

from tests.launch.nodes import sbx
from tests.support.mpirun import BUILD, PYTHON, needs_open_mpi

pytestmark = needs_open_mpi
PROGRAM = """if True:
    import os, sys, numpy as np, sbx
    from pathlib import Path
    from mpi4py import MPI
    comm, u, out = MPI.COMM_WORLD, np.ones((1, 8, 8)), Path(sys.argv[1])

    def after_step(step):
        if step == 2 and os.environ["SBX_STORE"].endswith(sys.argv[3]):
            for link in list(Path("/proc/self/fd").iterdir()):
                if link.exists() and link.samefile(out / "log"):
                    os.dup2(os.open("/dev/full", os.O_RDWR), int(link.name))
        log.append(step, str(step))

    with sbx.exit_on_error(), sbx.Run(comm, steps=int(sys.argv[2]), compress="lossless",
                                      checkpoint_folder=out) as run:
        run.protect_field("u", u, (2, 8, 8), ((comm.rank, 0, 0), u.shape))
        run.no_inputs()
        log = sbx.Stream(run, "log")
        run.solve(advance=lambda _: np.negative(u, out=u), energy=lambda: float(np.sum(u * u)),
                  after_step=after_step)
"""


def job(folder: Path, steps: int, full: str = "none") -> "subprocess.CompletedProcess[str]":
    return sbx("run", "--machines", 2, "--spares", 1, "--ranks", 2, "--store", folder / "stores",
               "--", PYTHON, "-c", PROGRAM, folder / "out", steps, full,
               env={"PYTHONPATH": f"{BUILD}/python"})


def test_a_machine_that_cannot_write_a_stream_is_replaced(tmp_path: Path) -> None:
    result = job(tmp_path, 4, full="machine0")
    assert result.returncode == 0 and "No space left" in result.stderr, result.stderr
    assert (tmp_path / "out/log").read_text() == "1234"


def test_votes_are_never_behind_the_stores(tmp_path: Path) -> None:
    assert [job(tmp_path, steps).returncode for steps in (3, 4)] == [0, 0]
    for votes in tmp_path.glob("stores/*/node.votes"):
        votes.unlink()
    assert job(tmp_path, 5).returncode == 0
    assert (tmp_path / "out/log").read_text() == "12345"
