"""Prints each operator's error against float64, raw and at round-off, and how far it shrinks.

Arguments: the parts along x and y, a block's side, and optionally a kind of field. Errors are for
the worst output, in units of 2^-24 times the input's rms times the rms gain, or times the output's
rms if that is more.
"""

import json
import sys
from typing import Any

import numpy as np
from mpi4py import MPI

import sbx

comm = MPI.COMM_WORLD
PARTS, SIDE = (int(sys.argv[1]), int(sys.argv[2])), int(sys.argv[3])
GRID, SPACING = (PARTS[0] * SIDE, PARTS[1] * SIDE, 32), (2e-3, 3e-3, 2.5e-3)
BOX = (comm.rank // PARTS[1] * SIDE, comm.rank % PARTS[1] * SIDE, 0), (SIDE, SIDE, GRID[2])
OWN = tuple(slice(first, first + count) for first, count in zip(*BOX))
K = np.ix_(*(2 * np.pi * np.fft.fftfreq(n, h) for n, h in zip(GRID, SPACING)))
K2: Any = sum(k**2 for k in K)
AHEAD = [1j * k * np.exp(0.5j * k * h) for k, h in zip(K, SPACING)]
C_DT = 0.4 * min(SPACING)
KAPPA = np.sinc(np.sqrt(K2) * C_DT / 2 / np.pi)


def by_fft(plan: Any, method: Any = "fft") -> Any:
    return lambda run: plan(run.plan_fft(np.float32, GRID, SPACING, BOX, method))


def by_lines(terms: list[sbx.Term], method: Any) -> Any:
    return lambda run: run.plan_derivatives(np.float32, GRID, SPACING, BOX, terms, method)


def radial(symbol: Any) -> Any:
    """`symbol` takes the square of |k| over its largest."""
    term = sbx.FftTerm(radial=lambda k: float(symbol(k * k / K2.max())))
    return by_fft(lambda fft: fft.plan([term])), [[symbol(K2 / K2.max())]]


SECOND = [sbx.Term(axis=axis, derivative="second") for axis in range(3)]
GRADIENT = [sbx.Term(target=axis, axis=axis, derivative="forward") for axis in range(3)]
# Each has its plan, and the symbols from each input to each output.
OPERATORS: dict[str, tuple[Any, list[list[Any]]]] = {
    "laplacian": (by_fft(lambda fft: fft.plan_laplacian()), [[-K2]]),
    "laplacian by edges": (by_fft(lambda fft: fft.plan_laplacian(), "edges"), [[-K2]]),
    "k-space gradient": (by_fft(lambda fft: fft.plan_gradient(0.5, C_DT)),
                         [[KAPPA * one] for one in AHEAD]),
    "k-space divergence": (by_fft(lambda fft: fft.plan_divergence(0.5, C_DT)),
                           [[KAPPA * one for one in AHEAD]]),
    "radial, a weak damping": radial(lambda s: 1 - 1e-3 * s * s),
    "radial, a high power": radial(lambda s: s**3),
    "radial, a filter": radial(lambda s: np.exp(-4 * s)),
    "second derivatives": (by_lines(SECOND, "transposes"), [[-K2]]),
    "second derivatives by edges": (by_lines(SECOND, "edges"), [[-K2]]),
    "gradient": (by_lines(GRADIENT, "transposes"), [[one] for one in AHEAD]),
    "gradient by edges": (by_lines(GRADIENT, "edges"), [[one] for one in AHEAD])}


def field(seed: int) -> Any:
    """By default, waves of three points or more. Their size differs from input to input."""
    white = np.random.default_rng(seed).normal(size=GRID)
    is_long = K2 < (2 * np.pi / 3 / max(SPACING))**2
    kinds = {"long": np.fft.ifftn(np.fft.fftn(white) * is_long).real, "white": white,
             "short": np.fft.ifftn(np.fft.fftn(white) * (K2 > 0.9 * K2.max())).real,
             "checkered": 1e-3 * white + (-1.0)**np.indices(GRID).sum(0)}
    return (kinds[[*sys.argv, "long"][4]] * 30.0**seed).astype(np.float32)


def measure(plan: Any, symbols: list[list[Any]], compress: Any) -> tuple[float, float]:
    inputs = FIELDS[:len(symbols[0])]
    own = [np.ascontiguousarray(whole[OWN]) for whole in inputs]
    results = np.zeros((len(symbols), *BOX[1]), np.float32)
    with sbx.Run(comm, steps=50_000, compress=compress, progress=False) as run:
        operator = plan(run)
        run.no_test_steps()
        run.solve(lambda n: operator.apply(own, list(results)), last_step=2)
        traffic = comm.bcast([run.statistics().bytes_raw, run.statistics().bytes_sent])
    errors = []
    for result, row in zip(results, symbols):
        right = np.fft.ifftn(sum(s * x for s, x in zip(row, SPECTRA))).real
        unit = max(sum(np.mean(np.abs(s)**2) * np.mean(np.square(x, dtype=float))
                       for s, x in zip(row, inputs)), np.mean(right**2))
        squares = comm.allreduce(np.mean((result - right[OWN])**2))
        errors.append(np.sqrt(squares / comm.size / unit))
    return max(errors) * 2**24, traffic[1] / traffic[0]


FIELDS = [field(seed) for seed in range(3)]
SPECTRA = [np.fft.fftn(one.astype(float)) for one in FIELDS]
found = {name: [*measure(*operator, "off"), *measure(*operator, "round_off")]
         for name, operator in OPERATORS.items()}
if comm.rank == 0:
    print(json.dumps(found))
