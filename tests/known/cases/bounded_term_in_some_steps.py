"""A step(n) has a friction from step 100 on, which neither the faint nor the loud probe of the
sweep shows. The run must be exact, or within its tolerance. The control has no friction.
"""
import sys
from launch import launch

launch(2, "first")
from client import *

FRICTION = 0 if "control" in sys.argv else 0.02


def solve(**o):
    options = o or dict(compress="always", checkpoint_folder=WORK + "/out")
    with sbx.Run(comm, steps=400, progress=False, **options) as run:
        w = Wave(run)
        w.u[...] = 0

        def step(n):
            friction = (n >= 100) * FRICTION * np.sign(w.v) * (abs(w.v) > 0.01)
            w.v += w.c2 * (w.lap(w.u) - friction)
            q = ((n - 45) / 12) ** 2
            w.v[3, 3, 3] += (1 - 2 * q) * np.exp(-q) * (n < 100)
            w.u += w.v

        run.solve(step=step, energy=w.energy)
        w.stats = run.statistics()
        return w


compare(solve)
