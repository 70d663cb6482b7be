"""`sbx run`: starting ranks, and what each way of ending leads to."""
import json
import os
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from tests.launch.nodes import (FOREVER, PATIENCE_S, SBX, SOLVER, incarnations, is_alive, sbx,
                                scratch_of, starts, step, wait_for, wait_for_steps)

Process = subprocess.Popen[bytes]


def arguments(folder: Path, *options: object) -> list[str]:
    return ["run", "--machines", "3", "--ranks", "4", "--store", str(folder / "store"),
            *map(str, options), "--"]


def solve(folder: Path, solver_options: str,
          *options: object) -> "subprocess.CompletedProcess[str]":
    return sbx(*arguments(folder, *options), SOLVER, folder, *solver_options.split())


@pytest.fixture
def job(tmp_path: Path) -> Iterator[Process]:
    process = subprocess.Popen([SBX, *arguments(tmp_path, "--spares", 1), SOLVER, tmp_path,
                                *FOREVER])
    try:
        wait_for_steps(tmp_path)
        yield process
    finally:
        process.kill()
        process.wait()


def test_ranks_are_spread_in_order_and_share_memory_only_within_a_machine(tmp_path: Path) -> None:
    result = solve(tmp_path, "steps=3 bytes=300000", "--spares", 1)
    assert (result.returncode, result.stderr) == (0, "")
    assert [(start.machine, start.local_ranks) for start in sorted(starts(tmp_path))] == [
        ("machine0", 2), ("machine0", 2), ("machine1", 1), ("machine2", 1)]


def test_more_machines_than_ranks(tmp_path: Path) -> None:
    result = sbx("run", "--machines", 3, "--ranks", 2, "--store", tmp_path, "--", SOLVER, tmp_path)
    assert result.returncode == 0 and len(starts(tmp_path)) == 2


def test_arguments_and_the_users_settings_arrive_untouched(tmp_path: Path) -> None:
    script = 'echo "$OMPI_MCA_btl|$SBX_STORE|$0|$1|$2|$3"'
    result = sbx("run", "--machines", 1, "--ranks", 1, "--store", tmp_path, "--", "sh", "-c",
                 script, "[1,2]", "--", "", "--ranks", env={"OMPI_MCA_btl": "self,tcp"})
    assert result.stdout == f"self,tcp|{tmp_path}/machine0|[1,2]|--||--ranks\n"


def test_each_run_on_a_store_has_a_higher_incarnation(tmp_path: Path) -> None:
    for steps in (1, 2, 3):
        assert solve(tmp_path, f"steps={steps}").returncode == 0
    numbers = list(map(int, incarnations(tmp_path)))
    assert len(numbers) == 3 and numbers == sorted(numbers)


@pytest.mark.parametrize(("failure", "cause"), [
    ("70", "exited with code 70"), ("segv", "was killed by SIGSEGV"),
    ("vanish", "exited without calling MPI_Finalize"), ("hang", "no progress")])
def test_a_failure_is_survived(tmp_path: Path, failure: str, cause: str) -> None:
    result = solve(tmp_path, f"steps=5 at=2 rank=2 do={failure} once=1", "--stall-timeout", 2)
    assert result.returncode == 0 and step(tmp_path) == 5
    assert cause in result.stderr


@pytest.mark.parametrize("absent", ["0", "[01]", "3"])
def test_ranks_that_skip_mpi_init_do_not_leave_the_others_waiting(tmp_path: Path,
                                                                  absent: str) -> None:
    script = f'case $PMIX_RANK in {absent}) exit 0;; esac; exec "$@"'
    result = sbx(*arguments(tmp_path, "--max-failures", 2), "sh", "-c", script, "sh", SOLVER,
                 tmp_path)
    assert result.returncode == 70 and "exited without calling MPI_Init" in result.stderr


