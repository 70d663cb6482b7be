"""A `validated` step(n) in float32, whose source starts at step 100, with an amplitude of 1e10 (SI
units; SIZE=1e8 passes). Its traces are loud. Right: one lossy pass, as before the fixes.
`control` leaves `validated` out.
"""
from launch import launch

launch(2, may_refuse=False)
from client import *

SIZE = float(os.environ.get("SIZE", 1e10))


def solve(**o):
    with sbx.exit_on_error(), sbx.Run(
        comm, steps=500, progress=False, validated="control" not in sys.argv, **o
    ) as run:
        w = Wave(run, dtype="f4")
        pattern = w.u - comm.allreduce(float(w.u.mean())) / 2
        w.u[...] = 0

        def step(n):
            w.step(n)
            if 100 <= n < 160:
                q = (np.pi * (n - 130) / 15) ** 2
                kick = SIZE * (1 - 2 * q) * np.exp(-q) * pattern
                w.v += kick
                w.u += kick

        run.solve(
            step,
            lambda: w.energy_of(w.u.astype(float), w.v.astype(float)),
            traces=sbx.Traces(
                [2 * comm.rank, 2 * comm.rank + 1], lambda: w.u[[3, 9], 4, 5].astype(float)
            ),
        )
        return run.traces(), run.statistics()


(a, _), (b, s) = solve(compress="off"), solve(compress="always")
if comm.rank == 0:
    error = np.linalg.norm(b - a) / np.linalg.norm(a) / 2e-3
    result(
        error <= 1 and s.steps_given_up == 0,
        f"{s.steps_given_up} steps given up; {s.bytes_raw / s.bytes_sent:.1f}x fewer bytes; traces at {error:.2f} x their limit; {s.why_exact}",
    )
