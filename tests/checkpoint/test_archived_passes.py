"""A second pass in an archive that an earlier folder, or other machines, have used."""
import shutil
from pathlib import Path

from tests.checkpoint.folders import exported, start
from tests.support.mpirun import declared, needs_open_mpi

pytestmark = needs_open_mpi
# Takes the folder, the archive, the compression, and the step in which it is stopped. A rounded
# checkpoint makes a pass lossy.
PASS = """
    os.environ["SBX_ACCEPT_GAP"] = "1"
    u = np.zeros((16, 32, 32))
    where = (32, 32, 32), ((16 * comm.rank, 0, 0), u.shape)
    shape = np.random.default_rng(0).normal(size=u.shape)
    with sbx.exit_on_error(), open_run(words[0], 150, checkpoint_archive=words[1],
                                       compress=words[2], checkpoint_fingerprint="shot") as run:
        run.protect_field("u", u, *where, norm="energy", weights=np.ones(1))
        run.solve(**count(u) | dict(advance=lambda a: np.add(u, a[0] * shape, out=u)),
                  after_step=lambda n: n == int(words[3]) and os.kill(os.getpid(), signal.SIGUSR1))
"""


@declared(SBX_FOLDER="moved")
def test_a_project_that_is_moved_to_another_disk_keeps_its_archive(tmp_path: Path) -> None:
    for stop, code in (1, 75), (0, 0):
        start(PASS, tmp_path, "old/out", "old/archive", "always", stop, code=code)
    shutil.copytree(tmp_path / "old", tmp_path / "new")
    shutil.rmtree(tmp_path / "old")
    assert "not archived" not in start(PASS, tmp_path, "new/out", "new/archive", "off", 0).stderr
    archived = exported(tmp_path, "new/archive", stores="new/archive")
    assert (archived == exported(tmp_path, "new/out")).all()


def test_machines_of_an_earlier_allocation_resume_the_second_pass(tmp_path: Path) -> None:
    def allocation(disks: str, compress: str, stop: int) -> str:
        (tmp_path / disks).mkdir(exist_ok=True)
        (tmp_path / disks).rename(tmp_path / "local")
        said = start(PASS, tmp_path / "local", "out", tmp_path / "archive", compress, stop, code=75)
        (tmp_path / "local").rename(tmp_path / disks)
        return said.stderr

    allocation("a", "always", 70)
    assert "starts over" in allocation("b", "off", 1)
    assert "starts over" not in allocation("a", "off", 70)
