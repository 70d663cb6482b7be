"""A result stays readable when its folder or its archive changes places."""
import shutil
from pathlib import Path

import pytest

from tests.checkpoint.folders import COUNTER, exported, sbx, start
from tests.checkpoint.test_finished_jobs import SHOTS, archived_step
from tests.support.mpirun import declared, needs_open_mpi, run

pytestmark = needs_open_mpi


def shot(root: Path, folder: str, steps: int, archive: str = "archive", code: int = 0,
         fingerprint: str = "shot") -> str:
    return start(COUNTER, root, folder, steps, -1, f"checkpoint_archive={archive}",
                 f"checkpoint_fingerprint={fingerprint}", code=code).stderr


def end_unarchived(root: Path, folder: str, steps: int) -> None:
    (root / "archive").symlink_to("no/such/folder")
    shot(root, folder, steps, code=70)
    (root / "archive").unlink()


def test_a_run_whose_paths_go_to_the_next_is_set_aside(tmp_path: Path) -> None:
    end_unarchived(tmp_path, "out", 10)
    sbx("verify", tmp_path, code=1)
    (tmp_path / "out").rename(tmp_path / "first")
    shot(tmp_path, "out", 20, fingerprint="next")
    sbx("verify", tmp_path)
    shutil.rmtree(tmp_path / "stores")
    with declared(SBX_FOLDER="moved"):
        assert "checkpoint of step 10" in shot(tmp_path, "first", 10)


@declared(SBX_FOLDER="moved")
def test_a_result_that_was_set_aside_is_mended(tmp_path: Path) -> None:
    shot(tmp_path, "first", 10)
    shot(tmp_path, "second", 20)
    shutil.rmtree(tmp_path / "archive/earlier")
    sbx("verify", tmp_path / "stores", tmp_path / "archive", code=1)
    shot(tmp_path, "second", 30)
    shutil.rmtree(tmp_path / "stores")
    assert "checkpoint of step 10" in shot(tmp_path, "first", 10)


@pytest.mark.parametrize("is_left_by_0_7", [False, True])
def test_a_marker_says_nothing_of_later_steps(tmp_path: Path, is_left_by_0_7: bool) -> None:
    shot(tmp_path, "out", 10)
    shutil.rmtree(tmp_path / "archive/checkpoints")
    (tmp_path / "archive/moved").touch()
    shot(tmp_path, "out", 20)
    if is_left_by_0_7:
        (tmp_path / "archive/moved").touch()
        max(tmp_path.glob("archive/**/*.piece")).unlink()
    else:
        shutil.rmtree(tmp_path / "archive/checkpoints")
    start(SHOTS, tmp_path, "next")
    assert archived_step(tmp_path, "archive") == 20


def test_but_it_stays_good_for_a_run_that_has_left_the_archive_to_another(tmp_path: Path) -> None:
    shot(tmp_path, "first", 10)
    shutil.rmtree(tmp_path / "archive/checkpoints")
    (tmp_path / "archive/moved").touch()
    shot(tmp_path, "second", 20, fingerprint="second")
    shutil.rmtree(tmp_path / "archive/checkpoints")
    start(SHOTS, tmp_path, "next")
    assert archived_step(tmp_path, "archive") == 20
    assert not (tmp_path / "archive/earlier").exists()


def test_a_run_that_a_later_job_has_archived_may_go_to_tape(tmp_path: Path) -> None:
    end_unarchived(tmp_path, "out", 10)
    start(SHOTS, tmp_path, "next")
    shutil.rmtree(tmp_path / "archive/checkpoints")
    (tmp_path / "archive/moved").touch()
    start(SHOTS, tmp_path, "last")
    assert not (tmp_path / "archive/checkpoints").exists()


def test_verify_takes_no_old_copy_for_an_archive_that_is_on_tape(tmp_path: Path) -> None:
    shot(tmp_path, "out", 10)
    run(["cp", "-a", tmp_path / "archive", tmp_path / "old"])
    shot(tmp_path, "out", 20)
    shutil.rmtree(tmp_path / "archive/checkpoints")
    sbx("verify", tmp_path, code=1)
    (tmp_path / "archive/moved").touch()
    sbx("verify", tmp_path)


def test_a_survey_that_moves_without_its_archive_gets_the_new_one(tmp_path: Path) -> None:
    shot(tmp_path, "old/out/first", 10, "old/archive/first")
    shutil.rmtree(tmp_path / "old/archive")
    (tmp_path / "old").rename(tmp_path / "new")
    start('    sbx.assign_archives(comm, "new/out", "new/archive")', tmp_path)
    assert archived_step(tmp_path, "new/archive/first") == 10
    assert not (tmp_path / "old").exists()


@pytest.mark.parametrize("how", ["mv out kept", "cp -a out kept && rm -r out"])
def test_a_moved_result_is_declared_once(tmp_path: Path, how: str) -> None:
    shot(tmp_path, "out", 10)
    run(["sh", "-c", f"cd {tmp_path} && {how}"])
    shutil.rmtree(tmp_path / "stores")
    assert "SBX_FOLDER=moved" in shot(tmp_path, "kept", 10, code=64)
    with declared(SBX_FOLDER="moved"):
        shot(tmp_path, "kept", 10)
    shutil.rmtree(tmp_path / "stores")
    assert "checkpoint of step 10" in shot(tmp_path, "kept", 10)


@pytest.mark.parametrize("folder, word", [("copy", "copied"), ("out", "")])
def test_a_new_archive_takes_a_wiped_run_from_the_last(tmp_path: Path, folder: str,
                                                       word: str) -> None:
    shot(tmp_path, "out", 10)
    run(["cp", "-a", tmp_path / "out", tmp_path / "copy"])
    shutil.rmtree(tmp_path / "stores")
    shot(tmp_path, "copy", 20, "new", code=64)
    assert not (tmp_path / "new").exists()
    with declared(SBX_FOLDER=word):
        assert "checkpoint of step 10" in shot(tmp_path, folder, 20, "new")
    assert exported(tmp_path, "new", "frames", "new")[:, 0, 0, 0].tolist() == [5, 10, 15, 20]
    assert archived_step(tmp_path, "archive") == 10
    sbx("verify", tmp_path / "archive")
