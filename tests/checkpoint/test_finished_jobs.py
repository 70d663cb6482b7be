"""Exit code 0 lets the disks be wiped, as 75 does."""
import shutil
from pathlib import Path

import pytest

from tests.checkpoint.folders import PRELUDE, exported, start
from tests.support.mpirun import BUILD, PYTHON, Command, needs_open_mpi, run
from tests.wave.solver import small_shot, solve, start as start_wave, wait, write_run

pytestmark = needs_open_mpi
# Each word is a shot. A file takes the place of the archive of `blocked` in its last step.
SHOTS = """
    import shutil
    def block(n):
        if (shot, n, comm.rank) == ("blocked", 20, 0) and not Path("was blocked").exists():
            Path("was blocked").touch()
            while not Path("archives/blocked").is_file():
                shutil.rmtree("archives/blocked", ignore_errors=True)
                Path("archives").mkdir(exist_ok=True)
                Path("archives/blocked").touch()
    for shot in words:
        if shot == "mend":
            comm.Barrier()
            comm.rank or Path("archives/blocked").unlink()
            continue
        u[...] = 0
        with sbx.exit_on_error(), open_run(shot, 20, compress="lossless",
                                           checkpoint_archive="archives/" + shot) as run:
            run.protect_field("u", u, *where)
            run.independent()
            run.solve(**count(u), after_step=block)"""
TEAMS = """
    sbx.join_job(comm, "independent")
    comm, words = comm.Split(comm.rank // 2), [words[comm.rank // 2]]
    u = np.zeros((6, 4, 4))
    where = (12, 4, 4), ((6 * comm.rank, 0, 0), u.shape)""" + SHOTS.replace(
    ", after_step=block", "")
TENDS = """
    sbx.assign_archives(comm, ".", "archives")"""


def archived_step(root: Path, archive: str) -> float:
    return float(exported(root, archive, stores=archive).min())


def test_a_survey_takes_all_its_shots_and_gives_70_until_each_is_archived(tmp_path: Path) -> None:
    said = start(SHOTS, tmp_path, "blocked", "next", code=70).stderr
    assert "finished, but" in said and "blocked is not archived" in said
    assert archived_step(tmp_path, "archives/next") == 20
    start(TENDS, tmp_path, code=70)
    (tmp_path / "archives/blocked").unlink()
    start(TENDS, tmp_path)
    assert archived_step(tmp_path, "archives/blocked") == 20


def test_an_archive_that_is_back_by_the_jobs_end_fails_nothing(tmp_path: Path) -> None:
    start(SHOTS, tmp_path, "blocked", "mend")
    assert archived_step(tmp_path, "archives/blocked") == 20


def test_a_teams_result_counts(tmp_path: Path) -> None:
    start(TEAMS, tmp_path, "first", "second", machines=4)
    shutil.rmtree(tmp_path / "archives/second")
    (tmp_path / "archives/second").touch()
    said = start(TEAMS, tmp_path, "first", "second", machines=4, code=70).stderr
    assert "second is not archived" in said


def test_a_launcher_gives_70_too(tmp_path: Path) -> None:
    prelude = PRELUDE.replace('SBX_MACHINE=f"m{comm.rank}", SBX_STORE=f"stores/{comm.rank}",', "")
    command: Command = [BUILD / "bin/sbx", *"run --machines 2 --ranks 2 --max-failures 1".split(),
                        "--store", tmp_path / "stores", "--", PYTHON, "-c", prelude + SHOTS,
                        tmp_path, "blocked"]
    assert "blocked is not archived" in run(command, 70).stderr
    (tmp_path / "archives/blocked").unlink()
    run(command)
    assert archived_step(tmp_path, "archives/blocked") == 20


def test_so_does_the_wave_solver(tmp_path: Path) -> None:
    file = write_run(tmp_path, small_shot(steps=20, checkpoint_every_s=600, checkpoint_copies=1))
    solve(file, tmp_path / "out", [1])
    (tmp_path / "archive").touch()
    job = start_wave(file, tmp_path / "out", [1], archive=str(tmp_path / "archive"))
    assert "is not archived" in wait(job, 70)


@pytest.mark.parametrize("how", ["rm -r archives first", "find archives first -mindepth 1 -delete"])
def test_a_run_whose_folder_and_archive_are_gone_is_archived_again(
        tmp_path: Path, how: str) -> None:
    start(SHOTS, tmp_path, "first")
    run(["sh", "-c", f"cd {tmp_path} && {how}"])
    start(SHOTS, tmp_path, "next")
    shutil.rmtree(tmp_path / "stores")
    (rescued,) = tmp_path.glob("archives/first/earlier/*")
    assert archived_step(tmp_path, str(rescued)) == 20
    assert "fresh start" in start(SHOTS, tmp_path, "first").stderr


def test_a_result_on_machines_with_no_ranks_counts(tmp_path: Path) -> None:
    elsewhere = """
    os.environ.update(SBX_MACHINE=f"n{comm.rank}", SBX_STORE=f"others/{comm.rank}")"""
    start(SHOTS, tmp_path, "blocked", code=70)
    (tmp_path / "archives/blocked").unlink()
    assert "with no ranks, such as m0" in start(elsewhere + SHOTS, tmp_path, "next", code=70).stderr
