"""An exit code is the ranks' own and of this job, whatever stands around the launcher."""
import contextlib
import fcntl
import signal
import subprocess
from pathlib import Path

import pytest

from tests.launch.nodes import (FOREVER, PATIENCE_S, SBX, SOLVER, sbx, starts, step, wait_for,
                                wait_for_steps)
from tests.launch.test_launch_supervise import MPIRUN
from tests.support.mpirun import BUILD, CACHE, PYTHON

LOSES_THE_CODE = ["sh", "-c", '"$@"; true', "sh"]


def under(launcher: str, folder: Path, wrapper: list[str],
          options: str) -> "subprocess.CompletedProcess[str]":
    solver = [SOLVER, folder, *options.split()]
    if launcher == "supervise":
        return sbx("supervise", "--max-failures", 2, "--", *wrapper, *MPIRUN, *solver)
    return sbx("run", "--machines", 2, "--ranks", 2, "--max-failures", 2, "--store",
               folder / "store", "--", *wrapper, *solver)


@pytest.mark.parametrize("launcher", ["supervise", "run"])
@pytest.mark.parametrize("code", [75, 64, 3])
def test_a_scripts_0_does_not_hide_the_ranks_code(tmp_path: Path, launcher: str, code: int) -> None:
    result = under(launcher, tmp_path, LOSES_THE_CODE, f"steps=5 at=2 do={code} exit=1")
    assert result.returncode == code


def test_nor_that_of_ranks_on_another_host(tmp_path: Path) -> None:
    elsewhere = ["sh", "-c", 'unset SBX_PULSE_SOCKET; rmdir "$SBX_PULSE"; "$@"; true', "sh"]
    assert under("supervise", tmp_path, elsewhere, "steps=5 at=2 do=75 exit=1").returncode == 75
    assert under("supervise", tmp_path, elsewhere, "steps=5 catch=1").returncode == 0


@pytest.mark.parametrize("when", ["at=2", "after=1"])
def test_nor_a_crash_inside_a_run_or_after_it(tmp_path: Path, when: str) -> None:
    result = under("supervise", tmp_path, LOSES_THE_CODE, f"steps=5 {when} rank=1 do=segv once=1")
    assert (result.returncode, step(tmp_path), len(starts(tmp_path))) == (0, 5, 4)


@pytest.mark.parametrize("launcher", ["supervise", "run"])
@pytest.mark.parametrize(("wrapper", "last", "runs"), [
    (LOSES_THE_CODE, signal.SIGKILL.value, 2), ([], 0, 1)])
def test_nor_a_kill_after_mpi_has_ended(tmp_path: Path, launcher: str, wrapper: list[str],
                                        last: int, runs: int) -> None:
    result = under(launcher, tmp_path, wrapper, f"steps=5 last={last}")
    assert (result.returncode, len(starts(tmp_path))) == (0, 2 * runs)


@pytest.mark.parametrize("launcher", ["supervise", "run"])
def test_an_unseen_end_that_repeats_needs_the_users_word(tmp_path: Path, launcher: str,
                                                         monkeypatch: pytest.MonkeyPatch) -> None:
    """Behind a script, `_exit(0)` leaves just what a kill does."""
    result = under(launcher, tmp_path, LOSES_THE_CODE, "steps=1000 shot_steps=1 shots=1 last=0")
    assert result.returncode == 70 and "SBX_SCRIPTS_KEEP_CODES" in result.stderr
    monkeypatch.setenv("SBX_SCRIPTS_KEEP_CODES", "1")
    result = under(launcher, tmp_path, LOSES_THE_CODE, "steps=1000 shot_steps=1 shots=1 last=0")
    assert result.returncode == 0


@pytest.mark.parametrize("launcher", ["supervise", "run"])
def test_nor_a_kill_of_a_rank_that_opened_no_run(tmp_path: Path, launcher: str) -> None:
    result = under(launcher, tmp_path, LOSES_THE_CODE, f"steps=0 last={signal.SIGKILL.value}")
    assert (result.returncode, len(starts(tmp_path))) == (0, 4)


@pytest.mark.parametrize("elsewhere", ["", 'unset SBX_PULSE_SOCKET; rmdir "$SBX_PULSE"; '])
@pytest.mark.parametrize("earlier", ["", '"$@" before=0 steps=0; '])
@pytest.mark.parametrize("end", ["do=segv", "do=3 exit=1"])
def test_ranks_that_end_before_a_run_have_not_finished(tmp_path: Path, elsewhere: str, earlier: str,
                                                       end: str) -> None:
    """srun and MPICH's mpirun can return 0 for them."""
    result = sbx("supervise", "--max-failures", 1, "--", "sh", "-c",
                 elsewhere + earlier + '"$@"; exit 0', "sh", *MPIRUN, SOLVER, tmp_path,
                 *f"steps=5 before=1 {end}".split())
    assert result.returncode == 70 and "none of its ranks" in result.stderr


@pytest.mark.skipif(CACHE["SBX_PYTHON"] != "ON", reason="the Python package is not built")
def test_a_ranks_child_does_not_speak_for_it() -> None:
    rank = ("import os, subprocess, sys, sbx;"
            "subprocess.check_call([sys.executable, '-c', 'import sbx']); os._exit(0)")
    for word, code in ("", 70), ("1", 0):
        result = sbx("supervise", "--max-failures", 1, "--", "env", "PMI_RANK=0", PYTHON, "-c",
                     rank, env={"PYTHONPATH": f"{BUILD}/python", "SBX_SCRIPTS_KEEP_CODES": word})
        assert result.returncode == code


