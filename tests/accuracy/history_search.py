"""Searches for a run that passes the verdict, though an error that its last start lacks has grown.

Usage: python3 -m tests.accuracy.history_search FIRST_SEED COUNT [FAMILY], on two ranks that differ
in SBX_MACHINE. It prints a line of JSON for each seed, and ends with 1 if a run broke the promise.

| Family | What grows | Who let that error in |
| --- | --- | --- |
| block | A mode at one node | A start on other boxes, whose transposes sent that node |
| halo | The same | A start on other boxes, whose halo lay there |
| rounded | A broken ratio of two stresses | The checkpoint of a start with fewer steps |
| own_block | The same | Round-off, in a block that gets no noise |
| loud | The same | Round-off, at the few nodes where an early field was loud |
| repriced | What a belt carries to an amplifier | A start too short to follow it that far |
| sound | Nothing | Any of those starts. The run must not start over |
"""
import contextlib
import math
import signal
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path
from random import Random
from typing import Any

import numpy as np

import sbx
from tests.accuracy.one_mode_search import comm, log_uniform, search

FAMILIES = ("block", "halo", "rounded", "own_block", "loud", "repriced", "sound")


@dataclass
class Start:
    steps: int
    cut: float = 0.5  # The share of each axis that rank 0 has.
    stop: int = 0


def part(nodes: int, cut: float) -> slice:
    return slice(*[0, round(cut * nodes), nodes][comm.rank:][:2])


