"""`sbx supervise`, around the real mpirun."""
import signal
import subprocess
from pathlib import Path

import pytest

from tests.launch.nodes import (FOREVER, PATIENCE_S, SBX, SOLVER, is_alive, sbx, scratch_of, starts,
                                step, wait_for, wait_for_steps)

MPIRUN = ["mpirun.openmpi", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none",
          "-n", "2", "--mca", "pml", "ob1", "--mca", "btl", "self,tcp",
          "--mca", "btl_tcp_if_include", "lo", "--mca", "mpi_yield_when_idle", "1"]


def supervise(folder: Path, solver_options: str) -> "subprocess.CompletedProcess[str]":
    return sbx("supervise", "--stall-timeout", 2, "--max-failures", 2, "--", *MPIRUN, SOLVER,
               folder, *solver_options.split())


@pytest.mark.parametrize(("failure", "cause"), [("70", "code 70"), ("hang", "no progress")])
def test_it_runs_the_launcher_again(tmp_path: Path, failure: str, cause: str) -> None:
    result = supervise(tmp_path, f"steps=5 at=2 rank=1 do={failure} once=1")
    assert result.returncode == 0 and step(tmp_path) == 5 and cause in result.stderr


@pytest.mark.parametrize(("code", "runs"), [(64, 1), (66, 1), (75, 1), (3, 2)])
def test_it_knows_when_to_stop(tmp_path: Path, code: int, runs: int) -> None:
    assert supervise(tmp_path, f"steps=5 at=2 do={code}").returncode == code
    assert len(starts(tmp_path)) == 2 * runs


def test_a_verdicts_steps_are_progress(tmp_path: Path) -> None:
    assert supervise(tmp_path, "steps=3 at=2 rank=0 do=judge").returncode == 0
    assert len(starts(tmp_path)) == 2 * 5


def test_a_launcher_that_crashes_at_the_end_does_not_lose_a_final_code(tmp_path: Path) -> None:
    result = sbx("supervise", "--max-failures", 2, "--", "sh", "-c", '"$@"; kill -SEGV $$', "sh",
                 *MPIRUN, "sbx-wave", tmp_path / "missing.toml", "--out", tmp_path / "out")
    assert result.returncode == 64 and "running it again" not in result.stderr


@pytest.mark.parametrize("elsewhere", [False, True])
def test_a_launcher_that_returns_a_killed_peers_code_does_not_lose_a_final_code(
        tmp_path: Path, elsewhere: bool) -> None:
    """As srun does. Ranks on another host do not find the folder for their pulses."""
    script = 'unset SBX_PULSE_SOCKET; rmdir "$SBX_PULSE"; ' * elsewhere + '"$@"; exit 137'
    result = sbx("supervise", "--", "sh", "-c", script, "sh", *MPIRUN, "sbx-wave",
                 tmp_path / "missing.toml", "--out", tmp_path / "out")
    assert result.returncode == 64 and "running it again" not in result.stderr
    assert "missing.toml" in result.stderr


def test_a_start_that_sticks_is_tried_again(tmp_path: Path) -> None:
    result = supervise(tmp_path, "steps=5 before=1 rank=1 do=deadlock once=1")
    assert result.returncode == 0 and step(tmp_path) == 5 and "outside a Run" in result.stderr


def test_failures_are_not_counted_across_shots(tmp_path: Path) -> None:
    assert supervise(tmp_path, "steps=15 shot_steps=5 at=2 rank=0 do=3 once=1").returncode == 0


@pytest.mark.parametrize("launcher", [["supervise", "--", *MPIRUN],
                                      "run --machines 1 --ranks 1 --store store --".split()])
def test_a_crash_after_a_run_with_a_new_name_is_not_retried_for_ever(tmp_path: Path,
                                                                     launcher: list[str]) -> None:
    """Each start does one shot more, which is all that a folder named after the time shows."""
    program = f"{SOLVER} . steps=1000 shot_steps=1 shots=1 after=1 do=3".split()
    done = subprocess.run([SBX, launcher[0], "--max-failures", "2", *launcher[1:], *program],
                          cwd=tmp_path, timeout=PATIENCE_S)
    assert (done.returncode, step(tmp_path)) == (3, 9)


def test_ranks_on_another_host_get_the_variables(tmp_path: Path) -> None:
    """In place of ssh, a script starts Open MPI's daemon here, with an empty environment."""
    agent = tmp_path / "agent"
    agent.write_text('#!/bin/sh\nshift; exec env -i PATH="$PATH" sh -c "$*"\n')
    agent.chmod(0o755)
    script = 'echo "$SBX_STORE|$SBX_MACHINE|$OWN|${SBX_JOB:+job}|${SBX_STARTED_AT:+time}"; ' \
             'unset SBX_PULSE_SOCKET; rmdir "$SBX_PULSE"; exec "$@"'
    result = sbx("supervise", "--", *MPIRUN, "--host",
                 "elsewhere:2", "--mca", "plm_rsh_agent", agent, "--mca", "if_base_do_not_resolve",
                 1, "--mca", "oob_tcp_if_include", "lo", "-x", "OWN=own", "sh", "-c", script, "sh",
                 "sbx-wave", tmp_path / "missing.toml", "--out", tmp_path / "out",
                 env={"SBX_STORE": str(tmp_path), "SBX_MACHINE": "here"})
    assert result.stdout.splitlines() == [f"{tmp_path}||own|job|time"] * 2
    assert result.returncode == 64 and "running it again" not in result.stderr


