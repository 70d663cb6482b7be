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


def advance(u: Array, previous: Array) -> None:
    """One leapfrog step of each model in `u`, with an eighth-order Laplacian."""
    left, right = (comm.rank - 1) % comm.size, (comm.rank + 1) % comm.size
    wide = np.concatenate([comm.sendrecv(u[:, -4:], right, source=left), u,
                           comm.sendrecv(u[:, :4], left, source=right)], axis=1)
    laplacian = correlate1d(wide, TAPS, 1)[:, 4:-4] + correlate1d(u, TAPS, 2, mode="wrap")
    u[...], previous[...] = damping * (2 * u - previous + c2_dt2[:len(u)] * laplacian), damping * u


def migrate(shot_x: int, folder: Path, bound: float) -> Array:
    state = np.zeros((5, end - first, NZ), np.float32)
    near = np.exp(-((x[first:end, 0] - shot_x) / 60)**4)  # Far receivers hear mostly head waves.
    u, previous, image = state[0:2], state[2:4], state[4]
    with sbx.Run(comm, steps=2 * STEPS, checkpoint_folder=folder, checkpoint_copies=1) as run:
        run.protect_field("state", state, (5, NX, NZ), ((0, first, 0), state.shape))
        wavefield = sbx.Series(run, "wavefield", u.dtype, (1, NX, NZ),
                               ((0, first, 0), u[:1].shape), bound=bound, floor=1)
        data = sbx.Series(run, "data", u.dtype, (1, NX, 1), ((0, first, 0), (1, end - first, 1)))

        def take(step: int) -> None:
            if step < STEPS:  # Forwards: store the wavefield, and record the reflections.
                advance(u, previous)
                q = (np.pi * (PEAK_HZ * DT_S * step - 1.2))**2
                u[:, x[first:end, 0] == shot_x, SURFACE] += (1 - 2 * q) * np.exp(-q)
                data.append(step, u[1, :, SURFACE] - u[0, :, SURFACE])
                if step % EVERY == 0:
                    wavefield.append(step, u[0])
            else:  # Backwards: send the reflections down again, and correlate.
                if step == STEPS:
                    state[...] = 0
                time = 2 * STEPS - 1 - step
                advance(u[:1], previous[:1])
                u[0, :, SURFACE] += data.read(time).ravel() * near
                if time % EVERY == 0:
                    image[...] += wavefield.read(time)[0] * u[0]

        run.no_inputs()
        run.no_test_steps()
        run.solve(take)
    return np.array(image)


if __name__ == "__main__":
    out, bound = Path(sys.argv[1]), float(sys.argv[2]) if len(sys.argv) > 2 else 1e-3
    with sbx.exit_on_error():
        parts = comm.gather(sum(migrate(at, out / f"shot{at}", bound) for at in SHOTS_X))
    if parts:  # The Laplacian takes out what waves that travel together have left.
        np.save(out / "image.npy", -laplace(np.concatenate(parts)))
