"""After n steps the error is under tolerance * sqrt(n / steps). A plain wave solver takes the
first 1,000 of 50,000 steps. Today the noise is over that line for a while when its shaping
begins. The control turns shaping off with a loose block_bound.
"""
from launch import launch

launch(2, may_refuse=False)
from client import *

reference, shares = {}, {}


def solve(compress, **o):
    with sbx.Run(comm, steps=50_000, progress=False, compress=compress, **o) as run:
        w = Wave(run, c2=0.01)

        def after_step(n):
            if n > 500:
                return
            if compress == "off":
                reference[n] = w.u.copy(), w.v.copy()
                return
            error = comm.allreduce(
                w.energy_of(w.u - reference[n][0], w.v - reference[n][1])
            ) / comm.allreduce(w.energy())
            shares[n] = (error / (n / 50_000)) ** 0.5 / 1e-3

        run.solve(
            advance=lambda a: w.step(0), energy=w.energy, after_step=after_step, last_step=1000
        )


with sbx.exit_on_error():
    solve("off")
    solve("always", **({"block_bound": 1.0} if "control" in sys.argv else {}))
n = max(shares, key=shares.get)
result(shares[n] <= 1, f"at step {n} the error is {shares[n]:.2f} x tolerance * sqrt(n / steps)")
