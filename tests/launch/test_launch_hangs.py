"""A supervisor notices hangs outside a Run, takes no work for one, and outwaits a lost host."""
import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.launch.nodes import SOLVER, sbx, starts, step
from tests.launch.test_launch_supervise import MPIRUN
from tests.support.mpirun import BUILD, CACHE, PYTHON

SPINNING = [{"self,tcp": "self,vader", "1": "0"}.get(word, word) for word in MPIRUN]


def supervise(script: str, folder: Path, options: str,
              mpirun: list[str] = MPIRUN) -> "subprocess.CompletedProcess[str]":
    return sbx("supervise", "--stall-timeout", 2, "--max-failures", 2, "--", "sh", "-c",
               f'{script}\nexec "$@"', sys.executable, *mpirun, SOLVER, folder, "steps=5",
               *options.split())


def test_a_programs_own_polling_is_no_work(tmp_path: Path) -> None:
    result = supervise("", tmp_path, "before=1 rank=1 do=poll once=1")
    assert result.returncode == 0 and "outside a Run" in result.stderr


def test_a_rank_may_compute_while_another_spins(tmp_path: Path) -> None:
    result = supervise("", tmp_path, "before=1 rank=1 do=compute", SPINNING)
    assert (result.returncode, len(starts(tmp_path))) == (0, 2)


@pytest.mark.parametrize("place", ["before", "after"])
def test_a_spin_on_shared_memory_for_a_hung_rank_is_no_work(tmp_path: Path, place: str) -> None:
    """Before the Run, rank 1 sleeps for ever. After it, rank 1 is stopped by a signal."""
    result = supervise("", tmp_path, f"{place}=1 do=strand once=1", SPINNING)
    assert result.returncode == 0 and "outside a Run" in result.stderr


@pytest.mark.skipif(CACHE["SBX_PYTHON"] != "ON", reason="the Python package is not built")
def test_a_wait_to_test_the_archives_is_no_work(tmp_path: Path) -> None:
    program = """if True:
        import os, signal, sys, numpy as np, sbx
        from mpi4py import MPI
        os.chdir(sys.argv[1])
        comm, u = MPI.COMM_WORLD, np.zeros((1, 4, 4))
        with sbx.Run(comm, steps=5, compress="lossless", checkpoint_folder="out",
                     checkpoint_copies=1, checkpoint_archive="archive",
                     checkpoint_fingerprint="shot") as run:
            run.protect_field("u", u, (2, 4, 4), ((comm.rank, 0, 0), u.shape))
            run.no_test_steps()
            run.solve(lambda n: np.add(u, 1, out=u))
        if comm.rank == 0 and not os.path.exists("hung"):
            open("hung", "w").close()
            signal.pause()"""
    result = sbx("supervise", "--stall-timeout", 4, "--", *MPIRUN, PYTHON, "-c", program, tmp_path,
                 env={"PYTHONPATH": str(BUILD / "python")})
    assert result.returncode == 0 and "outside a Run" in result.stderr, result.stderr


@pytest.mark.parametrize("launcher", ["supervise", "run"])
def test_messages_on_shared_memory_are_work_beside_a_sleeping_rank(tmp_path: Path,
                                                                   launcher: str) -> None:
    three = ["3" if word == "2" else word for word in SPINNING]
    rest = {"supervise": ["--", *three],
            "run": ["--machines=1", "--ranks=3", f"--store={tmp_path}/stores", "--"]}[launcher]
    result = sbx(launcher, "--stall-timeout", 4, *rest, SOLVER, tmp_path, "before=1", "do=chat")
    assert (result.returncode, len(starts(tmp_path))) == (0, 3)


