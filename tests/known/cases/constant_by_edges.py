"""The derivatives of a constant in float64, by the default method, on two machines of two ranks,
between steps.

The manual says that by either method the derivative of a constant is zero. An axis within a
machine goes by edge modes, which leave 1e-9 of the constant at the nodes. It is right if every
derivative is zero to round-off. With `control`, compress is "off".
"""
from launch import launch

launch(4, may_refuse=False)
from client import *

os.environ["SBX_MACHINE"] = f"m{comm.rank // 2}"
box = sbx.Box((comm.rank // 2 * 32, comm.rank % 2 * 32, 0), (32, 32, 8))
terms = [
    sbx.Term(1, kind, 0, out) for out, kind in enumerate(("first", "forward", "backward", "second"))
]
results = np.zeros((4, *box.extent))
with sbx.exit_on_error(), sbx.Run(
    comm, steps=100, progress=False, compress="off" if "control" in sys.argv else "auto"
) as run:
    run.plan_derivatives(float, (64, 64, 8), (1, 1, 1), box, terms).apply(
        np.ones(box.extent), list(results)
    )
    run.finish()
most = comm.allreduce(abs(results).max(), MPI.MAX)
result(most < 1e-13, f"the derivatives of 1 are up to {most:.1e}")
