"""after_step pumps the speed for 100 steps and then puts it back, while a sine drives the box. The
run must be exact, refused, or within the tolerance. Today the pump amplifies the noise, and the
run is accepted. The control has no pump.
"""
import sys
from launch import launch

launch(2, may_refuse="control" not in sys.argv)
from client import *

STEPS = 800


def solve(**o):
    with sbx.Run(comm, steps=STEPS, progress=False, **o) as run:
        w = Wave(run)
        w.u[...] = 0
        w.peak, factor = 0, [1.0]
        x, y, z = np.ogrid[w.rows.origin[0] : w.rows.origin[0] + 16, :32, :32]
        blob = np.exp(-((x - 12) ** 2 + (y - 16) ** 2 + (z - 16) ** 2) / 18)

        def advance(a):
            w.v += w.c2 * factor[0] * w.lap(w.u) + a[0] * blob
            w.u += w.v

        def after_step(n):
            w.peak = max(w.peak, comm.allreduce(w.energy()))
            factor[0] = 1 + 0.26 * ("control" not in sys.argv) * np.sin(
                np.pi * (n - 560) / 100
            ) ** 2 * (560 <= n < 660) * np.sin(2.7 * n)

        run.solve(
            sources=lambda n: [np.sin(0.09 * n) / (1 + np.exp(8 - n / 10))],
            advance=advance,
            energy=w.energy,
            after_step=after_step,
        )
        w.stats = run.statistics()
        return w


compare(solve)
