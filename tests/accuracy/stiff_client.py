"""A wave that is trapped in the few stiff cells of a soft medium, where noise does the most harm.

The arguments are the stiff cells' shape, the way to the Laplacian, the contrast in stiffness and
the tolerance. It prints the true error and the estimate, in tolerances.
"""
import json
import sys
from typing import Any

import numpy as np
import scipy.fft
from mpi4py import MPI

import sbx

SHAPE = sys.argv[1]
WAY: Any = sys.argv[2]
CONTRAST, TOLERANCE = map(float, sys.argv[3:])
GRID = (48, 128, 32)
COMM = MPI.COMM_WORLD
BOX = sbx.Box((24 * COMM.rank, 0, 0), (24, *GRID[1:]))
OWN = slice(24 * COMM.rank, 24 * COMM.rank + 24)
CELLS: dict[str, Any] = {"duct": np.s_[:, 16, 8], "ribbon": np.s_[:, 90:92, 5]}
IS_STIFF = np.zeros(GRID, bool)
IS_STIFF[CELLS[SHAPE]] = True
STIFFNESS = np.where(IS_STIFF, 0.1, 0.1 / CONTRAST)


def plan_laplacian(run: sbx.Run) -> Any:
    if WAY == "fft":
        return run.plan_fft(float, GRID, (1, 1, 1), BOX).plan_laplacian().apply
    terms = [sbx.Term(axis, "second") for axis in range(3)]
    return run.plan_derivatives(float, GRID, (1, 1, 1), BOX, terms, WAY).apply


def solve(compress: Any) -> tuple[Any, Any]:
    u = (IS_STIFF * np.random.default_rng(1).normal(size=GRID))[OWN].copy()
    v, force = np.zeros_like(u), np.zeros_like(u)
    with sbx.exit_on_error(), sbx.Run(COMM, steps=500, compress=compress, tolerance=TOLERANCE,
                                      progress=False, memory_bytes=1 << 27) as run:
        laplacian = plan_laplacian(run)

        def advance(_: Any) -> None:
            laplacian(u, force)
            v[...] += STIFFNESS[OWN] * force
            u[...] += v

        def energy() -> float:
            laplacian(u - v, force)
            return float(np.sum(v * v / STIFFNESS[OWN] - u * force))

        run.protect_field("u", u, GRID, BOX)
        run.protect_field("v", v, GRID, BOX)
        run.solve(advance=advance, energy=energy)
        return np.concatenate(COMM.allgather(np.stack([u, v])), axis=1), run.statistics()


def norm(state: Any) -> float:
    u, v = state
    x, y, z = np.ix_(*(2 * np.pi * scipy.fft.fftfreq(n) for n in GRID))
    pull = np.fft.ifftn((x**2 + y**2 + z**2) * np.fft.fftn(u - v)).real
    return float(np.sqrt(np.sum(v * v / STIFFNESS + u * pull)))


exact, _ = solve("off")
lossy, statistics = solve("always")
if COMM.rank == 0:
    print(json.dumps({"error": norm(lossy - exact) / norm(exact) / TOLERANCE,
                      "estimate": statistics.error_estimate / TOLERANCE,
                      "ratio": statistics.bytes_raw / statistics.bytes_sent,
                      "why_exact": statistics.why_exact}))
