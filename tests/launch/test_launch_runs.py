"""The launchers with real runs: side by side, left by an earlier job, and done again."""
import os
import shutil
import subprocess
from pathlib import Path

import pytest

from tests.launch.nodes import PATIENCE_S, SBX, wait_for
from tests.launch.test_launch_supervise import MPIRUN
from tests.support.mpirun import BUILD, PYTHON, needs_open_mpi

pytestmark = needs_open_mpi
# mpirun kills every rank at the first abort.
# Rank 0's run stops. Rank 1's stands in its fifth step until rank 0 has begun to leave MPI.
PROGRAM = """if True:
    import os, signal, sys, time, numpy as np, sbx
    from pathlib import Path
    from mpi4py import MPI
    world, u = MPI.COMM_WORLD, np.zeros((1, 8, 8))
    sbx.join_job(world, "independent")
    rank = world.rank
    has_finished = rank == 1 and sys.argv[1] == "finished"
    os.environ["SBX_STORE"] = f"store{rank}"
    if rank == 0:
        key = MPI.Comm.Create_keyval(delete_fn=lambda *_: Path("leaving").touch())
        MPI.COMM_SELF.Set_attr(key, 0)

    def after_step(step):
        time.sleep(0.005)
        if step != 5 or has_finished:
            return
        world.Barrier()
        while rank == 1 and not Path("leaving").exists():
            time.sleep(0.01)
        if rank == 0 or sys.argv[1] == "signalled":
            os.kill(os.getpid(), signal.SIGUSR1)
        elif sys.argv[1] == "coupled":
            world.Barrier()

    with sbx.exit_on_error(), sbx.Run(
            MPI.COMM_SELF, steps=3 if has_finished else 20_000, compress="lossless", progress=False,
            checkpoint_copies=1, checkpoint_folder=f"shot{rank}", checkpoint_fingerprint=str(rank),
            checkpoint_archive=Path(f"archive{rank}").absolute()) as run:
        run.protect_field("u", u, u.shape, ((0, 0, 0), u.shape))
        run.solve(sources=lambda n: [1.0], advance=lambda a: np.add(u, a[0], out=u),
                  energy=lambda: float(np.sum(u * u)), after_step=after_step)
    os.kill(os.getpid(), signal.SIGUSR1)
    world.Barrier()
    time.sleep(6)  # A signal that finds no run waits 5 s in other programs.
"""


