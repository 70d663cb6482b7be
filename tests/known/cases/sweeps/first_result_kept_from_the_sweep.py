"""From step 60 on, a `step(n)` exchanges its source's pattern in every call, but uses only the first result.

Right: the lossy run ends near the exact one. In the control the source begins at step 0, so its first call is no local one.
"""
import os

from _ranks import CONTROL, judge, result

judge(2)
import numpy as np
import sbx
from mpi4py import MPI

comm = MPI.COMM_WORLD
os.environ["SBX_MACHINE"] = f"m{comm.rank}"


def solve(compress):
    rows, u, lines, patterns = ((4 * comm.rank, 0, 0), (4, 8, 8)), np.zeros((4, 8, 8)), np.zeros((8, 4, 8)), []
    source = np.random.default_rng(comm.rank).normal(size=lines.shape)
    with sbx.exit_on_error(), sbx.Run(comm, steps=120, compress=compress, progress=False) as run:
        out = run.plan_transpose(float, rows, ((0, 4 * comm.rank, 0), lines.shape))
        back, of_source = run.plan_reverse(out), run.plan_reverse(out)
        run.protect_field("u", u, (8, 8, 8), rows)

        def step(n):
            out.exchange(u, lines)
            back.exchange(np.roll(lines, 1, 0), u)
            if n >= (0 if CONTROL else 60):
                patterns.append(0 * u)
                of_source.exchange(source, patterns[-1])
                u[...] += np.sin(n) * patterns[0]
        run.solve(step, lambda: float(np.sum(u * u)))
    return u


lossy, exact = solve("always"), solve("off")
error = np.linalg.norm(lossy - exact) / np.linalg.norm(exact)
if comm.rank == 0:
    result(error < 1e-2, f"exit 0, and the last state errs by {error:.2g} of its size")
