"""One rank's 16,384 receivers record 16,500 steps in double, which is just over 2 GiB.
`run.traces()` must bring them to rank 0.

No limit is stated, and the run itself finishes. This case needs about 7 GB of memory.
"""
from launch import launch

launch(2, limit_s=85, may_refuse=False)
from client import *

STEPS, u = 16_500, np.zeros((1, 2, 2))
gains = 0.1 + np.arange(16_384 * comm.rank)
with sbx.exit_on_error(), sbx.Run(comm, steps=STEPS, compress="off", progress=False) as run:
    run.protect_field("u", u, (2, 2, 2), ((comm.rank, 0, 0), u.shape))
    run.record(sbx.Traces(range(len(gains)), lambda: gains * u[0, 0, 0]))
    for _ in range(run.restore(), STEPS):
        u += 1
        run.end_step()
    run.finish()
    table = run.traces()
if comm.rank == 0:
    result(
        all(
            np.array_equal(table[n], (n + 1) * (0.1 + np.arange(16_384)))
            for n in (0, 9000, STEPS - 1)
        ),
        f"traces of {table.shape}",
    )
