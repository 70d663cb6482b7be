"""`sbx verify` holds the stores to the rule that places copies, and a later job restores it."""
import shutil
from pathlib import Path

import pytest

from tests.checkpoint.folders import COUNTER, exported, fill_disks, sbx, start
from tests.support.mpirun import needs_open_mpi

pytestmark = needs_open_mpi
TEND = "    sbx.tend_stores(comm)"


def copies_of(root: Path, pattern: str) -> dict[int, Path]:
    """By machine, the files of the last piece whose name fits."""
    name = max(path.name for path in root.glob(f"stores/*/checkpoints/*/{pattern}"))
    return {int(path.parts[-4]): path for path in root.glob(f"stores/*/checkpoints/*/{name}")}


def folder_of(root: Path, machine: int) -> Path:
    return next(root.glob(f"stores/{machine}/checkpoints/*"))


@pytest.mark.parametrize("has_racks", [False, True])
def test_copies_that_lie_together_fail_until_they_are_repaired(tmp_path: Path,
                                                               has_racks: bool) -> None:
    machines = 6 if has_racks else 12
    racks = '\n    os.environ["SBX_RACK"] = str(comm.rank // 3)\n' * has_racks
    start(racks + COUNTER, tmp_path, "shot", 5, -1, machines=machines)
    sbx("verify", tmp_path / "stores")
    copies = copies_of(tmp_path, "*-step5-rank0.piece")
    for machine, other in zip(set(copies) - {0, 1, 2}, {0, 1, 2} - set(copies)):
        shutil.move(copies[machine], folder_of(tmp_path, other))
    assert "too close together" in sbx("verify", tmp_path / "stores", code=1)
    start(racks + TEND, tmp_path, machines=machines)
    sbx("verify", tmp_path / "stores")


@pytest.mark.parametrize("is_frame", [False, True])
def test_a_large_jobs_fourth_copy_is_missed(tmp_path: Path, monkeypatch: pytest.MonkeyPatch,
                                            is_frame: bool) -> None:
    monkeypatch.setenv("SBX_LARGE_FROM", "4")
    start(COUNTER, tmp_path, "shot", 5, -1, machines=4)
    sbx("verify", tmp_path / "stores")
    record = max(folder_of(tmp_path, 0).glob("*.list" if is_frame else "*.manifest"))
    copies_of(tmp_path, record.stem + "-rank0.piece")[2].unlink()
    assert "too few copies" in sbx("verify", tmp_path / "stores", code=1)
    start(TEND, tmp_path, machines=4)
    sbx("verify", tmp_path / "stores")


def test_a_piece_that_only_a_node_has_rescued_can_be_read(tmp_path: Path) -> None:
    start(COUNTER, tmp_path, "shot", 5, -1)
    copies = copies_of(tmp_path, max(folder_of(tmp_path, 0).glob("*.manifest")).stem + "-rank0.*")
    rescued = tmp_path / f"stores/spare/rescued/{folder_of(tmp_path, 0).name[-16:-8]}00000000"
    rescued.mkdir(parents=True)
    shutil.move(copies[0], rescued)
    copies[1].unlink()
    assert exported(tmp_path, "shot").min() == 5
    assert "too few copies" in sbx("verify", tmp_path / "stores", code=1)


def test_extra_copies_come_back_once_the_disks_have_room(tmp_path: Path) -> None:
    start(COUNTER, tmp_path, "shot0", 20, -1, machines=3)
    part = min(folder_of(tmp_path, 0).glob("*.list")).stem
    copies = copies_of(tmp_path, f"{part}-rank0.piece").values()
    with pytest.MonkeyPatch.context() as patch:
        fill_disks(tmp_path, patch, copies)
        start(COUNTER, tmp_path, "shot1", 10, -1, machines=3)
    assert not all(path.exists() for path in copies)
    start(TEND, tmp_path, machines=3)
    assert all(path.exists() for path in copies)


def test_frames_that_were_saved_on_full_disks_get_their_extra_copy(tmp_path: Path) -> None:
    start(COUNTER, tmp_path, "shot", 10, -1, machines=3)
    part = min(folder_of(tmp_path, 0).glob("*.list")).stem
    name = f"{part}-rank0.piece"
    with pytest.MonkeyPatch.context() as patch:
        fill_disks(tmp_path, patch, [tmp_path / f"stores/{m}/*/*/{name}" for m in range(3)])
        start(COUNTER, tmp_path, "shot", 20, -1, machines=3)
    assert len(copies_of(tmp_path, name)) == 2
    start(TEND, tmp_path, machines=3)
    assert len(copies_of(tmp_path, name)) == 3