def test_ranks_without_mpi_may_end_at_different_times(tmp_path: Path) -> None:
    result = sbx(*arguments(tmp_path), "sh", "-c", "sleep $((PMIX_RANK % 2))")
    assert (result.returncode, result.stderr) == (0, "")


def test_a_failure_that_repeats_ends_the_job_with_its_cause(tmp_path: Path) -> None:
    result = solve(tmp_path, "steps=5 at=2 rank=2 do=3", "--max-failures", 3)
    assert result.returncode == 3 and len(incarnations(tmp_path)) == 3
    # The third start moves it off machine1, and so shows that the failure follows the rank.
    assert "past step 2: rank 2 on machine2 exited with code 3" in result.stderr


@pytest.mark.parametrize(("failure", "code"), [
    ("do=64", 64), ("do=65 rank=3", 65), ("do=66 rank=1", 66), ("do=abort rank=2", 64)])
def test_a_final_code_is_reported_once_and_never_retried(
        tmp_path: Path, failure: str, code: int) -> None:
    result = solve(tmp_path, f"at=0 {failure}")
    assert result.returncode == code and len(incarnations(tmp_path)) == 1
    assert result.stderr.count("planted failure") == result.stderr.count("sbx: ") == 1


def test_mpis_own_messages_are_shown(tmp_path: Path) -> None:
    result = sbx(*arguments(tmp_path, "--max-failures", 1), SOLVER, tmp_path,
                 env={"OMPI_MCA_btl": "self,no_such_network"})
    assert result.returncode != 0 and "no_such_network" in result.stderr


def test_bad_input_leaves_the_store_untouched(tmp_path: Path) -> None:
    def files() -> dict[Path, bytes]:
        return {path: path.read_bytes() for path in (tmp_path / "store").glob("*/*")}

    assert solve(tmp_path, "at=0 do=64").returncode == 64
    assert not (tmp_path / "store").exists()
    assert solve(tmp_path, "steps=1").returncode == 0
    before = files()
    assert solve(tmp_path, "steps=2 at=1 do=64").returncode == 64
    assert files() == before
    assert solve(tmp_path, "steps=2").returncode == 0


def test_a_missing_program_is_named_once(tmp_path: Path) -> None:
    result = sbx(*arguments(tmp_path), "no-such-program")
    assert result.returncode == 64
    assert result.stderr == "sbx: cannot run no-such-program: No such file or directory\n"


def test_a_program_without_a_pulse_is_not_taken_for_stalled(tmp_path: Path) -> None:
    result = solve(tmp_path, "pulse=0 step_ms=2000", "--stall-timeout", 0.2)
    assert result.returncode == 0 and len(incarnations(tmp_path)) == 1


@pytest.mark.parametrize("failure", ["deadlock", "hang"])
def test_a_start_that_sticks_is_tried_again(tmp_path: Path, failure: str) -> None:
    result = solve(tmp_path, f"steps=5 before=1 rank=2 do={failure} once=1", "--stall-timeout", 2)
    assert result.returncode == 0 and step(tmp_path) == 5 and "outside a Run" in result.stderr


def test_a_helper_that_logs_does_not_hide_a_hang(tmp_path: Path) -> None:
    logs = 'while sleep 0.1; do echo >> "$2/log"; done & exec "$@"'
    result = sbx("run", "--machines", 1, "--ranks", 1, "--stall-timeout", 2, "--store",
                 tmp_path / "store", "--", "sh", "-c", logs, "sh", SOLVER, tmp_path,
                 "after=1", "do=deadlock", "once=1")
    assert result.returncode == 0 and "outside a Run" in result.stderr


def test_a_start_that_always_sticks_ends_the_job(tmp_path: Path) -> None:
    result = solve(tmp_path, "before=1 do=deadlock", "--stall-timeout", 1, "--max-failures", 2)
    assert result.returncode == 70 and len(incarnations(tmp_path)) == 2


