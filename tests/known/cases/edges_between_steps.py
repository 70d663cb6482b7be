"""Between two steps the plans are exact. A lossy run applies its Laplacian, planned by edges, to a
smooth field in after_step, as for a snapshot. It must give the bits of an exact run. Today it
goes by the cut edge modes. The control plans it by transposes.
"""
from launch import launch

launch(2, may_refuse=False)
from client import *

G = (512, 8, 8)
box = slabs(*G)[0]
start = np.random.default_rng(comm.rank).normal(size=box.extent)
METHOD = "transposes" if "control" in sys.argv else "edges"
smooth = np.cos(2 * np.pi * (np.arange(256) + box.origin[0]) / 512 + 0.3)[:, None, None] * np.ones(
    box.extent
)


def solve(compress):
    u = start.copy()
    v, f, snapshot = 0 * u, 0 * u, 0 * u
    with sbx.Run(comm, steps=100, progress=False, compress=compress) as run:
        lap = run.plan_derivatives(
            float, G, (1, 1, 1), box, [sbx.Term(a, "second") for a in range(3)], METHOD
        )

        def advance(a):
            lap.apply(u, f)
            v[...] += 0.1 * f
            u[...] += v

        def energy():
            lap.apply(u, f)
            return float(np.sum(v * v - 0.1 * (u - v) * f))

        run.protect_field("u", u, G, box)
        run.protect_field("v", v, G, box)
        run.solve(
            advance=advance,
            energy=energy,
            after_step=lambda n: n == 50 and lap.apply(smooth, snapshot),
        )
        return snapshot


with sbx.exit_on_error():
    a, b = solve("off"), solve("always")
error = comm.allreduce(abs(b - a).max() / abs(a).max(), MPI.MAX)
result(error == 0, f"the snapshot is off by {error:.2g} of its largest value")
