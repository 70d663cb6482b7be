"""Under the preload library and a `block_tolerance`, each step transposes a field. Step 10 first transposes a table of reals, once,
by the same call. Step 20 sends that table again, shifted by one plane.

No table depends on the state, so both must arrive exactly. The manual now states this as a limit.
Control: the tables go as integers of their size.
"""
from _ranks import CONTROL, PREFIX, judge, result

judge(2, LD_PRELOAD=PREFIX / "lib/libsbx_preload.so")

import numpy as np
import sbx
from mpi4py import MPI

comm = MPI.COMM_WORLD
u = np.zeros((32, 16, 32), np.float32)
table = np.sin(0.01 * np.arange(u.size, dtype=u.dtype)).reshape(u.shape)
errors = {}


def swapped(sent):
    comm.Alltoall(sent, got := np.empty_like(sent))
    return got


def step(n):
    if n in (10, 20):
        sent = np.roll(table, n // 20, 0)
        got = swapped(sent.view(np.int32)).view(np.float32) if CONTROL else swapped(sent)
        errors[n] = comm.allreduce(float(abs(got - np.concatenate([sent[16 * comm.rank:][:16]] * 2)).max()), MPI.MAX)
    u[...] = swapped(u + table * np.float32(np.cos(n + 1)))


with sbx.exit_on_error(), sbx.Run(comm, steps=24, compress="always", block_tolerance=1e-3, progress=False) as run:
    run.protect_field("u", u, (64, 16, 32), ((32 * comm.rank, 0, 0), u.shape))
    run.no_test_steps()
    run.solve(step)
result(not any(errors.values()), f"the table is off by up to {errors[10]:.1e} when first sent, and by {errors[20]:.1e} when shifted")
