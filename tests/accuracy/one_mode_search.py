"""Searches for a run whose traces pass the audit and yet break the promise.

Usage: python3 -m tests.accuracy.one_mode_search FIRST_SEED COUNT, on two ranks that differ in
SBX_MACHINE. It prints a line of JSON for each seed, and ends with 1 if a run broke the promise.

The audit compares the run's noise with one other draw. Two draws differ most where one mode has all
the error, so each sheet of masses and springs has a part with such a mode. A first run, with no
traces, finds the node that errs most. The judged run has its only receiver there. That also reads a
clean tone, just loud enough to put the first run's error a little over the limit.
"""
import json
import math
import sys
from collections.abc import Callable
from random import Random
from typing import Any

import numpy as np
from mpi4py import MPI
from numpy.typing import NDArray

import sbx

Array = NDArray[np.float64]
comm = MPI.COMM_WORLD
TOLERANCE = 1e-3
LIMIT = 2 * TOLERANCE
FAMILIES = ("free_body", "tethered_body", "pocket", "light_patch")
TONE = (0, 0)  # A node on a spring of its own, which no noise reaches.


def log_uniform(draw: Random, low: float, high: float) -> float:
    return math.exp(draw.uniform(math.log(low), math.log(high)))


class Sheet:
    """A periodic sheet. Spring (i, j) joins its node to the next along its axis."""

    def __init__(self, draw: Random, family: str) -> None:
        self.shape = nx, ny = 2 * draw.randint(10, 20), 2 * draw.randint(8, 16)
        self.steps = round(log_uniform(draw, 80, 600))
        self.mass = np.ones(self.shape)
        self.along_x, self.along_y = np.full((2, nx, ny), 0.2)
        self.anchor = np.zeros(self.shape)
        width, height = (1, 1) if family == "pocket" else (draw.randint(1, 6), draw.randint(1, 6))
        x, y = draw.randint(2, nx - width - 2), draw.randint(2, ny - height - 2)
        self.part = slice(x, x + width), slice(y, y + height)
        rim = {"free_body": 0, "tethered_body": log_uniform(draw, 1e-7, 1e-3),
               "pocket": log_uniform(draw, 1e-3, 0.3), "light_patch": 1}[family]
        weight = log_uniform(draw, 1e-4, 1e-2) if family in ("pocket", "light_patch") else 1
        for values in (self.mass, self.along_x, self.along_y):
            values[self.part] *= weight
        self.along_x[[x - 1, x + width - 1], self.part[1]] = 0.2 * weight * rim
        self.along_y[self.part[0], [y - 1, y + height - 1]] = 0.2 * weight * rim
        self.along_x[[-1, 0], 0] = self.along_y[0, [-1, 0]] = 0
        self.anchor[TONE] = 0.1
        self.hears_x = np.ones(self.shape)
        self.hears_x[TONE] = 0

        i, j = np.ix_(np.arange(nx), np.arange(ny))
        self.source = np.cos(2 * np.pi * (i / nx * draw.randint(1, 2) + draw.random())) + 0 * j
        self.source[self.part] = 0
        self.source[TONE] = 1
        self.period = draw.uniform(12, 30)
        self.steps_taken = 0  # By the last solve, real or not.

    def wavelet(self, n: int) -> float:
        phase = 2 * (n / self.period - 1)
        return -phase * math.exp(-3 * phase**2) if n < 2 * self.period else 0.0

    def exact(self) -> Array:
        u, v, states = np.zeros(self.shape), np.zeros(self.shape), []
        for n in range(self.steps):
            force = pull(u, self.along_x) * self.hears_x + pull(u.T, self.along_y.T).T
            v += (force - self.anchor * u) / self.mass + self.wavelet(n) * self.source
            u = u + v
            states.append(u)
        return np.array(states)


def pull(u: Array, springs: Array) -> Array:
    """The force of the springs along the first axis."""
    tension = springs * (np.concatenate([u[1:], u[:1]]) - u)
    return np.asarray(tension - np.concatenate([tension[-1:], tension[:-1]]))


