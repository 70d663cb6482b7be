"""`sbx node`: real processes that are killed, paused, cut off and lied to."""
import contextlib
import os
import random
import shutil
import signal
import socket
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from bench.rig import Job, Rig, RigError
from tests.launch.nodes import (FOREVER, PATIENCE_S, SOLVER, Nodes, incarnations, is_alive,
                                machines, sbx, scratch_of, starts, step, wait_for, wait_for_steps)

Make = Callable[[int], Nodes]


@pytest.fixture
def make(tmp_path: Path) -> Iterator[Make]:
    with contextlib.ExitStack() as stack:
        yield lambda count: stack.enter_context(contextlib.closing(Nodes(tmp_path, count)))


def test_a_spare_replaces_the_first_node_which_later_rejoins_with_an_empty_disk(make: Make) -> None:
    nodes = make(4)
    nodes.options = ["--ranks", 3, "--spares", 1]
    nodes.start()
    wait_for_steps(nodes.folder)
    nodes.kill(0)
    wait_for_steps(nodes.folder, 2)
    assert machines(nodes.folder) == ["m3", "m1", "m2"]

    shutil.rmtree(nodes.store(0))
    nodes.start(0)
    wait_for(lambda: "standby" in sbx("status", nodes.store(0)).stdout)
    assert len(incarnations(nodes.folder)) == 2
    nodes.kill(2)
    wait_for_steps(nodes.folder, 3)
    assert machines(nodes.folder) == ["m3", "m1", "m0"]


def test_a_paused_machine_is_left_out_and_wakes_harmlessly(make: Make) -> None:
    nodes = make(3)
    nodes.start()
    wait_for_steps(nodes.folder)
    old_rank = next(start.pid for start in starts(nodes.folder) if start.machine == "m1")
    nodes.signal(1, signal.SIGSTOP)
    wait_for_steps(nodes.folder, 2)
    nodes.signal(1, signal.SIGCONT)
    wait_for(lambda: not is_alive(old_rank))
    wait_for_steps(nodes.folder)
    assert machines(nodes.folder) == ["m0", "m2"] and len(incarnations(nodes.folder)) == 2
    nodes.running[0].terminate()
    assert nodes.wait() == [75, 75, 75]


def test_the_same_command_resumes_after_all_were_killed_even_without_one(make: Make) -> None:
    nodes = make(4)
    nodes.start()
    wait_for_steps(nodes.folder)
    nodes.kill(0, 1, 2, 3)
    nodes.program = [SOLVER, nodes.folder, f"steps={step(nodes.folder) + 5}"]
    nodes.start(1, 2, 3)
    assert nodes.wait() == [0, 0, 0] and machines(nodes.folder) == ["m1", "m2", "m3"]


def test_a_minority_says_so_and_gives_up(make: Make) -> None:
    nodes = make(3)
    nodes.options += ["--wait", 8]
    nodes.start()
    wait_for_steps(nodes.folder)
    nodes.kill(0, 1)
    assert nodes.wait() == [70] and len(incarnations(nodes.folder)) == 1
    assert "no majority: 2 of 3 did not answer" in nodes.log(2)


def test_a_node_that_is_started_early_does_not_report_the_last_jobs_success(make: Make) -> None:
    nodes = make(3)
    nodes.program = [SOLVER, nodes.folder]
    nodes.start()
    assert nodes.wait() == [0, 0, 0]
    results = "its results are on {}:{}".format(*nodes.addresses[0])
    assert all(results in nodes.log(node) for node in range(3))
    nodes.options += ["--wait", 1]
    nodes.start(1)
    assert nodes.wait() == [70] and "no majority" in nodes.log(1)


@pytest.mark.parametrize("failure", ["segv", "unfit"])
def test_a_spare_replaces_a_machine_that_failures_follow(make: Make, failure: str) -> None:
    nodes = make(4)
    nodes.options = ["--ranks", 3, "--spares", 1]
    nodes.program += ["at=2", "machine=m1", f"do={failure}"]
    nodes.start()
    wait_for(lambda: step(nodes.folder) > 5)
    assert machines(nodes.folder) == ["m0", "m3", "m2"]
    # A crash may be the rank's, so m1 first gets another.
    assert len(incarnations(nodes.folder)) == (3 if failure == "unfit" else 4)
    wait_for(lambda: ": drained" in sbx("status", nodes.store(1)).stdout)
    why = "is short of memory" if failure == "unfit" else "was killed by SIGSEGV"
    status = sbx("status", nodes.store(1)).stdout
    assert "pointed at {}:{}".format(*nodes.addresses[1]) in status and why in status


