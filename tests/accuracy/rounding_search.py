"""Searches for traces that pass the audit, where its run of the noise is least like the real run.

Usage: python3 -m tests.accuracy.rounding_search FIRST_SEED COUNT, on two ranks that differ in
SBX_MACHINE. It aims and reports as `one_mode_search` does, but its sheets are in float32.

| Family | What it has |
| --- | --- |
| integral | The receiver reads an array with no energy, which sums the steps in some unit |
| memory | Such an array also carries a part of the force |
| drift | A free body, and a restart on other boxes |
| limit | A step at the limit of stability, and such a restart |

Those arrays may start at a large constant, which neither the receiver nor the force sees.
"""
import contextlib
import math
import signal
import sys
import tempfile
from pathlib import Path
from random import Random
from typing import Any

import numpy as np

import sbx
from tests.accuracy.one_mode_search import (LIMIT, TOLERANCE, TONE, Array, Sheet, comm,
                                            log_uniform, pull, search)

FAMILIES = ("integral", "memory", "drift", "limit")


class RoundedSheet(Sheet):
    def __init__(self, draw: Random, family: str) -> None:
        super().__init__(draw, "free_body")
        self.has_sum = family in ("integral", "memory")
        self.unit = log_uniform(draw, 1e-6, 1e6)
        self.offset = draw.choice([0, 1]) * log_uniform(draw, 1, 1e5) * self.unit
        self.feedback = log_uniform(draw, 1e-4, 1e-1) if family == "memory" else 0
        self.restart = 0 if self.has_sum else draw.randint(self.steps // 2, self.steps - 9)
        self.restart = min(self.restart, self.steps - 40)  # A stop is heard some steps later.
        self.cut = 0.5 if self.has_sum else draw.uniform(0.1, 0.9)
        if family != "drift":
            stiffness = 0.5 - log_uniform(draw, 1e-7, 1e-3) if family == "limit" else 0.2
            self.along_x[...] = self.along_y[...] = stiffness
            self.along_x[[-1, 0], 0] = self.along_y[0, [-1, 0]] = 0


def start(sheet: RoundedSheet, cut: float, stop: int, receiver: Array | None, states: Array,
          **options: Any) -> tuple[Any, Any]:
    """Adds what receivers could read in the first pass to `states`. Gives the trace and figures."""
    nx, ny = sheet.shape
    x, y = (slice(*[0, round(cut * n), n][comm.rank:][:2]) for n in sheet.shape)
    rows = sbx.Box((x.start, 0, 0), (x.stop - x.start, ny, 1))
    columns = sbx.Box((0, y.start, 0), (nx, y.stop - y.start, 1))
    arrays: Any = np.zeros((4, *rows.extent[:2]), np.float32)
    u, v, total, along_x = arrays
    lines: Any = np.zeros(columns.extent[:2], np.float32)
    total[...] = sheet.offset

    def force() -> Array:
        there.exchange(u[..., None], lines[..., None])
        back.exchange(pull(lines, sheet.along_x[:, y]).astype(np.float32)[..., None],
                      along_x[..., None])
        along_y = pull(u.T, sheet.along_y[x].T).T
        return np.asarray(along_x * sheet.hears_x[x] + along_y - sheet.anchor[x] * u)

    def advance(amplitudes: Array) -> None:
        lag: Any = sheet.feedback and pull((total / sheet.unit - u).T, sheet.along_y[x].T).T
        v[...] += force() + sheet.feedback * lag + amplitudes[0] * sheet.source[x]
        u[...] += v
        total[...] += np.float32(sheet.unit) * v

    def readings() -> Array:
        if not sheet.has_sum:
            return np.asarray(u, float)
        strains = np.diff(total.astype(float), append=total[:, 1:2]) / sheet.unit
        return np.where(sheet.anchor[x] > 0, u, strains)

    def keep(n: int) -> None:
        if not run.statistics().steps_given_up:
            states[n - 1] = 0
            states[n - 1, x] = readings()
        if n == stop:
            signal.raise_signal(signal.SIGUSR1)

    def sample() -> list[float]:
        assert receiver is not None
        return [comm.allreduce(float(np.vdot(receiver[x], readings())))][comm.rank:]

    with sbx.Run(comm, steps=sheet.steps, tolerance=TOLERANCE, progress=False, **options) as run:
        there = run.plan_transpose(np.float32, rows, columns)
        back = run.plan_reverse(there)
        for name, values in [("u", u), ("v", v), ("total", total)][:2 + sheet.has_sum]:
            run.protect_field(name, values[..., None], (nx, ny, 1), rows)
        run.no_inputs()
        run.solve(advance=advance, sources=lambda n: [sheet.wavelet(n)],
                  energy=lambda: float(np.vdot(v.astype(float), v) - np.vdot(u - v, force())),
                  traces=sbx.Traces([0][comm.rank:], sample) if receiver is not None else None,
                  after_step=keep)
        return None if receiver is None else comm.bcast(run.traces()).ravel(), run.statistics()


def solve(sheet: RoundedSheet, receiver: Array | None, compress: str) -> tuple[Array, Any, Any]:
    states = np.zeros((sheet.steps, *sheet.shape))
    with tempfile.TemporaryDirectory() as scratch:
        options: dict[str, Any] = {"compress": compress}
        if sheet.restart and compress != "off":
            options["checkpoint_folder"] = Path(comm.bcast(scratch), "out")
            with contextlib.suppress(sbx.Error):
                start(sheet, 0.5, sheet.restart, receiver, states, **options)
        trace, statistics = start(sheet, sheet.cut, 0, receiver, states, **options)
        return comm.allreduce(states), trace, statistics


def judge(seed: int) -> dict[str, Any]:
    draw, family = Random(seed), FAMILIES[seed % len(FAMILIES)]
    sheet = RoundedSheet(draw, family)
    exact, first = (solve(sheet, None, compress)[0] for compress in ("off", "always"))
    line = {"seed": seed, "family": family, "offset": sheet.offset / sheet.unit, "error": 0}
    sizes, errors = np.linalg.norm(exact, axis=0), np.linalg.norm(first - exact, axis=0)
    if not errors.any():
        return line | {"outcome": "never_lossy"}

    room = (errors / (log_uniform(draw, 1.05, 2) * LIMIT))**2 - sizes**2
    worst = room if room.max() > 0 else errors / np.where(sizes > 0, sizes, np.inf)
    node = np.unravel_index(np.argmax(worst), sheet.shape)
    receiver = np.zeros(sheet.shape)
    receiver[node] = 1
    receiver[TONE] += math.sqrt(max(room[node], 0)) / sizes[TONE]
    first, trace, statistics = solve(sheet, receiver, "always")
    truth = np.tensordot(exact, receiver)
    before, after = (np.linalg.norm(each - truth) / np.linalg.norm(truth) / LIMIT
                     for each in (np.tensordot(first, receiver), trace))
    return line | {"outcome": "given_up" if statistics.steps_given_up else "first_pass",
                   "is_exact": statistics.error_estimate == 0, "first_error": before,
                   "error": after}


if __name__ == "__main__":
    sys.exit(search(judge, *map(int, sys.argv[1:])))