@pytest.mark.skipif(CACHE["SBX_PYTHON"] != "ON", reason="the Python package is not built")
def test_a_later_step_of_its_script_does_not_fail_a_rank() -> None:
    script = '"$0" -c "import sbx" && "$0" -c "import os, sbx; os._exit(0)"'
    result = sbx("supervise", "--max-failures", 1, "--", "env", "PMI_RANK=0", "sh", "-c", script,
                 PYTHON, env={"PYTHONPATH": f"{BUILD}/python"})
    assert result.returncode == 0


@pytest.mark.skipif(CACHE["SBX_PYTHON"] != "ON", reason="the Python package is not built")
@pytest.mark.parametrize("later, code", [('"import sbx"', 70), ('"$1"', 0)])
def test_only_the_same_command_makes_up_for_a_killed_rank(later: str, code: int) -> None:
    rank = "import os, sbx; os.kill(os.getpid(), int(os.environ['SIGNAL']))"
    script = f'SIGNAL=9 "$0" -c "$1"; SIGNAL=0 "$0" -c {later}; true'
    result = sbx("supervise", "--max-failures", 1, "--", "env", "PMI_RANK=0", "sh", "-c", script,
                 PYTHON, rank, env={"PYTHONPATH": f"{BUILD}/python"})
    assert result.returncode == code


def test_a_launcher_that_starts_no_rank_has_not_finished_the_run(tmp_path: Path) -> None:
    skips = ["sh", "-c", '[ "$SBX_JOB_START" = 2 ] || "$@"', "sh"]
    result = sbx("supervise", "--", *skips, *MPIRUN, SOLVER, tmp_path,
                 *"steps=5 at=2 rank=0 do=3 once=1".split())
    assert (result.returncode, step(tmp_path)) == (0, 5)


def test_a_launcher_that_hangs_after_its_ranks_last_word_is_ended(tmp_path: Path) -> None:
    result = sbx("supervise", "--", "sh", "-c", '"$@" & exec sleep 1000', "sh", SOLVER, tmp_path,
                 "steps=5", "at=2", "do=75", "exit=1", env={"OMPI_MCA_ess_singleton_isolated": "1"})
    assert result.returncode == 75


@pytest.mark.parametrize("launcher", ["supervise", "run"])
def test_an_error_that_the_program_caught_is_not_its_code(tmp_path: Path, launcher: str) -> None:
    assert under(launcher, tmp_path, [], "steps=5 catch=1").returncode == 0


def test_a_script_may_run_the_ranks_again_by_itself(tmp_path: Path) -> None:
    again = ["sh", "-c", '"$@" || "$@"', "sh"]
    result = under("supervise", tmp_path, again, "steps=5 at=2 do=75 exit=1 once=1")
    assert (result.returncode, len(starts(tmp_path))) == (0, 4)


def run_true(store: Path) -> list[str]:
    return [str(SBX), "run", "--machines", "1", "--ranks", "1", "--store", str(store), "--", "true"]


def test_a_refused_job_does_not_take_the_ending_of_the_one_that_has_the_store(
        tmp_path: Path) -> None:
    subprocess.run(run_true(tmp_path / "first"), check=True)
    (tmp_path / "machine0").mkdir()
    with open(tmp_path / "machine0/node.votes", "wb", buffering=0) as votes:
        fcntl.lockf(votes, fcntl.LOCK_EX)
        second = subprocess.Popen(run_true(tmp_path), stderr=subprocess.PIPE)
        # It has looked at the store once it has a node.
        wait_for(lambda: second.poll() is not None or has_node(tmp_path / "machine0"))
        votes.write((tmp_path / "first/machine0/node.votes").read_bytes())
        assert b"another node is using" in second.communicate(timeout=PATIENCE_S)[1]
    assert second.returncode == 66


def has_node(store: Path) -> bool:
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if bytes(store) in (process / "cmdline").read_bytes():
                return True
    return False


def test_a_parent_may_leave_sigchld_ignored(tmp_path: Path) -> None:
    for command in run_true(tmp_path), [str(SBX), "supervise", "--without-libsbx", "--", "true"]:
        subprocess.run(command, check=True, timeout=PATIENCE_S,
                       preexec_fn=lambda: signal.signal(signal.SIGCHLD, signal.SIG_IGN))


def test_the_tee_of_a_log_is_spared() -> None:
    line = 'exec "$0" supervise -- sh -c "exit 64" 2> >(cat)'
    result = subprocess.run(["bash", "-c", line, SBX], capture_output=True, timeout=PATIENCE_S)
    assert result.returncode == 64 and b"bad input" in result.stdout


@pytest.mark.parametrize("launcher", ["supervise", "run"])
def test_a_stop_reaches_the_ranks_through_a_script(tmp_path: Path, launcher: str) -> None:
    script = ["sh", "-c", '"$@"; code=$?; touch "$0/saved"; exit $code', tmp_path]
    words = ["--", *script, *MPIRUN] if launcher == "supervise" else [
        "--machines", 1, "--ranks", 2, "--store", tmp_path / "store", "--", *script]
    with subprocess.Popen(list(map(str, [SBX, launcher, *words, SOLVER, tmp_path,
                                         *FOREVER]))) as job:
        wait_for_steps(tmp_path)
        job.terminate()
    assert job.returncode == 75 and (tmp_path / "saved").exists()


def test_a_stop_that_the_launcher_dropped_is_passed_on_again(tmp_path: Path) -> None:
    script = 'trap \'touch "$0/heard"\' USR1; touch "$0/up"; ' \
             'until [ -e "$0/heard" ]; do sleep 0.05; done; exec "$@"'
    job = subprocess.Popen([SBX, "supervise", "--", "sh", "-c", script, tmp_path, *MPIRUN, SOLVER,
                            tmp_path, *FOREVER])
    try:
        wait_for((tmp_path / "up").exists)
        job.terminate()
        assert job.wait(PATIENCE_S) == 75
    finally:
        job.kill()
