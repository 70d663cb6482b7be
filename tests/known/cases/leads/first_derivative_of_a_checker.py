"""At `round_off` an operator's rms error is at most 6 x 2^-24 times the input's rms times the rms gain.

`Derivatives` takes a first derivative of a field that mostly alternates from plane to plane. Two machines each have 512 planes.
In the control it takes the second derivative.
"""
from _ranks import CONTROL, judge, result

judge(2)

import numpy as np  # noqa: E402
import sbx  # noqa: E402
from mpi4py import MPI  # noqa: E402

comm, PLANES = MPI.COMM_WORLD, 512
GRID, BOX = (2 * PLANES, 16, 16), ((comm.rank * PLANES, 0, 0), (PLANES, 16, 16))
k = 2 * np.pi * np.fft.fftfreq(GRID[0])[:, None, None]
symbol = -k * k if CONTROL else 1j * k * (np.abs(k) < np.pi)
field = ((-1.0) ** np.arange(GRID[0])[:, None, None] * np.random.default_rng(0).normal(1, 0.1, GRID)).astype(np.float32)
right = np.fft.ifft(symbol * np.fft.fft(field, axis=0), axis=0).real
unit = 2.0 ** -24 * max(np.mean(np.abs(symbol) ** 2) * np.mean(field.astype(float) ** 2), np.mean(right ** 2)) ** 0.5


def error(compress):
    own, got = np.split(field, 2)[comm.rank], np.zeros(BOX[1], np.float32)
    with sbx.exit_on_error(), sbx.Run(comm, steps=2, compress=compress, progress=False) as run:
        derivative = run.plan_derivatives(np.float32, GRID, (1, 1, 1), BOX, [sbx.Term(0, "second" if CONTROL else "first")])
        run.no_test_steps()
        run.solve(lambda n: derivative.apply(own, got))
    return (comm.allreduce(np.sum((got - np.split(right, 2)[comm.rank]) ** 2)) / field.size) ** 0.5 / unit


rounded, raw = error("round_off"), error("off")
result(rounded <= 6, f"the error is {rounded:.1f} x 2^-24 at round_off, where 6 is promised, and {raw:.1f} uncompressed")
