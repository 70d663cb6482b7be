"""One rank gives a plan an array of the wrong size, catches the error inside the Run's scope, and
goes on to finish that Run. The other waits in the exchange for ever. It is right if both come out
of the Run, with or without an error. With `control` the error leaves the scope.
"""
from launch import launch

launch(2, limit_s=12, may_refuse=False)
from contextlib import suppress

from client import *

with suppress(sbx.Error), sbx.Run(comm, steps=1, progress=False) as run:
    plan = run.plan_alltoallv(float, comm, [8192] * 2, [0, 8192], [8192] * 2, [0, 8192])
    with suppress(*([] if "control" in sys.argv else [sbx.Error])):
        plan.exchange(np.ones(16384), np.zeros(16384 - comm.rank))
    run.finish()
comm.barrier()
result(True, "both came out")
