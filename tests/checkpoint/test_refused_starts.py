"""A start that is refused leaves the stored run as it found it."""
import os
import shutil
from pathlib import Path

import pytest

from tests.checkpoint.folders import COUNTER, exported, sbx, start
from tests.checkpoint.test_finished_jobs import ON, SHOTS
from tests.checkpoint.test_moved_archives import end_unarchived, shot
from tests.support.mpirun import declared, needs_open_mpi, run

pytestmark = needs_open_mpi
ARCHIVE = "checkpoint_archive=archive"
OTHER_SOURCE = COUNTER.replace("**count(u)", "**count(u) | dict(sources=lambda n: [2.0])")


@pytest.mark.parametrize("program, steps", [(COUNTER, 10), (OTHER_SOURCE, 20)],
                         ids=["few steps", "other source"])
def test_the_run_keeps_its_archive(tmp_path: Path, program: str, steps: int) -> None:
    start(COUNTER, tmp_path, "shot", 20, -1, ARCHIVE)
    start(program, tmp_path, "shot", steps, -1, code=64)
    max(tmp_path.glob("archive/**/*.piece")).unlink()
    start(SHOTS, tmp_path, "next")
    assert exported(tmp_path, "archive", stores="archive").min() == 20


def test_a_run_on_tape_stays_there(tmp_path: Path) -> None:
    start(COUNTER, tmp_path, "shot", 20, -1, ARCHIVE)
    shutil.rmtree(tmp_path / "archive/checkpoints")
    (tmp_path / "archive/moved").touch()
    start(COUNTER, tmp_path, "shot", 10, -1, ARCHIVE, code=64)
    start(SHOTS, tmp_path, "next")
    assert not list(tmp_path.glob("archive/**/*.piece"))


def test_a_moved_archive_keeps_its_new_place(tmp_path: Path) -> None:
    start(COUNTER, tmp_path, "shot", 20, -1, ARCHIVE)
    shutil.rmtree(tmp_path / "stores")
    (tmp_path / "archive").rename(tmp_path / "new")
    (tmp_path / "archive").touch()
    start(COUNTER, tmp_path, "shot", 10, -1, "checkpoint_archive=new", code=64)
    start(SHOTS, tmp_path, "next")


@pytest.mark.parametrize("slip", ["few steps", "other item", "lost frame"])
def test_a_new_archive_stays_empty(tmp_path: Path, slip: str) -> None:
    start(COUNTER, tmp_path, "shot", 20, -1, ARCHIVE)
    shutil.rmtree(tmp_path / "stores")
    frames = min(tmp_path.glob("archive/checkpoints/*/*.list"))
    if slip == "lost frame":
        frames.rename(tmp_path / "away")
    with declared(ITEM="v" if slip == "other item" else "u"):
        start(COUNTER, tmp_path, "shot", 10 if slip == "few steps" else 30, -1,
              "checkpoint_archive=new", code=64)
    assert not list(tmp_path.glob("new/*"))
    if slip == "lost frame":
        (tmp_path / "away").rename(frames)
    start(COUNTER, tmp_path, "shot", 30, -1, "checkpoint_archive=new")
    assert len(exported(tmp_path, "new", "frames", "new")) == 6


def test_it_claims_and_fills_no_new_archive(tmp_path: Path) -> None:
    end_unarchived(tmp_path, "shot", 20)
    shot(tmp_path, "shot", 10, "new", code=64)
    assert not list(tmp_path.glob("new/*"))
    shot(tmp_path, "other", 10, "new", fingerprint="other")


def test_on_other_machines_it_fences_no_mending(tmp_path: Path) -> None:
    shot(tmp_path, "shot", 10)
    (tmp_path / "archive").rename(tmp_path / "away")
    end_unarchived(tmp_path, "shot", 20)
    (tmp_path / "away").rename(tmp_path / "archive")
    start(ON + COUNTER, tmp_path, "23", "shot", 5, -1, ARCHIVE, "checkpoint_fingerprint=shot",
          code=64)
    start(SHOTS, tmp_path, "next")
    assert exported(tmp_path, "archive", stores="archive").min() == 20


@declared(SBX_FOLDER="copied")
def test_a_refused_copy_fails_no_other_job(tmp_path: Path) -> None:
    start(COUNTER, tmp_path, "shot", 20, -1, ARCHIVE)
    run(["cp", "-a", tmp_path / "shot", tmp_path / "copy"])
    start(COUNTER, tmp_path, "copy", 10, -1, "checkpoint_archive=new", code=64)
    start(SHOTS, tmp_path, "next")
    assert "step 20" in start(COUNTER, tmp_path, "copy", 30, -1, "checkpoint_archive=new").stderr


def test_a_roster_gets_a_later_format_only_with_a_save(tmp_path: Path) -> None:
    def formats() -> set[int]:
        return {roster.read_bytes()[8] for roster in tmp_path.rglob("roster")}

    def go_on(steps: int, code: int) -> None:
        with declared(SBX_MEMBER_LIST="the digest that sbx node gives"):
            start(COUNTER, tmp_path, "shot", steps, -1, ARCHIVE, code=code)

    start(COUNTER, tmp_path, "shot", 20, -1, ARCHIVE)
    for steps, code in (10, 64), (20, 0):
        go_on(steps, code)
        assert formats() == {5}  # The last that 0.6 reads.
    go_on(30, 0)
    assert formats() == {6}


def test_another_problem_is_told_to_rename_only_its_own_places(tmp_path: Path) -> None:
    words = "shot", 10, -1, ARCHIVE
    start(COUNTER, tmp_path, *words, "checkpoint_fingerprint=first")
    said = start(COUNTER, tmp_path, *words, "checkpoint_fingerprint=second", code=64).stderr
    assert f"rename the folder {tmp_path}/shot " in said and f"archive {tmp_path}/archive," in said
    for name in "shot", "archive":
        (tmp_path / name).rename(tmp_path / f"{name}.first")
    assert "fresh start" in start(COUNTER, tmp_path, *words, "checkpoint_fingerprint=second").stderr
    assert "earlier" not in os.listdir(tmp_path / "archive")
    sbx("verify", tmp_path / "stores", tmp_path / "archive")
    assert exported(tmp_path, "archive.first", stores="archive.first").min() == 10
