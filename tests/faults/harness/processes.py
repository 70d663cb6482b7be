"""Finds a job's processes by a tag in their environment, so that no other is ever signalled."""
import contextlib
import os
import shutil
import signal
import time
from collections.abc import Collection, Iterable
from pathlib import Path
from typing import NamedTuple

from tests.faults.harness.survey_plan import CLIENT

TAG = "SBX_FAULTS_JOB"


class Process(NamedTuple):
    pid: int
    arguments: list[str]
    environment: dict[str, str]

    @property
    def machine(self) -> int | None:
        name = self.environment.get("SBX_MACHINE")
        if self.is_node and "--machine" in self.arguments:
            name = self.arguments[self.arguments.index("--machine") + 1]
        return int(name.removeprefix("machine")) if name else None

    @property
    def is_node(self) -> bool:
        return self.arguments[1:2] == ["node"]

    @property
    def is_rank(self) -> bool:
        return self.arguments[2:3] == [CLIENT] or self.arguments[0].endswith(
            ("/sbx-wave", "/sbx-acoustic", "/elastic", "/fault_strings_c", "_strings_fortran"))

    @property
    def shared_memory(self) -> list[Path]:
        """What it has in /dev/shm: a node's scratch folder, and libfaketime's files."""
        folder = self.environment.get("FOLDER", "")
        names = [f"faketime_shm_{self.pid}", f"sem.faketime_sem_{self.pid}"]
        return [*([Path(folder)] if folder.startswith("/dev/shm/sbx-") else []),
                *(Path("/dev/shm", n) for n in names if "FAKETIME_NO_CACHE" in self.environment)]


def find(tag: str, machines: Collection[int] | None = None) -> list[Process]:
    found = []
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError), open(f"/proc/{pid}/environ", "rb") as file:
            if f"{TAG}={tag}\0".encode() in (entries := file.read()):
                pairs = (entry.partition("=") for entry in os.fsdecode(entries).split("\0"))
                found.append(Process(int(pid), Path(f"/proc/{pid}/cmdline").read_text().split("\0"),
                                     {key: value for key, _, value in pairs}))
    return [process for process in found if machines is None or process.machine in machines]


def send(number: int, processes: Iterable[Process]) -> None:
    for process in processes:
        with contextlib.suppress(ProcessLookupError):
            os.kill(process.pid, number)


def crash(tag: str, machines: Collection[int] | None = None) -> None:
    """All stop before any dies, so that none cleans up. Their shared memory goes, as in a boot."""
    lost: list[Path] = []
    while processes := find(tag, machines):
        send(signal.SIGSTOP, processes)
        send(signal.SIGKILL, processes)
        lost += [path for process in processes for path in process.shared_memory]
        time.sleep(0.01)
    for path in lost:
        shutil.rmtree(path, ignore_errors=True)
        with contextlib.suppress(OSError):
            path.unlink()
