"""A shot that is repeated after an upgrade is this release's."""
import shutil
from pathlib import Path

from tests.release.stopped.make import HERE, wave
from tests.support.mpirun import needs_open_mpi, run

pytestmark = needs_open_mpi


def test_a_removed_folder_of_0_5_gets_exact_positions(tmp_path: Path) -> None:
    shutil.unpack_archive(HERE / "0.5.tar.xz", tmp_path)
    assert "nearest" in run(wave(tmp_path / "wave", 2)).stdout
    for name in "out", "archive":
        shutil.rmtree(tmp_path / "wave" / name)
    assert "nearest" not in run(wave(tmp_path / "wave", 2)).stdout
