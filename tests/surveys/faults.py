"""Makes a rank signal itself at a chosen point. Each start of the ranks spends one fault.

A fault is a file in `SURVEY_FAULTS` that holds `POINT COUNT RANK SIGNAL DELAY_MS`. The point is
`apply`, any use of the Laplacian in a real or a test step, or `between`, in the job's own code.
"""

import os
import threading
from pathlib import Path

from mpi4py import MPI


class Fault:
    def __init__(self) -> None:
        world, words = MPI.COMM_WORLD, None
        if world.rank == 0 and "SURVEY_FAULTS" in os.environ:
            for path in sorted(Path(os.environ["SURVEY_FAULTS"]).iterdir())[:1]:
                words = path.read_text().split()
                path.unlink()
        self.point, *numbers = world.bcast(words) or ["none", 0, 0, 0, 0]
        self.left, rank, self.signal, self.delay_ms = map(int, numbers)
        self.mine = rank % world.size == world.rank

    def reach(self, point: str) -> None:
        self.left -= point == self.point
        if self.mine and point == self.point and self.left == 0:
            os.write(2, f"FAULT {point} signal {self.signal}\n".encode())
            if self.delay_ms:
                threading.Timer(self.delay_ms / 1e3, os.kill, (os.getpid(), self.signal)).start()
            else:
                os.kill(os.getpid(), self.signal)


reach = Fault().reach
