"""Records late steps of a workload for the replay benchmark of the exchange codec.

It runs a thinner box in NumPy and adds the noise that the budget allows, since the noise of
earlier steps is most of what the codec has to send.
"""
import argparse
import tomllib
from pathlib import Path

import numpy as np
import scipy.fft
import scipy.linalg

from bench.accuracy import Array, Medium

PLANNED_ERROR_SQUARED = 2 / 3 * 1e-6
THICKNESS = 48
RECORDED_STEPS = 256
SHELLS = 16


def shaping(courant: Array) -> Array:
    """Two taps and the harm that they leave for each shell of |k|, were the medium smooth."""
    shells = []
    for shell in range(SHELLS):
        k = (shell + np.linspace(0, 1, 9)[:, None]) * np.pi * 3**0.5 / SHELLS
        turn = 2 * np.arcsin(courant.ravel()[::97] * k / 2)
        harm = scipy.linalg.toeplitz([np.cos(lag * turn).mean() for lag in range(3)])
        taps = np.linalg.solve(harm + np.diag([0, 1e-3, 1e-3]), [1, 0, 0])
        taps /= taps[0]
        shells.append([taps[1], taps[2], taps @ harm @ taps])
    return np.array(shells)


def record(run_file: Path, start: int, out: Path) -> None:
    """Writes int64 steps, x, y and z, each shell's codec::Noise on the force, and the fields."""
    keys = tomllib.loads(run_file.read_text())
    dt_s, spacing_m = keys["dt_s"], keys["spacing_m"][0]
    medium = Medium(Medium.of(run_file).speeds[:, :THICKNESS], (spacing_m,) * 3, dt_s)
    grid = medium.speeds.shape
    courant2 = np.asarray((medium.speeds * dt_s / spacing_m) ** 2, np.float32)
    cycles = np.ix_(*map(scipy.fft.fftfreq, grid[:2]), scipy.fft.rfftfreq(grid[2]))
    k2 = np.asarray(sum((2 * np.pi * f) ** 2 for f in cycles), np.float32)
    sensitivity = spacing_m / 2 * float(courant2.sum(dtype=np.float64))
    random = np.random.default_rng(1)
    u, previous, noise_rms = np.zeros(grid, np.float32), np.zeros(grid, np.float32), 0.0
    fields = []
    for step in range(start + RECORDED_STEPS):
        force = scipy.fft.irfftn(-k2 * scipy.fft.rfftn(u, workers=2), grid, workers=2)
        force += np.float32(12**0.5 * noise_rms) * (random.random(grid, np.float32) - 0.5)
        u, previous = 2 * u - previous + courant2 * force, u
        for source in keys["sources"]:
            q = (np.pi * source["peak_hz"] * (step * dt_s - source["delay_s"])) ** 2
            node = tuple(round(x / spacing_m) % n for x, n in zip(source["position_m"], grid))
            u[node] += (1 - 2 * q) * np.exp(-q)
        if step % 50 == 0 and step < start:
            share = PLANNED_ERROR_SQUARED / keys["budget_steps"]
            noise_rms = (share * medium.energy(np.stack([u, previous])) / sensitivity) ** 0.5
        if step >= start:
            fields.append(u[:128, :, :96].copy())
    with out.open("wb") as file:
        np.array([len(fields), *fields[0].shape], "<i8").tofile(file)
        np.column_stack([[noise_rms] * SHELLS, shaping(np.sqrt(courant2))]).tofile(file)
        np.array(fields, "<f4").tofile(file)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run_file", type=Path, help="a periodic workload from bench.workloads")
    parser.add_argument("out", type=Path)
    parser.add_argument("--start", type=int, default=2400, help="the first recorded step")
    arguments = parser.parse_args()
    record(arguments.run_file, arguments.start, arguments.out)