class Rock:
    """A pseudo-acoustic solver on a staggered grid. Its stresses p and q keep the ratio `a`.

    An error in that ratio is a lasting force, except for the share that is `idle`.
    """

    def __init__(self, draw: Random, family: str) -> None:
        halves = {"loud": (190, 210), "halo": (80, 100)}.get(family, (20, 28))
        self.n = n = 2 * draw.randint(*halves)
        self.dtype = np.float32 if family in ("own_block", "loud") else np.float64
        self.has_halos = family == "halo" or family == "sound" and draw.random() < 0.5
        self.is_rounded = family in ("rounded", "sound")
        self.tolerance = 1e-3
        self.a, self.modulus, self.kept, self.gain, self.idle = (
            np.full((n, n), value, float) for value in (1, 0.1, 1, 0, self.is_rounded))
        x, z = np.ix_(range(n), range(n))
        steps = draw.randint(500, 700)
        self.starts = [Start(steps, 0.5, draw.randint(steps // 2, steps - 60)),
                       Start(steps, draw.uniform(0.7, 0.85))]
        source = {"own_block": (2, 2), "loud": (2, 6)}.get(family, (1, 1))  # In eighths.
        radius = np.hypot(x - source[0] * n // 8, z - source[1] * n // 8)
        if family in ("block", "halo"):
            # The stiff node traps a mode that is faster than any wave.
            trap = n // 2 - (1 if self.has_halos else 4), n // 2 + draw.randint(2, n // 8)
            self.modulus[trap] = 0.5
            self.gain[trap] = draw.uniform(1, 1.4) * math.log(1e2 * n * n) / steps
        if family == "rounded":
            self.idle[n // 2, n // 2:][:4] = 1 - log_uniform(draw, 0.2, 1)
            self.starts = [Start(steps // 2, stop=steps // 3), Start(16 * steps)]
        if family == "own_block":
            self.a[radius < 4] = 1.18
            self.starts, self.tolerance = [Start(4 * steps)], log_uniform(draw, 5e-5, 6e-5)
        if family == "loud":
            self.a[radius < 1.5], self.modulus[radius < 1.5] = 1.18, 0.03
            self.kept[(radius > 3.5) & (radius < 16)] = 0.8
            self.starts = [Start(2 * steps, stop=steps // 2), Start(2 * steps, 0.6)]
            self.tolerance = log_uniform(draw, 3e-5, 4e-5)
        if family == "sound":
            self.kept -= draw.choice([0, 1]) * 0.02 * (np.minimum(z, n - 1 - z) < 6)
            self.starts[1].steps += draw.choice([0, 8]) * steps
            self.starts[1].cut = draw.choice([0.5, self.starts[1].cut])
        self.source = np.exp(-radius**2 / (0.5 if family == "loud" else 4)) * (radius < 7)

    def energy(self, state: Any, own: slice = slice(None)) -> float:
        vx, vz, p, q = np.asarray(state, float)
        a = self.a[own].astype(self.dtype).astype(float)
        stresses = ((a * p + q) / (a * a + 1))**2 + self.idle[own] * (q - p)**2 / 4
        return float(np.sum(vx**2 + vz**2 + stresses / self.modulus[own]))

    def slopes_along_x(self, run: Any, cut: float) -> Any:
        """Plans a function that gives a field's difference, forward or backward."""
        n, own = self.n, part(self.n, cut)
        rows = sbx.Box((own.start, 0, 0), (own.stop - own.start, 1, n))
        columns = sbx.Box((0, 0, own.start), (n, 1, own.stop - own.start))
        counts = [n * comm.rank, n * (1 - comm.rank)]
        plans = {way: [run.plan_alltoallv(self.dtype, comm, counts, [0, 0], counts, [0, 0])]
                 if self.has_halos else [there := run.plan_transpose(self.dtype, rows, columns),
                                         run.plan_reverse(there)] for way in (1, -1)}

        def slopes(field: Any, way: int) -> Any:
            result = np.roll(field, -way, 0)
            if self.has_halos:
                plans[way][0].exchange(field[0 if way > 0 else -1], result[-1 if way > 0 else 0])
                return way * (result - field)
            lines = np.zeros(columns.extent, self.dtype)
            plans[way][0].exchange(field[:, None], lines)
            plans[way][1].exchange(way * (np.roll(lines, -way, 0) - lines), result[:, None])
            return result
        return slopes

    def set_up(self, run: Any, cut: float) -> tuple[Any, dict[str, Any]]:
        n, own = self.n, part(self.n, cut)
        slopes = self.slopes_along_x(run, cut)
        state = vx, vz, p, q = np.zeros((4, own.stop - own.start, n), self.dtype)
        a, modulus, kept, gain, idle, source = (each[own].astype(self.dtype) for each in (
            self.a, self.modulus, self.kept, self.gain, self.idle, self.source))

        def advance(amplitudes: Any) -> None:
            spared = idle * (q - p) / 2
            vx[...] = kept * vx + slopes(p + spared, 1)
            vz[...] = kept * vz + (np.roll(q - spared, -1, 1) - (q - spared))
            rate = modulus * (a * slopes(vx, -1) + (vz - np.roll(vz, 1, 1)))
            rate += self.dtype(amplitudes[0]) * source + gain * (p + q) / 2
            p[...] += a * rate
            q[...] += rate

        box = sbx.Box((own.start, 0, 0), (own.stop - own.start, 1, n))
        for name, values in zip(("vx", "vz", "p", "q"), state):
            weight = np.array([1 if name[0] == "v" else 5], self.dtype)
            run.protect_field(name, values[:, None], (n, 1, n), box,
                              **({"norm": "energy", "weights": weight} if self.is_rounded else {}))
        return state, {"advance": advance, "energy": lambda: self.energy(state, own),
                       "sources": lambda step: [math.sin(step / 4) * math.exp(-(step / 16 - 4)**2)]}


class Belt:
    """The noise of an exchange travels along a belt, is amplified, and then circles for ever."""
    WIDTH, LENGTH, RING = 256, 96, 16
    tolerance = 1e-3

    def __init__(self, draw: Random) -> None:
        self.gain, self.amplifier = draw.uniform(3.3, 3.8), draw.randint(36, 56)
        steps = draw.randint(400, 600)
        self.starts = [Start(steps, stop=steps - 40), Start(4200)]

    def energy(self, state: Any) -> float:
        return float(np.sum(state * state))

    def set_up(self, run: Any, cut: float) -> tuple[Any, dict[str, Any]]:
        half = self.WIDTH // 2
        state = field, belt = np.zeros((2, half, self.LENGTH))
        field[...] = np.random.default_rng(comm.rank).normal(size=field.shape)
        counts = [half * comm.rank, half * (1 - comm.rank)]
        there = run.plan_alltoallv(float, comm, counts, [0, 0], counts, [0, 0])
        back = run.plan_reverse(there)

        def advance(amplitudes: Any) -> None:
            sent, away, returned = np.zeros((3, half))
            sent[...] = field[:, 0]
            there.exchange(sent, away)
            back.exchange(away, returned)
            state[...] = np.roll(state, 1, 2)
            belt[:, -self.RING] += belt[:, 0]
            belt[:, 0] = returned - sent
            belt[:, self.amplifier] *= self.gain

        box = sbx.Box((half * comm.rank, 0, 0), (half, 1, self.LENGTH))
        for name, values in ("field", field), ("belt", belt):
            run.protect_field(name, values[:, None], (self.WIDTH, 1, self.LENGTH), box)
        return state, {"advance": advance, "energy": lambda: self.energy(state)}


def take(solver: Rock | Belt, start: Start, **options: Any) -> tuple[Any, float, Any]:
    """Gives the last state, the highest energy and the figures."""
    energies = []

    def after_step(step: int) -> None:
        energies.append(comm.allreduce(calls["energy"]()) if options["compress"] == "off" else 0)
        if start.stop and step >= start.stop:
            signal.raise_signal(signal.SIGUSR1)

    with sbx.Run(comm, steps=start.steps, tolerance=solver.tolerance, progress=False, fading_db=0,
                 **options) as run:
        state, calls = solver.set_up(run, start.cut)
        run.no_inputs()
        run.output_steps(every=10)
        run.solve(**calls, after_step=after_step)
        return np.concatenate(comm.allgather(state), axis=1), max(energies), run.statistics()


def judge(seed: int, family: str = "") -> dict[str, Any]:
    draw, family = Random(seed), family or FAMILIES[seed % len(FAMILIES)]
    solver: Rock | Belt = Belt(draw) if family == "repriced" else Rock(draw, family)
    *earlier, last = solver.starts
    exact, peak, _ = take(solver, last, compress="off")
    with tempfile.TemporaryDirectory() as scratch:
        options: dict[str, Any] = {"compress": "always", "checkpoint_fingerprint": family,
                                   "checkpoint_folder": Path(comm.bcast(scratch), "out")}
        for start in earlier:
            with contextlib.suppress(sbx.Error):
                take(solver, start, **options)
        state, _, statistics = take(solver, last, **options)
        comm.Barrier()
    return {"seed": seed, "family": family, "verdict": statistics.verdict.tier,
            "given_up": statistics.steps_given_up, "why_exact": statistics.why_exact,
            "estimate": statistics.error_estimate / solver.tolerance,
            "error": math.sqrt(solver.energy(state - exact) / peak) / solver.tolerance}


if __name__ == "__main__":
    sys.exit(search(lambda seed: judge(seed, *sys.argv[3:]), *map(int, sys.argv[1:3])))
