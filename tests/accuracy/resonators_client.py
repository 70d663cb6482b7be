"""A closed box whose receiver hears it through three weakly coupled resonators in a row.

They are tuned to one of its modes, so noise at the receiver grows as the seventh power of its age.
The source hardly moves that node. It prints the trace's error, over its limit.
"""
from typing import Any

import numpy as np
from mpi4py import MPI

import sbx

comm = MPI.COMM_WORLD
GRID, STEPS, LINKS = (48, 12, 8), 4000, 3
SPEED_SQUARED, SPRING = 0.09, 0.004
TUNING = SPRING + SPEED_SQUARED * (2 * np.pi * 4 / GRID[0])**2
COUPLING = 2 * np.sqrt(TUNING) / STEPS
RECEIVER = (12, 6, 4)  # On rank 0.


def wavelet(n: int) -> list[float]:
    phase = (n - 60) / 10
    return [(1 - 2 * phase**2) * np.exp(-phase**2) if abs(phase) < 6 else 0.0]


def trace(compress: Any) -> Any:
    with sbx.Run(comm, steps=STEPS, compress=compress, progress=False) as run:
        box = run.decompose(GRID, "fft")
        laplacian = run.plan_fft(np.float64, GRID, (1, 1, 1), box, "fft").plan_laplacian()
        x, y, z = np.ogrid[tuple(slice(first, first + size) for first, size in zip(*box))]
        source = (np.exp(-((x - 12)**2 + (y - 6)**2 + (z - 4)**2) / 3)
                  * (np.sin(np.pi * (y - 6) / 6) + 1e-4))
        u, v, force = np.zeros((3, LINKS + 1, *box.extent))

        def pull() -> None:
            laplacian.apply(u[0], force[0])
            force[0] = SPEED_SQUARED * force[0] - SPRING * u[0]
            force[1:] = COUPLING * u[:-1] - TUNING * u[1:]
            force[:-1] += COUPLING * u[1:]

        def energy() -> float:
            pull()
            return float(np.sum(v**2 - (u - v) * force)) / 2

        def advance(amplitudes: Any) -> None:
            pull()
            v[...] += force
            v[0] += amplitudes[0] * source
            u[...] += v

        for link in range(LINKS + 1):
            run.protect_field(f"u{link}", u[link], GRID, box)
            run.protect_field(f"v{link}", v[link], GRID, box)
        own = [0][comm.rank:]
        run.solve(advance=advance, sources=wavelet, energy=energy,
                  traces=sbx.Traces(own, lambda: [u[LINKS][RECEIVER] for _ in own]))
        return run.traces()


exact, lossy = trace("off"), trace("always")
if comm.rank == 0:
    print(np.linalg.norm(lossy - exact) / np.linalg.norm(exact) / 2e-3)