def test_a_rank_on_another_host_may_compute(tmp_path: Path) -> None:
    """Rank 1 does not find the folder, and its process does not show the variable."""
    elsewhere = '[ "$PMIX_RANK" = 0 ] || ' \
                'export SBX_PULSE_SOCKET= SBX_PULSE="absent] sbx: [$SBX_PULSE"; exec "$@"'
    result = supervise("", tmp_path, "before=1 rank=1 do=compute",
                       [*MPIRUN, "sh", "-c", elsewhere, "sh"])
    assert (result.returncode, len(starts(tmp_path))) == (0, 2) and "working" not in result.stderr


def test_a_launcher_that_hangs_on_a_rank_that_died_before_any_run(tmp_path: Path) -> None:
    rank = f"PMI_RANK=0 OMPI_MCA_ess_singleton_isolated=1 {SOLVER} {tmp_path} before=1 do=segv"
    result = supervise(f'[ $SBX_JOB_START = 1 ] && {{ {rank} & exec sleep 1000; }}', tmp_path, "")
    assert result.returncode == 0 and "its launcher has hung" in result.stderr


def test_ranks_that_sleep_in_mpi_init_as_under_mpich(tmp_path: Path) -> None:
    rank = 'import os; os.dup2(os.pipe()[0], 9); os.read(9, 1)'
    result = supervise(f'[ $SBX_JOB_START = 1 ] && PMI_FD=9 exec "$0" -c "{rank}"', tmp_path, "")
    assert result.returncode == 0 and "no progress" in result.stderr


def test_launches_that_fail_after_one_has_not_are_a_lost_hosts(tmp_path: Path) -> None:
    result = supervise("case $SBX_JOB_START in 2|3|4) exit 255; esac", tmp_path,
                       "at=2 rank=1 do=70 once=1")
    assert (result.returncode, step(tmp_path)) == (0, 5)
    never = supervise("exit 255", tmp_path, "")
    assert (never.returncode, never.stderr.count("running it again")) == (255, 1)


@pytest.mark.parametrize(("hydra", "code"), [("MPI_LOCALRANKID=0", 0), ("", 9)])
def test_9_is_a_kill_only_from_mpichs_launcher(tmp_path: Path, hydra: str, code: int) -> None:
    script = f'[ $SBX_JOB_START = 3 ] || {{ {hydra} "$@" steps=0; exit 9; }}'
    assert supervise(script, tmp_path, "").returncode == code


def test_a_step_that_fails_after_finished_ranks_lacks_no_host(tmp_path: Path) -> None:
    result = supervise('[ $SBX_JOB_START = 1 ] && "$@"; exit 3', tmp_path, "")
    assert (result.returncode, result.stderr.count("running it again")) == (3, 1)


def test_a_zombie_of_a_ranks_script_is_no_dead_rank(tmp_path: Path) -> None:
    wrapper = ("import os, sys, time; os.fork() or os._exit(0); time.sleep(4);"
               "os.execv(sys.argv[1], sys.argv[1:])")
    result = supervise("", tmp_path, "", [*MPIRUN, sys.executable, "-c", wrapper])
    assert result.returncode == 0 and "has hung" not in result.stderr


@pytest.mark.skipif(CACHE["SBX_PYTHON"] != "ON", reason="the Python package is not built")
def test_naps_in_a_collective_before_the_first_run_are_no_work(tmp_path: Path) -> None:
    """The others crowd one core, so they nap for long."""
    program = """if True:
        import signal, sbx
        from mpi4py import MPI
        for turn in range(2):
            if turn == 1 and MPI.COMM_WORLD.rank == 0:
                signal.pause()
            sbx.assign_archives(MPI.COMM_WORLD, "", "")"""
    result = sbx("run", "--machines=1", "--ranks=4", f"--store={tmp_path}/stores",
                 "--stall-timeout=3", "--max-failures=1", "--",
                 "taskset", "-c", min(os.sched_getaffinity(0)), PYTHON, "-c", program,
                 env={"PYTHONPATH": str(BUILD / "python")})
    assert result.returncode == 70 and "outside a Run" in result.stderr, result.stderr
