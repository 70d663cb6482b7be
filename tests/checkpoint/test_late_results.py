"""A stop must not give up disks that hold the only copies of a finished run's results."""
import os
import subprocess
from pathlib import Path

from tests.checkpoint.folders import PRELUDE, start
from tests.launch.nodes import PATIENCE_S, SBX, wait_for
from tests.support.mpirun import BUILD, PYTHON, needs_open_mpi

pytestmark = needs_open_mpi
# A file comes in the archive's way in the last step, or with the word `late` after the run's end.
FIRST = """
    import time
    Path("shared").mkdir(exist_ok=True)
    def block_archive():
        if comm.rank == 0:
            os.rename("shared", "gone")
            Path("shared").touch()
        comm.Barrier()
    if not Path("done").exists():
        with sbx.exit_on_error(), open_run("first", 3, checkpoint_copies=1,
                                           checkpoint_archive="shared/archive") as run:
            run.protect_field("u", u, *where)
            run.solve(**count(u), after_step=lambda n: n < 3 or "late" in words or block_archive())
            if "late" in words:
                block_archive()
            run.keep("image", u, *where)
        comm.Barrier()
        Path("done").touch()
        if "waits" in words:
            time.sleep(60)
        sys.exit()"""
SECOND = """
    with sbx.exit_on_error(), open_run(name, 10 ** 6, validated=True, checkpoint_copies=1) as run:
        run.protect_field("u", v, *where)
        run.solve(**count(v), after_step=lambda n: os.kill(os.getpid(), signal.SIGUSR1))"""
SURVEY = """
    name = 'second'""" + FIRST + SECOND
# Each rank is a team, and the second has no shot.
TEAMS = """
    name, comm = f"second{comm.rank}", comm.Split(comm.rank)
    where = u.shape, ((0, 0, 0), u.shape)
    if name != "second0":
        sys.exit()""" + FIRST + SECOND


def mend_archive(root: Path) -> None:
    (root / "shared").unlink()
    (root / "gone").rename(root / "shared")


def test_a_stop_needs_what_a_skipped_run_kept_after_its_end(tmp_path: Path) -> None:
    start(SURVEY, tmp_path, "late")
    mend_archive(tmp_path)
    assert "is not archived in" in start(SURVEY, tmp_path, "late", code=70).stderr


def test_a_stop_of_a_team_needs_its_skipped_run_archived(tmp_path: Path) -> None:
    start(TEAMS, tmp_path)
    mend_archive(tmp_path)
    assert "is not archived in" in start(TEAMS, tmp_path, code=70).stderr


def test_a_launcher_knows_that_an_array_kept_after_the_end_is_not_archived(tmp_path: Path) -> None:
    command = [str(SBX), *"run --machines 1 --ranks 1 --store store --".split(), str(PYTHON), "-c",
               PRELUDE + FIRST, str(tmp_path), "late", "waits"]
    environment = os.environ | {"PYTHONPATH": str(BUILD / "python")}
    with subprocess.Popen(command, cwd=tmp_path, env=environment) as job:
        try:
            wait_for((tmp_path / "done").exists)
        finally:
            job.terminate()
        assert job.wait(PATIENCE_S) == 70
