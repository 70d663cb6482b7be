"""Machines that are added to a running job with `sbx node --join`."""
import contextlib
import signal
from collections.abc import Iterator
from pathlib import Path

import pytest

from tests.launch.nodes import (PATIENCE_S, SOLVER, Nodes, incarnations, machines, sbx, wait_for,
                                wait_for_steps)


@pytest.fixture
def nodes(tmp_path: Path) -> Iterator[Nodes]:
    """Two machines and a spare are listed. Nodes 3 to 5 are not."""
    with contextlib.closing(Nodes(tmp_path, 6)) as made:
        made.listed = 3
        made.options = ["--ranks", 2, "--spares", 1, "--timeout", 2]
        made.start(0, 1, 2)
        wait_for_steps(made.folder)
        yield made


def await_place(nodes: Nodes, node: int) -> None:
    wait_for(lambda: "is now a member" in nodes.log(node))


def lose(nodes: Nodes, node: int) -> None:
    count = len(incarnations(nodes.folder))
    nodes.kill(node)
    wait_for_steps(nodes.folder, count + 1)


def test_a_job_outlives_all_its_listed_members_and_is_given_again(nodes: Nodes) -> None:
    for gone, new in (0, 3), (1, 4), (2, 5):
        lose(nodes, gone)
        nodes.start(new)
        await_place(nodes, new)
    assert sorted(machines(nodes.folder)) == ["m3", "m4"]

    nodes.kill(3, 4, 5)
    nodes.program = [SOLVER, nodes.folder, "steps=5"]
    nodes.start(3, 4, 5)
    assert nodes.wait() == [0, 0, 0]


def test_a_newcomer_waits_for_a_place_and_one_that_lost_its_own_gets_the_next(nodes: Nodes) -> None:
    nodes.start(3)
    wait_for(lambda: "waiting for the place" in nodes.log(3))
    nodes.signal(0, signal.SIGSTOP)
    await_place(nodes, 3)
    nodes.signal(0, signal.SIGCONT)
    wait_for(lambda: "waiting for the place" in nodes.log(0))
    assert "has taken this node's place" in nodes.log(0)
    assert "waiting" in sbx("status", nodes.store(0)).stdout
    assert "m0" not in machines(nodes.folder)

    lose(nodes, 1)
    assert sorted(machines(nodes.folder)) == ["m2", "m3"]
    await_place(nodes, 0)
    lose(nodes, 2)
    assert sorted(machines(nodes.folder)) == ["m0", "m3"]


def test_a_newcomer_needs_the_secret(nodes: Nodes) -> None:
    lose(nodes, 0)
    (nodes.folder / "other").touch(mode=0o600)
    (nodes.folder / "other").write_text("not this job's secret")
    nodes.options += ["--wait", 6]
    nodes.start(3, secret="other")
    assert nodes.running[3].wait(PATIENCE_S) == 70
    assert "no member has answered" in nodes.log(3)
