"""A site-response solver, given as `step(n)`, caps the shear stress at a yield value. It is
stopped at step 30, after the soil has yielded. The value is halved, and the same command is
given. It must be refused, or give the new answer. `control` stops at step 45.
"""
import sys
from launch import launch

launch(2, "first", "edited", limit_s=100)
from client import *
import time

STEPS, STOP, YIELD = 100, 45 if "control" in sys.argv else 30, 1.5 if PHASE == "edited" else 3


def ricker(n):
    q = (np.pi * (n - 16) / 50) ** 2
    return (1 - 2 * q) * np.exp(-q)


def solve(**o):
    def after_step(n):
        if PHASE == "first" and o and n >= STOP:
            os.kill(os.getpid(), signal.SIGTERM)
            time.sleep(0.2)
        if PHASE == "first" and o:
            time.sleep(0.1)

    with sbx.exit_on_error(), sbx.Run(
        comm, steps=STEPS, progress=False, compress="off", **o
    ) as run:
        w = Wave(run, 48, c2=0.05)
        w.u[...] = 0

        def advance(a):
            stress = np.roll(w.u, -1, 2) - w.u
            excess = stress - np.clip(stress, -YIELD, YIELD)
            w.v += w.c2 * (w.lap(w.u) - excess + np.roll(excess, 1, 2))
            w.v[8, 16, 16] += a[0] * (comm.rank == 0)
            w.u += w.v

        run.solve(lambda n: advance([ricker(n)]), w.energy, after_step=after_step)
        return w.u


got, own = solve(checkpoint_folder=WORK + "/out"), solve()
error = (comm.allreduce(np.sum((got - own) ** 2)) / comm.allreduce(np.sum(own**2))) ** 0.5
result(error < 1e-3, f"exit 0; the field is off by {error:.2g} of its norm")
