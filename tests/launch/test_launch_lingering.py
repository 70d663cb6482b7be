"""A node outlives a job whose other nodes are killed, and then started with another setting."""
import contextlib
import signal
from pathlib import Path

import pytest

from tests.launch.nodes import FOREVER, SOLVER, Nodes, wait_for, wait_for_steps


@pytest.mark.parametrize("members, has_racks, name", [
    (3, True, "GAIN"), (2, False, "GAIN"), (3, False, "WINDOW_S")])
def test_it_runs_no_rank_with_the_old_one(tmp_path: Path, monkeypatch: pytest.MonkeyPatch,
                                          members: int, has_racks: bool, name: str) -> None:
    def start(node: int, value: str) -> None:
        monkeypatch.setenv(name, value)
        monkeypatch.setenv("SBX_RACK", f"rack{node * has_racks}")
        nodes.start(node)

    def values() -> set[str]:
        """Those of the last start."""
        rows = [line.split() for line in (tmp_path / "values").read_text().splitlines()]
        return {value for number, value in rows if number == rows[-1][0]}

    with contextlib.closing(Nodes(tmp_path, members)) as nodes:
        note = f'echo "$SBX_INCARNATION ${name}" >>{tmp_path}/values; exec "$@"'
        nodes.program = ["sh", "-c", note, "sh", SOLVER, tmp_path, *FOREVER]
        for node in range(members):
            start(node, "1")
        wait_for_steps(tmp_path)
        nodes.signal(0, signal.SIGSTOP)
        nodes.kill(*range(1, members))
        nodes.signal(0, signal.SIGCONT)
        for node in range(1, members):
            start(node, "2")
        wait_for(lambda: nodes.running[0].poll() is not None or len(values()) > 1)
        assert len(values()) == 1 and nodes.running[0].poll() == 70