def test_a_rank_that_sleeps_before_its_run_gets_there(tmp_path: Path) -> None:
    assert solve(tmp_path, "before=1 rank=0 do=sleep", "--stall-timeout", 1).returncode == 0


@pytest.mark.parametrize("work", ["compute", "send"])
def test_a_rank_that_works_before_its_run_is_left_alone(tmp_path: Path, work: str) -> None:
    result = solve(tmp_path, f"before=1 rank=0 do={work}", "--stall-timeout", 2)
    assert result.returncode == 0 and len(incarnations(tmp_path)) == 1


def test_a_verdicts_steps_are_progress(tmp_path: Path) -> None:
    result = solve(tmp_path, "steps=3 at=2 rank=0 do=judge", "--max-failures", 2)
    assert result.returncode == 0 and len(incarnations(tmp_path)) == 5


def test_failures_are_not_counted_across_shots(tmp_path: Path) -> None:
    result = solve(tmp_path, "steps=20 shot_steps=5 at=2 rank=0 do=3 once=1", "--max-failures", 2)
    assert result.returncode == 0 and len(incarnations(tmp_path)) == 5


def test_the_job_keeps_its_name_over_restarts_only(tmp_path: Path) -> None:
    def names() -> list[str]:
        return sbx(*arguments(tmp_path, "--max-failures", 2), "sh", "-c",
                   '[ "$PMIX_RANK" != 0 ] || { echo "$SBX_JOB"; exit 3; }').stdout.split()

    first, second = names(), names()
    assert len(first) >= 2 and len(set(first)) == 1 and second and first[0] not in second


def test_status_shows_the_test_steps(tmp_path: Path) -> None:
    with subprocess.Popen([SBX, *arguments(tmp_path), SOLVER, tmp_path, "at=0", "do=check"]) as job:
        try:
            wait_for(lambda: "  phase          verdict\n  test steps     7\n"
                     in sbx("status", tmp_path / "store").stdout)
        finally:
            job.kill()


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGUSR1])
def test_a_stop_signal_reaches_the_ranks(tmp_path: Path, job: Process, number: int) -> None:
    job.send_signal(number)
    assert job.wait(PATIENCE_S) == 75 and len(incarnations(tmp_path)) == 1
    assert solve(tmp_path, f"steps={step(tmp_path) + 1}", "--spares", 1).returncode == 0


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGINT])
def test_nothing_outlives_the_command(tmp_path: Path, job: Process, number: int) -> None:
    pids = [start.pid for start in starts(tmp_path)]
    folders = [scratch_of(pid) for pid in pids]
    assert any(any(folder.rglob("*_segment*")) for folder in folders)
    job.send_signal(number)
    job.wait(PATIENCE_S)
    wait_for(lambda: not any(map(is_alive, pids)) and not any(map(Path.exists, folders)))


def test_a_rank_that_stays_paused_is_replaced(tmp_path: Path, job: Process) -> None:
    paused = starts(tmp_path)[0].pid
    os.kill(paused, signal.SIGSTOP)
    wait_for_steps(tmp_path, 2)
    job.terminate()
    assert job.wait(PATIENCE_S) == 75 and not is_alive(paused)


def test_status_follows_the_job_and_a_second_job_is_refused(tmp_path: Path, job: Process) -> None:
    def states() -> list[str]:
        return [store["state"] for store in json.loads(sbx("status", store, "--json").stdout)]

    store = tmp_path / "store"
    assert sbx("status", tmp_path / "none").returncode == 64
    wait_for(lambda: states() == ["running", "running", "running", "standby"])
    assert "  step  " in sbx("status", store / "machine1").stdout
    second = solve(tmp_path, "steps=1")
    assert second.returncode == 66 and "another node is using the store" in second.stderr
    job.terminate()
    assert job.wait(PATIENCE_S) == 75 and len(incarnations(tmp_path)) == 1
    assert states()[:3] == ["stopped"] * 3
