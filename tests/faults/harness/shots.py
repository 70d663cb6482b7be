"""The strings that a survey's shots vibrate, in plain NumPy. The client and its judge share it."""
from typing import Any

import numpy as np
from numpy.typing import NDArray

Array = NDArray[Any]

N = 16
FRAME_STEPS, KEEP_STEPS = 20, 40
FAINT = 3e-3  # The receivers' strings are this weak in a shot that needs a second pass.
RECEIVERS = 3  # at x = y = 0


def initial_state(shot: int, faint: bool) -> Array:
    """u and v, as [field, x, y, z]. No two shots are alike."""
    x, y, z = np.ogrid[:N, :N, :N]
    u = np.cos(2 * np.pi * (1 + shot) * x / N) * np.cos(0.01 * (N * y + z) + 0.1 * shot)
    u[:, 0, :RECEIVERS] *= FAINT if faint else 10
    return np.array([u, np.zeros_like(u)])


def wavelet(shot: int, steps: int) -> Array:
    n = np.arange(steps)
    return np.where(n < 60, np.sin((0.3 + 0.05 * shot) * n), 0)


def bend(lines: Array) -> Array:
    return np.asarray(0.25 * (np.roll(lines, 1, 0) + np.roll(lines, -1, 0)) - 0.51 * lines)


def move(state: Array, force: Array, amplitude: float, damping: float) -> None:
    """One leapfrog step of a slab. The source is in its first plane."""
    force[0, N // 2, N // 2] += amplitude
    state[1] = (1 - damping) * state[1] + force
    state[0] += state[1]


def energy(state: Array, force: Array) -> float:
    u, v = state
    return float(np.sum(v * v - (u - v) * force) / 2)


def solve(initial: Array, amplitudes: Array, damping: float) -> Array:
    """Every state, from step 0 on."""
    states = [initial]
    for amplitude in amplitudes:
        states.append(states[-1].copy())
        move(states[-1], bend(states[-1][0]), amplitude, damping)
    return np.array(states)
