"""A migration in small: turns.py FOLDER [STEP_TO_STOP_AT].

One run stores frames and finishes. Two lossy runs then take turns, and add to an image that also
reads those frames. It prints the steps that the two began at, and saves the image.
"""
import os
import signal
import sys
from contextlib import ExitStack
from pathlib import Path

import numpy as np
from mpi4py import MPI

import sbx

folder, stop_at = Path(sys.argv[1]), list(map(int, sys.argv[2:]))
N, STEPS = 8, 60
comm = MPI.COMM_WORLD
first, end = N * comm.rank // comm.size, N * (comm.rank + 1) // comm.size
rows = sbx.Box((first, 0, 0), (end - first, N, N))
columns = sbx.Box((0, first, 0), (N, end - first, N))
x, y, z = np.ogrid[first:end, :N, :N]


class Strings:
    def __init__(self, name: str, runs: ExitStack) -> None:
        self.run = runs.enter_context(sbx.Run(
            comm, steps=STEPS, compress="always", checkpoint_folder=folder / name,
            checkpoint_fingerprint=name, progress=False))
        self.u = np.cos(2 * np.pi * x / N + len(name)) * np.cos(0.1 * (N * y + z))
        self.v = np.zeros_like(self.u)
        self.out = self.run.plan_transpose(self.u.dtype, rows, columns)
        self.back = self.run.plan_reverse(self.out)
        self.run.protect_field("u", self.u, (N, N, N), rows)
        self.run.protect_field("v", self.v, (N, N, N), rows)
        self.run.no_inputs()

    def force(self) -> "np.typing.NDArray[np.float64]":
        lines, force = np.zeros(columns.extent), np.zeros(rows.extent)
        self.out.exchange(self.u, lines)
        self.back.exchange((np.roll(lines, 1, 0) + np.roll(lines, -1, 0) - 2.1 * lines) / 4, force)
        return force

    def step(self, steps_done: int) -> None:
        self.v += self.force()
        self.u += self.v

    def energy(self) -> float:
        return float(np.sum(self.v**2 - (self.u - self.v) * self.force()) / 2)


with sbx.exit_on_error(), ExitStack() as runs:
    forward = Strings("forward", runs)
    frames = sbx.Series(forward.run, "frames", forward.u.dtype, (N, N, N), rows, bound=1e-4)
    forward.run.solve(forward.step, forward.energy,
                      after_step=lambda n: frames.append(n, forward.u) if n % 10 == 0 else None)
    source, receiver = Strings("source", runs), Strings("receiver", runs)
    image = np.zeros(rows.extent)
    source.run.protect_bytes("image", image.tobytes,
                             lambda saved: np.copyto(image.reshape(-1), np.frombuffer(saved)))
    began = [each.run.begin(each.step, each.energy) for each in (source, receiver)]
    turns = sbx.Turns(source.run, receiver.run)
    while turns.next() and source.run.step() & receiver.run.step():
        done = source.run.steps_done()
        image += source.u * receiver.u * (frames.read(done) if done % 10 == 0 else 1)
        if done in stop_at:
            os.kill(os.getpid(), signal.SIGUSR1)
    for each in (source, receiver):
        each.run.finish()
        assert each.run.statistics().why_exact == ""
parts = comm.gather(image)
if parts:
    np.save(folder / "image.npy", np.concatenate(parts))
    print(*began)
