"""Rank 0 holds 68,000 traces of 4,000 doubles, and rank 2 asks for all but the first 500. This
case needs about 7 GB of memory.
"""
from launch import launch

launch(3, limit_s=85, may_refuse=False)
from client import *

STEPS, u = 4000, np.zeros((1, 1, 4))
gains = 1 / (3 + np.arange(68_000 * (comm.rank == 0)))
with sbx.exit_on_error(), sbx.Run(comm, steps=STEPS, compress="off", progress=False) as run:
    run.protect_field("u", u, (3, 1, 4), ((comm.rank, 0, 0), u.shape))
    run.record(sbx.Traces(range(len(gains)), lambda: gains * u[0, 0, 0]))
    for _ in range(run.restore(), STEPS):
        u += 1
        run.end_step()
    run.finish()
    table = run.traces(first_receiver=500, to_rank=2)
right = comm.rank == 2 and all(
    np.array_equal(table[n], 1 / (3 + np.arange(500, 68_000)) * (n + 1)) for n in (0, STEPS - 1)
)
right = comm.bcast(right, 2)
result(right, f"the window is right: {right}")
