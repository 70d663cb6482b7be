"""A job of many Runs, written from the manual. It records what it gives sbx and what it gets back.

The argument is a `Plan` as JSON. Each Run is a shot, with its own folder and traces, two series,
and kept arrays.
"""
import contextlib
import ctypes
import itertools
import json
import os
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
from mpi4py import MPI

import sbx
from tests.faults.harness import shots
from tests.faults.harness.shots import FRAME_STEPS, KEEP_STEPS, Array, N
from tests.faults.harness.survey_plan import Plan

PLAN = Plan(**json.loads(sys.argv[1]))
ROOT, OUT = Path(os.environ["SBX_FAULTS"]), Path(PLAN.out)
WORLD = MPI.COMM_WORLD
START = WORLD.bcast(time.time_ns())
GRID = (N, N, N)
LIBC = ctypes.CDLL(None)


def mark(moment: str) -> None:
    """A call on a file that does not exist, at which the probe can hold this process."""
    LIBC.remove(bytes(OUT / moment))


class Shot:
    def __init__(self, run: sbx.Run, comm: MPI.Intracomm, number: int, initial: Array | None,
                 amplitudes: Array | None) -> None:
        self.run, self.comm, self.name = run, comm, f"shot{number}"
        self.initial = shots.initial_state(number, number in PLAN.faint) \
            if initial is None else initial
        self.amplitudes = shots.wavelet(number, PLAN.steps) if amplitudes is None else amplitudes
        first, end = (N * rank // comm.size for rank in (comm.rank, comm.rank + 1))
        self.mine = slice(first, end)
        self.rows = (first, 0, 0), (end - first, N, N)
        self.there = run.plan_transpose("f8", self.rows, ((0, first, 0), (N, end - first, N)))
        self.back = run.plan_reverse(self.there)
        self.state = self.initial[:, self.mine].copy()
        self.fields = list(self.state)
        self.lines, self.force = np.zeros((N, end - first, N)), np.zeros(self.rows[1])
        for name, field in zip("uv", self.fields):
            run.protect_field(name, field, GRID, self.rows, norm="energy",
                              weights=np.full_like(field, 0.5))
        run.no_inputs()
        self.series = [sbx.Series(run, name, "f8", GRID, self.rows)
                       for name in ("us", "vs") if PLAN.frames]
        count = shots.RECEIVERS * (comm.rank == 0)
        self.traces = sbx.Traces(range(count), lambda: self.state[0, 0, 0, :count])
        self.calls: Iterator[int] | None = None  # of the step, since the restore
        self.image: Array | None = None

    def find_force(self) -> Array:
        self.there.exchange(self.fields[0], self.lines)
        self.back.exchange(shots.bend(self.lines), self.force)
        return self.force

    def advance(self, amplitudes: Array) -> None:
        mark(f"{self.name}-call{next(self.calls)}" if self.calls else f"{self.name}-checks")
        time.sleep(PLAN.step_s)
        shots.move(self.state, self.find_force(), amplitudes[0] * (self.comm.rank == 0),
                   PLAN.damping)

    def solver(self) -> dict[str, Any]:
        return {"sources": lambda n: self.amplitudes[n:n + 1] if n < PLAN.steps else [0],
                "advance": self.advance, "traces": self.traces,
                "energy": lambda: shots.energy(self.state, self.find_force())}

    def began(self, step: int) -> None:
        self.calls = self.calls or itertools.count()
        self.record("began", step=step, initial=self.initial, amplitudes=self.amplitudes)

    def stepped(self, step: int) -> None:
        for series, field in zip(self.series, self.fields) if step % FRAME_STEPS == 0 else []:
            series.append(step, field)
        if step % KEEP_STEPS == 0:
            self.run.keep(f"u{step}", self.fields[0], GRID, self.rows)
        mark(f"{self.name}-{step}")

    def solve(self) -> tuple[Array, Array]:
        self.run.solve(**self.solver(), before_steps=self.began, after_step=self.stepped)
        return self.hand_back()

    def protect_image(self, adds: bool) -> Array:
        """With `adds` it loads as examples/migration.py does, which serves any rank count."""
        self.image = image = np.zeros(GRID)
        self.run.protect_bytes("image", image.tobytes, lambda saved: np.add(
            image * adds, np.frombuffer(saved).reshape(GRID), out=image), per_rank="share")
        return image[self.mine]

    def whole(self, slab: Array) -> Array:
        return np.concatenate(self.comm.allgather(slab), axis=-3)

    def hand_back(self) -> tuple[Array, Array]:
        """Records all that the finished run gives. Returns its last state and its traces."""
        assert "no_inputs" not in self.run.statistics().why_exact
        mark(f"{self.name}-finished")
        steps = self.series[0].steps if self.series else []
        frames = np.reshape([series.read(step) for step in steps for series in self.series],
                            (len(steps), *self.state.shape))
        kept = np.zeros((PLAN.steps // KEEP_STEPS, *self.force.shape))
        for place, array in enumerate(kept, 1):
            self.run.recall(f"u{place * KEEP_STEPS}", array, GRID, self.rows)
        state, traces = self.whole(self.state), self.comm.bcast(self.run.traces())
        image = {} if self.image is None else {"image": self.comm.allreduce(self.image)}
        statistics = self.run.statistics()
        self.record("returned", state=state, traces=traces, frames=self.whole(frames),
                    frame_steps=steps, kept=self.whole(kept), **image,
                    initial=self.initial, amplitudes=self.amplitudes,
                    steps_given_up=statistics.steps_given_up, tier=statistics.verdict.tier)
        return state, traces

    def record(self, what: str, **values: Any) -> None:
        if self.comm.rank == 0:
            draft = ROOT / f"record/{time.time_ns()}-{self.name}.draft"
            with open(draft, "wb") as file:
                np.savez(file, what=what, shot=self.name, start=START, **values)
            draft.rename(draft.with_suffix(".npz"))


@contextlib.contextmanager
def shot_number(number: int, comm: MPI.Intracomm = WORLD, initial: Array | None = None,
                amplitudes: Array | None = None) -> Iterator[Shot]:
    os.environ["SBX_HISTORY"] = str(ROOT / f"history-shot{number}")
    every_steps = PLAN.every_steps[number % len(PLAN.every_steps)]
    options: dict[str, Any] = PLAN.options
    with sbx.Run(comm, steps=PLAN.steps, checkpoint_folder=OUT / f"shot{number}", progress=False,
                 checkpoint_every_steps=every_steps, **options) as run:
        yield Shot(run, comm, number, initial, amplitudes)
    mark(f"shot{number}-closed")


def in_order(comm: MPI.Intracomm = WORLD, numbers: range = range(PLAN.shots)) -> None:
    for number in numbers:
        with shot_number(number, comm) as shot:
            shot.solve()


def side_by_side() -> None:
    sbx.join_job(WORLD, "independent")
    group = WORLD.rank % 2
    in_order(MPI.Intracomm(WORLD.Split(group)), range(group, PLAN.shots, 2))


def chained() -> None:
    state = None
    for number in range(PLAN.shots):
        with shot_number(number, initial=state) as shot:
            state, _ = shot.solve()


def migration(adds: bool = True) -> None:
    """The second shot sends the first one's trace back, and reads its frames, last first."""
    with shot_number(0) as forward:
        _, traces = forward.solve()
        with shot_number(1, amplitudes=0.01 * traces[::-1, 0]) as backward:
            image = backward.protect_image(adds)

            def add(step: int) -> None:
                backward.stepped(step)
                if (left := PLAN.steps - step) % FRAME_STEPS == 0 < left:
                    image[...] += forward.series[0].read(left) * backward.fields[0]

            backward.run.solve(**backward.solver(), before_steps=backward.began, after_step=add)
            backward.hand_back()


def audited_migration() -> None:
    """Its image can be put back to 0, so a second pass needs no new start."""
    migration(adds=False)


def own_loop() -> None:
    """sbx takes no test steps."""
    for number in range(PLAN.shots):
        with shot_number(number) as shot:
            shot.run.no_test_steps()
            shot.solve()


with sbx.exit_on_error():
    globals()[PLAN.shape]()
