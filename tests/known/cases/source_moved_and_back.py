"""after_step moves the source's place for steps 40 to 80, and then back. The run ends at step 100.
That place is edited, and the run is extended. It must be refused, or give the edited problem's
answer. Today it resumes, unless the place is declared as an input. The control is not edited.
"""
import sys
from launch import launch

launch(2, "first", "edited", may_refuse="control" not in sys.argv)
from client import *

AWAY = 26 if PHASE == "edited" and "control" not in sys.argv else 20


def solve(**o):
    with sbx.Run(
        comm, steps=200, progress=False, **(o or dict(checkpoint_folder=WORK + "/out"))
    ) as run:
        w = Wave(run)
        w.u[...] = 0
        place = [10]

        def advance(a):
            w.v += w.c2 * w.lap(w.u)
            w.v[8, 16, place[0]] += a[0] * (comm.rank == 0)
            w.u += w.v

        def after_step(n):
            place[0] = AWAY if 40 <= n < 80 else 10

        run.solve(
            sources=lambda n: [np.sin(np.pi * n / 10)],
            advance=advance,
            energy=w.energy,
            after_step=after_step,
            last_step=100 if PHASE == "first" else 200,
        )
        w.stats = run.statistics()
        return w


compare(solve)