def test_a_silent_final_code_is_not_lost_among_the_failures_of_its_peers(make: Make) -> None:
    nodes = make(3)
    # The peers fail a moment after rank 1, as Open MPI 5 makes them.
    script = ('cd "$0"; test $PMIX_RANK = 1 && { sleep 0.5; touch gone$SBX_INCARNATION; '
              "exit 64; }; "
              "until test -e gone$SBX_INCARNATION; do sleep 0.01; done; sleep 0.05; exit 14")
    nodes.program = ["sh", "-c", script, nodes.folder]
    nodes.start()
    assert nodes.wait() == [64, 64, 64] and len(list(nodes.folder.glob("gone*"))) == 1


def test_every_node_gives_the_cause_once(make: Make) -> None:
    nodes = make(3)
    nodes.program = [SOLVER, nodes.folder, "at=0", "rank=1", "do=64"]
    nodes.start()
    assert nodes.wait() == [64, 64, 64]
    assert [nodes.log(node).count("planted failure") for node in range(3)] == [1, 1, 1]


def test_an_idle_holder_is_taken_in_when_the_restart_misses_it(make: Make) -> None:
    nodes = make(3)
    nodes.options = ["--ranks", 4, "--spares", 1]
    nodes.program += ["at=0", "do=miss", "once=1"]
    nodes.start(0, 1)
    wait_for(lambda: (nodes.store(1) / "node.votes").exists())
    nodes.start(2)
    wait_for(lambda: len(list(nodes.folder.glob("once*"))) == 4)
    nodes.kill(2)
    (nodes.store(2) / "old.piece").touch()
    nodes.start(2)
    wait_for_steps(nodes.folder, 2)
    assert machines(nodes.folder) == ["m0", "m1", "m2"]


@pytest.mark.parametrize("victim", ["node", "shepherd and node", "group"])
def test_nothing_outlives_a_node(make: Make, victim: str) -> None:
    nodes = make(1)
    nodes.options = ["--ranks", 2]
    nodes.program = ["sh", "-c", '"$@"; true', "wrapper", *nodes.program]
    nodes.start()
    wait_for_steps(nodes.folder)
    pids = [start.pid for start in starts(nodes.folder)]
    scratch = scratch_of(pids[0])
    if victim == "shepherd and node":
        nodes.running[0].send_signal(signal.SIGSTOP)
        os.kill(parent_of(parent_of(pids[0])), signal.SIGKILL)
    if victim == "group":
        nodes.signal(0, signal.SIGKILL)
    nodes.running[0].kill()
    nodes.running[0].wait()
    wait_for(lambda: not any(map(is_alive, pids)) and not scratch.exists())
    with pytest.raises(ConnectionRefusedError):
        socket.create_connection(nodes.addresses[0])


def parent_of(pid: int) -> int:
    return int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[1])


def test_the_port_for_a_nodes_ranks_is_only_on_loopback(make: Make) -> None:
    nodes = make(1)
    nodes.program = ["sh", "-c", 'echo "port ${PMIX_SERVER_URI2##*:}"; cat /proc/net/tcp > "$0"',
                     nodes.folder / "sockets"]
    nodes.start()
    assert nodes.wait() == [0]
    port = int(nodes.log(0).split("port ")[-1].split()[0])
    rows = map(str.split, (nodes.folder / "sockets").read_text().splitlines())
    listening = {row[1] for row in rows if row[3] == "0A"}
    assert f"0100007F:{port:04X}" in listening and f"00000000:{port:04X}" not in listening


