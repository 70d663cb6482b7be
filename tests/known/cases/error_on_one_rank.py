"""One rank gives a plan an array of the wrong size. Every rank catches sbx's errors, and goes on
to a second Run.

Only that rank gets the error, and the other waits in the exchange for ever. It is right if all
ranks get an error, and the second Run works. With `control` both ranks make the mistake.
"""
from launch import launch

launch(2, limit_s=20, may_refuse=False)
from client import *

errors = 0
for mistake in (comm.rank == 1 or "control" in sys.argv, False):
    try:
        with sbx.Run(comm, steps=1, progress=False) as run:
            plan = run.plan_alltoallv(float, comm, [8192] * 2, [0, 8192], [8192] * 2, [0, 8192])
            lines = np.zeros(16384 - mistake)
            plan.exchange(np.ones(16384), lines)
            run.finish()
    except sbx.Error:
        errors += 1
result(
    comm.allgather(errors) == [1, 1] and lines.all(),
    "each rank had one error, and the second Run worked",
)
