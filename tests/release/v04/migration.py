"""Reverse-time migration of a few shots, with the forward wavefield in a series.

    mpirun -n 4 python3 migration.py OUT [BOUND]

It writes OUT/image.npy. A bound of 0 stores the wavefield losslessly. The same command resumes.
"""

import sys
from pathlib import Path

import numpy as np
from mpi4py import MPI
from numpy.typing import NDArray
from scipy.ndimage import correlate1d, gaussian_filter, laplace

import sbx

Array = NDArray[np.float32]

NX, NZ, SPACING_M, SURFACE = 400, 200, 10.0, 30
STEPS, EVERY, DT_S, PEAK_HZ, SHOTS_X = 1800, 4, 1e-3, 15.0, (70, 135, 200, 265, 330)
TAPS = np.array([-1 / 560, 8 / 315, -1 / 5, 8 / 5, -205 / 72, 8 / 5, -1 / 5, 8 / 315, -1 / 560])

comm = MPI.COMM_WORLD
first, end = NX * comm.rank // comm.size, NX * (comm.rank + 1) // comm.size

# Faulted layers over a dome. Model 0 is the smooth one that migrates; model 1 makes the data.
x, z = np.ogrid[:NX, :NZ]
depth = z + 25 * np.exp(-((x - 150) / 60)**2) * z / NZ - 12 * (x > 300 - 0.4 * z)
speed = 1800 + 200 * np.clip(depth // 22 - 2, 0, None) + 0.0
c2_dt2 = np.stack([gaussian_filter(speed, 10), speed])[:, first:end]**2 * (DT_S / SPACING_M)**2
edge = np.minimum(np.minimum(x, NX - 1 - x), np.minimum(z, NZ - 1 - z))[first:end]
damping = np.exp(-0.08 * np.clip(1 - edge / (SURFACE - 2), 0, None)**2)


def laplacian(u: Array) -> Array:
    """Of each model in `u`, to eighth order."""
    left, right = (comm.rank - 1) % comm.size, (comm.rank + 1) % comm.size
    wide = np.concatenate([comm.sendrecv(u[:, -4:], right, source=left), u,
                           comm.sendrecv(u[:, :4], left, source=right)], axis=1)
    return np.asarray(correlate1d(wide, TAPS, 1)[:, 4:-4] + correlate1d(u, TAPS, 2, mode="wrap"))


class Waves:
    """Leapfrog in the first `models` models, with a source at every node of the surface."""

    def __init__(self, run: sbx.Run, models: int) -> None:
        self.u, self.previous = np.zeros((2, models, end - first, NZ), np.float32)
        self.c2_dt2 = c2_dt2[:models]
        for name, values in ("u", self.u), ("previous", self.previous):
            run.protect_field(name, values, (models, NX, NZ), ((0, first, 0), values.shape))

    def advance(self, amplitudes: NDArray[np.float64]) -> None:
        u, previous = self.u, self.previous
        u[...], previous[...] = (damping * (2 * u - previous + self.c2_dt2 * laplacian(u)),
                                 damping * u)
        u[:, :, SURFACE] += amplitudes[first:end]

    def energy(self) -> float:
        u, previous = self.u, self.previous
        return float(np.sum((u - previous)**2 / self.c2_dt2 - u * laplacian(previous)))


def shoot(run: sbx.Run, shot_x: int, bound: float) -> tuple[sbx.Series, NDArray[np.float64]]:
    """Returns the wavefield in the smooth model, and the reflections as [step, x]."""
    waves = Waves(run, 2)
    u = waves.u
    wavefield = sbx.Series(run, "wavefield", u.dtype, (1, NX, NZ), ((0, first, 0), u[:1].shape),
                           bound=bound, floor=1)

    def sources(step: int) -> NDArray[np.float64]:
        q = (np.pi * (PEAK_HZ * DT_S * step - 1.2))**2
        return np.where(x[:, 0] == shot_x, (1 - 2 * q) * np.exp(-q), 0)

    def reflections() -> Array:
        return np.asarray(u[1, :, SURFACE] - u[0, :, SURFACE])

    def store(steps_done: int) -> None:
        if (steps_done - 1) % EVERY == 0:
            wavefield.append(steps_done - 1, u[0])

    run.solve(sources=sources, advance=waves.advance, energy=waves.energy, after_step=store,
              traces=sbx.Traces(range(first, end), reflections))
    return wavefield, comm.bcast(run.traces())


def correlate(run: sbx.Run, wavefield: sbx.Series, data: NDArray[np.float64]) -> Array:
    """Sends the reflections down again, last first. Returns this rank's share of the image."""
    waves = Waves(run, 1)
    image = np.zeros((NX, NZ), np.float32)
    # The image is a result, not state. After a restart on fewer ranks, one gets several shares.
    run.protect_bytes("image", image.tobytes,
                      lambda saved: np.add(image, np.ndarray(image.shape, "f4", saved), out=image))

    def add(steps_done: int) -> None:
        time = STEPS - steps_done
        if time % EVERY == 0:
            image[first:end] += wavefield.read(time)[0] * waves.u[0]

    run.solve(sources=lambda step: np.asarray(data[-1 - step]),
              advance=waves.advance, energy=waves.energy, after_step=add)
    return image


def migrate(shot_x: int, folder: Path, bound: float) -> Array:
    def run_in(name: str) -> sbx.Run:
        return sbx.Run(comm, steps=STEPS, checkpoint_folder=folder / name, checkpoint_copies=1)

    near = np.exp(-((x[:, 0] - shot_x) / 60)**4)  # Far receivers hear mostly head waves.
    with run_in("forward") as forward:
        wavefield, data = shoot(forward, shot_x, bound)
        with run_in("backward") as backward:
            return correlate(backward, wavefield, data * near)


if __name__ == "__main__":
    out, bound = Path(sys.argv[1]), float(sys.argv[2]) if len(sys.argv) > 2 else 1e-3
    with sbx.exit_on_error():
        total = comm.reduce(sum(migrate(at, out / f"shot{at}", bound) for at in SHOTS_X))
    if comm.rank == 0:  # The Laplacian takes out what waves that travel together have left.
        np.save(out / "image.npy", -laplace(total))