def test_each_host_keeps_its_own_rack(tmp_path: Path) -> None:
    """As under MPICH, a rank gets the launcher's whole environment, and a host's own value counts
    only where that has none. The first rank is on the supervisor's host."""
    login = ('n=$OMPI_COMM_WORLD_RANK; export SBX_MACHINE=m$n; '
             '[ $n = 0 ] || export SBX_RACK=${SBX_RACK-r$((n / 2))}; exec "$@"')
    on_four = ["4" if word == "2" else word for word in MPIRUN]
    result = sbx("supervise", "--", *on_four, "sh", "-c", login, "sh", "sbx-wave",
                 Path(__file__).parents[1] / "release/run.toml", "--out", tmp_path,
                 "--set", f"archive={tmp_path}/archive", env={"SBX_RACK": "r0"})
    assert result.returncode == 0 and "only the rack" not in result.stderr
    racks: dict[str, set[int]] = {}
    for machine in range(4):
        for piece in (tmp_path / f"store-m{machine}").rglob("*.piece"):
            racks.setdefault(piece.name, set()).add(machine // 2)
    assert racks and all(found == {0, 1} for found in racks.values())


@pytest.mark.parametrize("supply", ['"$@" < input', 'cat input | "$@"'])
def test_each_start_gets_the_whole_input(tmp_path: Path, supply: str) -> None:
    """The first start reads more than a pipe holds, but not all."""
    text = "".join(f"{shot}\n" for shot in range(100_000))
    (tmp_path / "input").write_text(text)
    script = '[ $SBX_JOB_START = 2 ] || { head -c 200000 > /dev/null; exit 70; }; cat'
    result = subprocess.run(
        ["sh", "-c", supply, "sh", SBX, "supervise", "--without-libsbx", "--", "sh", "-c", script],
        cwd=tmp_path, stdout=subprocess.PIPE, text=True, timeout=PATIENCE_S)
    assert (result.returncode, len(result.stdout), result.stdout == text) == (0, len(text), True)


def test_input_that_the_command_does_not_read_is_left() -> None:
    loop = 'while read shot; do "$@" sh -c "read depth; echo $shot \\$depth"; done'
    result = subprocess.run(["sh", "-c", loop, "sh", SBX, "supervise", "--without-libsbx", "--"],
                            input="1\n10\n2\n20\n", stdout=subprocess.PIPE, text=True)
    assert result.stdout == "1 10\n2 20\n"


def test_a_full_log_changes_no_outcome() -> None:
    script = '[ $SBX_JOB_START = 2 ] || exit 70; exit 64'
    with open("/dev/full", "w") as log:
        assert subprocess.call([SBX, "supervise", "--", "sh", "-c", script], stderr=log) == 64


def test_a_rank_on_another_host_can_say_that_it_works(tmp_path: Path) -> None:
    # A rank that has no pulse page is as one on another host.
    elsewhere = '[ "$OMPI_COMM_WORLD_RANK" = 0 ] || { unset SBX_PULSE_SOCKET; ' \
                'mkdir "$SBX_PULSE/$$"; }; exec "$@"'
    result = sbx("supervise", "--stall-timeout", 3, "--", *MPIRUN, "sh", "-c", elsewhere, "sh",
                 SOLVER, tmp_path, *"steps=5 at=2 rank=1 do=alone".split())
    assert (result.returncode, len(starts(tmp_path))) == (0, 2) and "working" not in result.stderr


def test_a_program_without_a_pulse_is_not_taken_for_stalled() -> None:
    result = sbx("supervise", "--without-libsbx", "--stall-timeout", 0.1, "--", "sleep", 1)
    assert result.returncode == 0


@pytest.mark.parametrize(("number", "code"), [(signal.SIGTERM, 75), (signal.SIGKILL, -9)])
def test_a_signal_ends_the_ranks(tmp_path: Path, number: int, code: int) -> None:
    job = subprocess.Popen([SBX, "supervise", "--", *MPIRUN, SOLVER, tmp_path, *FOREVER],
                           stderr=subprocess.PIPE)
    wait_for_steps(tmp_path)
    pids = [start.pid for start in starts(tmp_path)]
    scratch = scratch_of(pids[0])
    job.send_signal(number)
    errors = job.communicate(timeout=PATIENCE_S)[1]
    assert job.returncode == code and (code < 0 or b"saved and stopped" in errors)
    wait_for(lambda: not any(map(is_alive, pids)) and not scratch.exists())
