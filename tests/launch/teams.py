"""Runs team_client, whose first lines say what its words mean."""
import contextlib
import os
import subprocess
from collections.abc import Iterator, Sequence
from pathlib import Path

from tests.launch.nodes import PATIENCE_S, SBX, wait_for
from tests.support.mpirun import BUILD, MPI_ENVIRONMENT, MPIEXEC

CLIENT = str(BUILD / "test-bin/team_client")
PLAIN = [MPIEXEC, "-n", "2"]
STILL_WAITS = "still waits for the job's other ranks"


def supervised(*options: str) -> list[str]:
    return [str(SBX), "supervise", *options, "--", *PLAIN]


def on_nodes(machines: int, *options: str) -> list[str]:
    return [str(SBX), "run", "--machines", str(machines), "--ranks", "2", "--store", "stores",
            *options, "--"]


class Job:
    def __init__(self, folder: Path, process: "subprocess.Popen[bytes]") -> None:
        self.folder, self.process = folder, process

    def log(self) -> str:
        return (self.folder / "log").read_text()

    def await_words(self, words: str) -> None:
        wait_for(lambda: words in self.log() or self.process.poll() is not None)
        assert self.process.poll() is None, self.log()

    def go(self) -> None:
        (self.folder / "go").touch()

    def end(self) -> int:
        return self.process.wait(PATIENCE_S)


@contextlib.contextmanager
def started(folder: Path, launcher: Sequence[str], words: str) -> Iterator[Job]:
    environment = os.environ | MPI_ENVIRONMENT | {"SBX_STOP_PATIENCE_S": "0.5"}
    with open(folder / "log", "w") as log, subprocess.Popen(
            [*launcher, CLIENT, *words.split()], cwd=folder, env=environment,
            stdin=subprocess.DEVNULL, stdout=log, stderr=log) as process:
        job = Job(folder, process)
        try:
            yield job
        finally:
            process.kill()
            print(job.log())


def leave_unarchived(folder: Path, launcher: Sequence[str]) -> None:
    """Team 1's result is then only on its machine, and its archive works again."""
    with started(folder, launcher, "joins archives spoils") as job:
        assert job.end() == 70
    (folder / "shared1").unlink()


def has_checkpoint(folder: Path) -> bool:
    return any(name.endswith(".manifest") for _, _, names in os.walk(folder) for name in names)