@pytest.mark.parametrize(("launcher", "other_run", "code", "archived"), [
    ([], "signalled", 75, [True, True]),
    ([], "finished", 75, [True, True]),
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


# The first job saves while a file stands in its archive's way. The second waits before its run.
LEFT_BEHIND = """if True:
    import os, signal, time, numpy as np, sbx
    from pathlib import Path
    from mpi4py import MPI
    u = np.zeros((1, 8, 8))
    Path("starting").touch()
    while not Path("go").exists():
        time.sleep(0.01)

    def after_step(step):
        if step == 5:
            while not Path("shared").is_file():  # A save may make the folder again.
                if Path("shared").exists():
                    os.rename("shared", f"gone{time.time_ns()}")
                Path("shared").touch()
            os.kill(os.getpid(), signal.SIGUSR1)
        time.sleep(0.005)

    with sbx.exit_on_error(), sbx.Run(
            MPI.COMM_WORLD, steps=20_000, compress="lossless", progress=False, checkpoint_copies=1,
            checkpoint_folder="out", checkpoint_archive=Path("shared/archive").absolute()) as run:
        run.protect_field("u", u, u.shape, ((0, 0, 0), u.shape))
        run.solve(sources=lambda n: [1.0], advance=lambda a: np.add(u, a[0], out=u),
                  energy=lambda: float(np.sum(u * u)), after_step=after_step)
"""


@pytest.mark.parametrize("launcher", [["supervise", "--", *MPIRUN[:5], "-n", "1"],
                                      "run --machines 1 --ranks 1 --store store --".split()])
def test_a_stop_before_the_run_keeps_the_disks_that_the_last_job_needed(
        tmp_path: Path, launcher: list[str]) -> None:
    command = [str(SBX), *launcher, str(PYTHON), "-c", LEFT_BEHIND]
    environment = os.environ | {"PYTHONPATH": str(BUILD / "python"), "SBX_STORE": "store"}
    (tmp_path / "shared").mkdir()
    (tmp_path / "go").touch()
    assert subprocess.call(command, cwd=tmp_path, env=environment, timeout=PATIENCE_S) == 70
    (tmp_path / "go").unlink()
    assert stop_early(command, tmp_path, environment) == 70
    (tmp_path / "shared").unlink()
    assert stop_early(command, tmp_path, environment) == 75
    assert subprocess.call([SBX, "verify", tmp_path / "shared/archive"]) == 0


def stop_early(command: list[str], folder: Path, environment: dict[str, str]) -> int:
    (folder / "starting").unlink()
    with subprocess.Popen(command, cwd=folder, env=environment) as job:
        wait_for((folder / "starting").exists)
        job.terminate()
        return job.wait(PATIENCE_S)


def test_a_manifest_in_the_archive_does_not_overrule_the_roster(tmp_path: Path) -> None:
    """The archive may have lost pieces of it."""
    command = [str(SBX), "supervise", "--", *MPIRUN[:5], "-n", "1", str(PYTHON), "-c", LEFT_BEHIND]
    environment = os.environ | {"PYTHONPATH": str(BUILD / "python"), "SBX_STORE": "store"}
    (tmp_path / "shared").mkdir()
    (tmp_path / "go").touch()
    assert subprocess.call(command, cwd=tmp_path, env=environment, timeout=PATIENCE_S) == 70
    for name in ("shared", "go"):
        (tmp_path / name).unlink()
    shutil.copytree(tmp_path / "store", tmp_path / "shared/archive",
                    ignore=shutil.ignore_patterns("*.piece", "drafts"))
    (tmp_path / "shared/archive/drafts").touch()  # So the stop cannot mend it.
    assert stop_early(command, tmp_path, environment) == 70


def test_a_store_that_hangs_does_not_keep_a_supervisor_from_starting(tmp_path: Path) -> None:
    os.mkfifo(tmp_path / "roster")
    assert subprocess.call([SBX, "supervise", "--", "sh", "-c", "exit 64"], timeout=PATIENCE_S,
                           env=os.environ | {"SBX_STORE": str(tmp_path)}) == 64


# Each rank is a team. In the first job, team 1 finishes while a file stands in its archive's way.
# In the next, team 0 stops before team 1 has opened its run.
TEAMS = """if True:
    import os, signal, sys, time, numpy as np, sbx
    from pathlib import Path
    from mpi4py import MPI
    sbx.join_job(MPI.COMM_WORLD, "independent")
    rank, u, is_first = MPI.COMM_WORLD.rank, np.zeros((1, 8, 8)), sys.argv[1] == "first"
    while rank == 1 and not is_first and not (sys.argv[1] == "late" and Path("left").exists()):
        time.sleep(0.01)

    def after_step(step):
        while is_first and rank == 1 and not Path("shared1").is_file():
            if Path("shared1").exists():
                os.rename("shared1", f"gone{time.time_ns()}")
            Path("shared1").touch()
        if not is_first:
            Path("stepping").touch()
            time.sleep(0.005)

    with sbx.exit_on_error():
        try:
            with sbx.Run(MPI.COMM_SELF, steps=20_000, compress="lossless", progress=False,
                         checkpoint_copies=1, checkpoint_folder=f"shot{rank}",
                         checkpoint_archive=Path(f"shared{rank}/archive").absolute()) as run:
                run.protect_field("u", u, u.shape, ((0, 0, 0), u.shape))
                run.no_inputs()
                run.solve(sources=lambda n: [1.0], advance=lambda a: np.add(u, a[0], out=u),
                          energy=lambda: float(np.sum(u * u)), after_step=after_step,
                          last_step=5 if is_first else 20_000)
        finally:
            if not is_first:
                Path("left").touch()
"""


@pytest.mark.parametrize(("team", "stall_s", "code"), [("late", 180, 75), ("never", 6, 75),
                                                       ("never", 6, 70)])
def test_a_stop_needs_the_run_that_a_slow_team_has_yet_to_open(tmp_path: Path, team: str,
                                                               stall_s: int, code: int) -> None:
    command = [str(SBX), *"run --machines 2 --ranks 2 --store stores --stall-timeout".split()]
    program = ["--", str(PYTHON), "-c", TEAMS]
    environment = os.environ | {"PYTHONPATH": str(BUILD / "python")}
    first = subprocess.run([*command, "180", *program, "first"], cwd=tmp_path, env=environment,
                           timeout=PATIENCE_S)
    assert first.returncode == 70
    if code == 75:
        (tmp_path / "shared1").unlink()
    with subprocess.Popen([*command, str(stall_s), *program, team], cwd=tmp_path,
                          env=environment) as job:
        wait_for((tmp_path / "stepping").exists)
        job.terminate()
        assert job.wait(PATIENCE_S) == code
    assert any(tmp_path.glob("shared1/**/*.manifest")) == (code == 75)


# Each start does two runs in new folders, and crashes.
AGAIN = """if True:
    import os, sys, numpy as np, sbx
    from mpi4py import MPI
    start = int(os.environ["SBX_JOB_START"])
    for shot in "ab":
        u = np.zeros((1, 8, 8))
        with sbx.Run(MPI.COMM_WORLD, steps=2, compress="lossless", progress=False,
                     checkpoint_copies=1, checkpoint_folder=f"{shot}{start}") as run:
            run.protect_field("u", u, u.shape, ((0, 0, 0), u.shape))
            run.solve(sources=lambda n: [1.0],
                      advance=lambda a: np.add(u, a[0], out=u), energy=lambda: float(np.sum(u * u)))
    sys.exit(3 if start < 10 else 0)
"""


def test_new_folders_are_progress_only_with_new_results(tmp_path: Path) -> None:
    command = [str(SBX), "supervise", "--max-failures", "2", "--", *MPIRUN[:5], "-n", "1",
               str(PYTHON), "-c", AGAIN]
    environment = os.environ | {"PYTHONPATH": str(BUILD / "python")}
    assert subprocess.call(command, cwd=tmp_path, env=environment, timeout=PATIENCE_S) == 3
