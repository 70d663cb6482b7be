"""Uneven turns: partners.py FOLDER rates|windows [STEP_TO_STOP_AT].

With `rates`, one run takes three steps for each of the other's. With `windows`, a long run takes
turns with one short run after another. It prints the step that each run began at, and the image.
"""
import os
import signal
import sys
from pathlib import Path

import numpy as np
from mpi4py import MPI

import sbx

folder, kind, stop_at = Path(sys.argv[1]), sys.argv[2], list(map(int, sys.argv[3:]))
WINDOW, WINDOWS = 40, 3
comm = MPI.COMM_WORLD
image, began = np.zeros(4), []


class Counter:
    """Its values count its steps."""

    def __init__(self, name: str, steps: int, has_image: bool = False) -> None:
        self.run = sbx.Run(comm, steps=steps, compress="lossless", checkpoint_folder=folder / name,
                           checkpoint_fingerprint=name, progress=False)
        u = self.u = np.zeros((1, 1, 4))
        self.run.protect_field("u", u, (comm.size, 1, 4), ((comm.rank, 0, 0), u.shape))
        if has_image:
            self.run.protect_bytes("image", image.tobytes,
                                   lambda saved: np.copyto(image, np.frombuffer(saved)))
        began.append(self.run.begin(sources=lambda n: [1.0], advance=self.add,
                                    energy=lambda: float(np.sum(u * u))))

    def add(self, sources: "np.typing.NDArray[np.float64]") -> None:
        self.u += sources[0]

    def finish(self) -> None:
        self.run.end_here()
        self.run.finish()


def add_term(first: Counter, second: Counter) -> None:
    np.add(image, (first.u * second.u).ravel(), out=image)
    if first.run.steps_done() in stop_at:
        os.kill(os.getpid(), signal.SIGUSR1)


with sbx.exit_on_error():
    long = Counter("long", WINDOWS * WINDOW, has_image=True)
    if kind == "rates":
        quick = Counter("quick", 3 * WINDOWS * WINDOW)
        turns = sbx.Turns(long.run, quick.run)
        while turns.next() and long.run.step():
            for _ in range(3):
                quick.run.step()
                add_term(long, quick)
        quick.finish()
    else:
        for window in range(long.run.steps_done() // WINDOW, WINDOWS):
            short = Counter(f"window{window}", WINDOW)
            with short.run:
                turns = sbx.Turns(long.run, short.run)
                while turns.next() and short.run.steps_done() < WINDOW:
                    long.run.step()
                    short.run.step()
                    add_term(long, short)
                short.finish()
    long.finish()
if comm.rank == 0:
    print(*began, int(image[0]))
