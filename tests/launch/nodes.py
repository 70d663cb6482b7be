"""Real nodes on loopback, running fake_solver."""
import contextlib
import os
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import NamedTuple

from bench.rig import BUILD

SBX = BUILD / "bin/sbx"
SOLVER = BUILD / "test-bin/fake_solver"
# Every wait ends as soon as its condition holds, so this only bounds a failing test.
PATIENCE_S = 120
FOREVER = ("steps=1000000", "step_ms=10")


class Start(NamedTuple):
    incarnation: str
    rank: int
    machine: str
    local_ranks: int
    pid: int


def wait_for(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        assert time.monotonic() < deadline, "the condition never came true"
        time.sleep(0.02)


def sbx(*arguments: object, env: dict[str, str] | None = None,
        before: Sequence[str] = ()) -> "subprocess.CompletedProcess[str]":
    return subprocess.run([*before, SBX, *map(str, arguments)], capture_output=True, text=True,
                          timeout=PATIENCE_S, env={**os.environ, **(env or {})})


def step(folder: Path) -> int:
    return int((folder / "step").read_text()) if (folder / "step").exists() else 0


def starts(folder: Path) -> list[Start]:
    lines = (folder / "starts").read_text().splitlines() if (folder / "starts").exists() else []
    return [Start(i, int(r), m, int(n), int(p)) for i, r, m, n, p in map(str.split, lines)]


def incarnations(folder: Path) -> list[str]:
    return list(dict.fromkeys(start.incarnation for start in starts(folder)))


def machines(folder: Path) -> list[str]:
    """Of the last incarnation, in rank order."""
    newest = incarnations(folder)[-1]
    last = sorted(start for start in starts(folder) if start.incarnation == newest)
    return list(dict.fromkeys(start.machine for start in last))


def wait_for_steps(folder: Path, incarnation_count: int = 1) -> None:
    """Returns once that many incarnations have begun, and the last is making steps."""
    wait_for(lambda: len(incarnations(folder)) >= incarnation_count)
    before = step(folder)
    wait_for(lambda: step(folder) > before + 2)


def is_alive(pid: int) -> bool:
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except OSError:
        return False


def scratch_of(rank_pid: int) -> Path:
    entries = Path(f"/proc/{rank_pid}/environ").read_text().split("\0")
    pulse = next(entry for entry in entries if entry.startswith("SBX_PULSE="))
    return Path(*Path(pulse.removeprefix("SBX_PULSE=")).parts[:4])


class Nodes:
    """Node N is the machine mN, in a process group of its own, with its output in FOLDER/logN."""

    def __init__(self, folder: Path, count: int) -> None:
        self.folder = folder
        self.running: dict[int, subprocess.Popen[bytes]] = {}
        self._ports = [socket.socket() for _ in range(count)]
        for port in self._ports:
            port.bind(("127.0.0.1", 0))
            port.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self.addresses = [port.getsockname() for port in self._ports]
        self.listed = count  # The others are not in --members, and join.
        self.options: list[object] = ["--ranks", count]
        self.program: list[object] = [SOLVER, folder, *FOREVER]
        (folder / "secret").touch(mode=0o600)
        (folder / "secret").write_text("only for this test\n")

    def start(self, *nodes: int, secret: str = "secret") -> None:
        members = [f"{host}:{port}" for host, port in self.addresses]
        for node in nodes or range(len(members)):
            # A newcomer is also told of the node before it, in case no listed one is left.
            join = [] if node < self.listed else ["--join", members[node - 1]]
            command = [SBX, "node", "--members", ",".join(members[:self.listed]),
                       "--self", members[node], *join,
                       "--machine", f"m{node}", "--store", self.store(node),
                       "--secret-file", self.folder / secret, *self.options, "--", *self.program]
            with open(self.folder / f"log{node}", "ab") as log:
                self.running[node] = subprocess.Popen(list(map(str, command)), stdout=log,
                                                      stderr=log, start_new_session=True)

    def store(self, node: int) -> Path:
        return self.folder / f"store{node}"

    def log(self, node: int) -> str:
        return (self.folder / f"log{node}").read_text()

    def signal(self, node: int, number: int) -> None:
        """Reaches the node, its shepherd and its ranks."""
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.running[node].pid, number)

    def kill(self, *nodes: int) -> None:
        for node in nodes:
            self.signal(node, signal.SIGKILL)
        for node in nodes:
            self.running.pop(node).wait()

    def wait(self) -> list[int]:
        codes = [process.wait(PATIENCE_S) for _, process in sorted(self.running.items())]
        self.running.clear()
        return codes

    def close(self) -> None:
        self.kill(*self.running)
        for port in self._ports:
            port.close()
