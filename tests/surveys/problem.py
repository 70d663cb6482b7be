"""The acoustic problem that every job solves, and its float64 reference, which needs no sbx."""

from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

Array = NDArray[Any]
GRID, STEPS, EVERY = (32, 12, 12), 120, 4
SHOTS_X, RECEIVERS_X = (9, 15, 21, 12), (7, 12, 18, 24)
X, Y, Z = np.ogrid[:GRID[0], :GRID[1], :GRID[2]]


class Job(NamedTuple):
    """What a job's command line says. `faint` has a bit for each run whose receivers are faint."""

    tolerance: float = 1e-3
    contrast: float = 0.2
    frequency: float = 0.03
    faint: int = 0
    every_steps: int = 10
    copies: int = 1
    wall_s: float = 0.0

    def mirror(self, run: int) -> float:
        """A receiver subtracts this much of its mirror image in y, where the field is the same."""
        return 0.995 if self.faint >> run & 1 else 0.0

    def model(self) -> Array:
        return np.asarray(0.08 * (1 + self.contrast * np.sin(0.4 * X + 0.5 * Z)) + 0 * Y)

    def wavelet(self, step: int) -> Array:
        q = (np.pi * (self.frequency * step - 1.2))**2
        return np.array([(1 - 2 * q) * np.exp(-q)])


SPONGE = 0.1 * np.clip(1 - np.minimum(X, GRID[0] - 1 - X) / 6, 0, None)**2 + 0 * (Y + Z)


def spots(places: tuple[int, ...]) -> Array:
    return np.array([np.exp(-((X - x)**2 + (Y - 6)**2 + (Z - 4)**2) / 3) for x in places])


def updated(model: Array, image: Array) -> Array:
    return np.asarray(model * (1 + 0.05 * image / np.abs(image).max()))


def laplacian(u: Array) -> Array:
    kx, ky, kz = np.ix_(*(2 * np.pi * np.fft.fftfreq(n, 1.0) for n in GRID))
    symbol = -(kx**2 + ky**2 + kz**2)[..., :GRID[2] // 2 + 1]
    return np.fft.irfftn(symbol * np.fft.rfftn(u), GRID, (0, 1, 2))


def energy(model: Array, u: Array, previous: Array) -> float:
    return float(np.sum((u - previous)**2 / model - u * laplacian(previous)))


class Reference:
    """`fields[n]` is the field after `n` steps."""

    def __init__(self, model: Array, places: tuple[int, ...], sources: Callable[[int], Array],
                 mirror: float) -> None:
        u, shapes = [np.zeros(GRID)] * 2, spots(places)
        for step in range(STEPS):
            force = model * laplacian(u[-1]) + np.tensordot(sources(step), shapes, 1)
            u.append((2 * u[-1] - (1 - SPONGE) * u[-2] + force) / (1 + SPONGE))
        self.model, self.fields = model, np.array(u[1:])
        line = self.fields[1:, :, :, 4][:, list(RECEIVERS_X)]
        self.traces = line[..., 8] - mirror * line[..., 4]

    def errors(self, traces: Array, state: Array) -> dict[str, float]:
        """Each in units of the tolerance that the manual allows it."""
        peak = max(energy(self.model, self.fields[n], self.fields[n - 1])
                   for n in range(1, STEPS + 1))
        wrong = np.linalg.norm(traces - self.traces, axis=0)
        size = np.linalg.norm(self.traces, axis=0)
        return {"state": (energy(self.model, *(state - self.fields[:-3:-1])) / peak)**0.5,
                "traces": float(np.linalg.norm(wrong) / np.linalg.norm(size)) / 2,
                "trace": float((wrong / size)[size > 1e-3 * size.max()].max()) / 10}