def test_noise_and_idle_connections_on_the_port_do_no_harm(make: Make) -> None:
    nodes = make(2)
    nodes.start()
    wait_for_steps(nodes.folder)
    noise = random.Random(1)
    with contextlib.ExitStack() as connections:
        for count in range(400):
            connection = connections.enter_context(socket.create_connection(nodes.addresses[0]))
            if count % 4 == 0:
                connection.send(noise.choice([b"\xff" * 4, b"\x0e\0\0\0"]) + noise.randbytes(99))
        wait_for(lambda: "secret" in nodes.log(0))
        wait_for_steps(nodes.folder)
    assert len(incarnations(nodes.folder)) == 1 and len(nodes.log(0).splitlines()) == 2


@pytest.mark.parametrize(("other", "complaint"), [
    ("secret", "not sealed with this job's secret"), ("ranks", "other --members, --ranks")])
def test_a_node_of_another_job_is_not_admitted(make: Make, other: str, complaint: str) -> None:
    nodes = make(2)
    nodes.start(0)
    (nodes.folder / "second").touch(mode=0o600)
    (nodes.folder / "second").write_text("another secret")
    nodes.options = ["--ranks", 3 if other == "ranks" else 2]
    nodes.start(1, secret="second" if other == "secret" else "secret")
    wait_for(lambda: complaint in nodes.log(0) and complaint in nodes.log(1))
    assert not starts(nodes.folder)


@pytest.mark.parametrize(("option", "value", "complaint"), [
    ("--self", "127.0.0.1:2", "is not in --members"), ("--members", "a", "HOST:PORT"),
    ("--secret-file", "/dev/null", "under 8 bytes"), ("--secret-file", "/none", "cannot read"),
    ("--spares", "1", "leaves no member"), ("--ranks", "0", "--ranks"),
    ("--timeout", "nan", "--timeout"), ("--store", "/dev/null/store", "cannot use the store")])
def test_a_bad_option_is_refused(tmp_path: Path, option: str, value: str, complaint: str) -> None:
    (tmp_path / "secret").touch(mode=0o600)
    (tmp_path / "secret").write_text("only for this test")
    options = {"--members": "127.0.0.1:1", "--self": "127.0.0.1:1", "--ranks": 1,
               "--store": tmp_path / "store", "--secret-file": tmp_path / "secret", option: value}
    result = sbx("node", *(word for pair in options.items() for word in pair), "--", "true")
    assert result.returncode == 64 and complaint in result.stderr
    assert not (tmp_path / "store").exists()


def test_a_machine_that_is_cut_off_is_left_out_and_rejoins(tmp_path: Path) -> None:
    try:
        rig = Rig(3, rate=5e6)
    except RigError as error:
        pytest.skip(str(error))
    with rig:
        job = Job(rig, tmp_path, 3, [SOLVER, tmp_path, *FOREVER, "bytes=100000"])
        wait_for_steps(tmp_path)
        rig.cut(0)
        wait_for_steps(tmp_path, 2)
        rig.heal(0)
        wait_for(lambda: "standby" in sbx("status", tmp_path / "store0").stdout)
        assert len(machines(tmp_path)) == 2 and len(incarnations(tmp_path)) == 2
        job.nodes[1].terminate()
        assert [node.wait(PATIENCE_S) for node in job.nodes.values()] == [75, 75, 75]


def test_a_node_that_is_started_again_keeps_the_jobs_start_time(
        make: Make, monkeypatch: pytest.MonkeyPatch) -> None:
    nodes = make(3)
    nodes.program = ["sh", "-c", 'echo "started at $SBX_STARTED_AT"; exec "$@"', "sh",
                     *nodes.program]
    monkeypatch.setenv("SBX_STARTED_AT", "1000")
    nodes.start()
    wait_for_steps(nodes.folder)
    nodes.kill(0)
    wait_for_steps(nodes.folder, 2)
    monkeypatch.setenv("SBX_STARTED_AT", "2000")
    nodes.start(0)
    wait_for(lambda: "standby" in sbx("status", nodes.store(0)).stdout)
    os.kill(starts(nodes.folder)[-1].pid, signal.SIGKILL)
    wait_for(lambda: nodes.log(0).count("started at") >= 2)
    assert "started at 2000" not in nodes.log(0)