def solve(sheet: Sheet, receiver: Array | None) -> tuple[Array, Array, Any]:
    """Gives the first pass's states, the trace of a receiver with those weights, and figures."""
    sheet.steps_taken = 0
    nx, ny = sheet.shape
    x, y = (slice(n * comm.rank // 2, n * (comm.rank + 1) // 2) for n in sheet.shape)
    rows = sbx.Box((x.start, 0, 0), (nx // 2, ny, 1))
    columns = sbx.Box((0, y.start, 0), (nx, ny // 2, 1))
    u, v, along_x = np.zeros((3, nx // 2, ny))
    lines, states = np.zeros((nx, ny // 2)), np.zeros((sheet.steps, nx, ny))

    def force() -> Array:
        there.exchange(u[..., None], lines[..., None])
        back.exchange(pull(lines, sheet.along_x[:, y])[..., None], along_x[..., None])
        along_y = pull(u.T, sheet.along_y[x].T).T
        return np.asarray(along_x * sheet.hears_x[x] + along_y - sheet.anchor[x] * u)

    def advance(amplitudes: Array) -> None:
        sheet.steps_taken += 1
        v[...] += force() / sheet.mass[x] + amplitudes[0] * sheet.source[x]
        u[...] += v

    def energy() -> float:
        return float(np.vdot(sheet.mass[x] * v, v) - np.vdot(u - v, force()))

    def keep(n: int) -> None:
        if not run.statistics().steps_given_up:
            states[n - 1, x] = u

    def sample() -> list[float]:
        assert receiver is not None
        return [comm.allreduce(float(np.vdot(receiver[x], u)))][comm.rank:]

    with sbx.Run(comm, steps=sheet.steps, tolerance=TOLERANCE, compress="always",
                 progress=False) as run:
        there = run.plan_transpose(float, rows, columns)
        back = run.plan_reverse(there)
        run.protect_field("u", u[..., None], (nx, ny, 1), rows)
        run.protect_field("v", v[..., None], (nx, ny, 1), rows)
        run.no_inputs()
        run.solve(advance=advance, energy=energy, sources=lambda n: [sheet.wavelet(n)],
                  traces=None if receiver is None else sbx.Traces([0][comm.rank:], sample),
                  after_step=keep)
        trace = np.zeros(0) if receiver is None else comm.bcast(run.traces()).ravel()
        return comm.allreduce(states), trace, run.statistics()


def judge(seed: int) -> dict[str, Any]:
    draw, family = Random(seed), FAMILIES[seed % len(FAMILIES)]
    sheet = Sheet(draw, family)
    exact = sheet.exact()
    first, _, statistics = solve(sheet, None)
    line = {"seed": seed, "family": family, "steps": sheet.steps}
    if statistics.error_estimate == 0:
        return line | {"outcome": "never_lossy", "error": 0, "why": statistics.why_exact}

    aim = log_uniform(draw, 1.05, 2)
    sizes, errors = np.linalg.norm(exact, axis=0), np.linalg.norm(first - exact, axis=0)
    room = (errors / (aim * LIMIT))**2 - sizes**2
    worst = room if room.max() > 0 else errors / np.where(sizes > 0, sizes, np.inf)
    node = np.unravel_index(np.argmax(worst), sheet.shape)
    receiver = np.zeros(sheet.shape)
    receiver[node] = 1
    receiver[TONE] += math.sqrt(max(room[node], 0)) / sizes[TONE]
    first, trace, statistics = solve(sheet, receiver)
    truth = np.tensordot(exact, receiver)
    outcome = ("exact" if statistics.error_estimate == 0 else
               "second_pass" if statistics.steps_given_up else "first_pass")
    before, after = (np.linalg.norm(each - truth) / np.linalg.norm(truth) / LIMIT
                     for each in (np.tensordot(first, receiver), trace))
    return line | {"outcome": outcome, "aimed": bool(room[node] > 0), "first_error": before,
                   "error": after}


def search(judged: Callable[[int], dict[str, Any]], first_seed: int, count: int) -> int:
    worst = 0.0
    for seed in range(first_seed, first_seed + count):
        line = judged(seed)
        worst = max(worst, line["error"])
        if comm.rank == 0:
            print(json.dumps(line), flush=True)
    return int(worst > 1)


if __name__ == "__main__":
    sys.exit(search(judge, *map(int, sys.argv[1:])))
