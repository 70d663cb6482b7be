"""A 2-rank wave solver whose halos go through plain MPI calls, under the preload library.
"""
import os
from launch import PREFIX, launch


def start(**how):
    if "WORK" not in os.environ:
        os.environ["LD_PRELOAD"] = str(PREFIX / "lib/libsbx_preload.so")
    launch(2, **how)


def solver():
    import client
    from client import np, sbx, comm, MPI, second_difference

    class Chain:
        """Periodic leapfrog. `halos` fills `below` and `above` from the other rank; a case may replace it."""

        N, hooks, dtype = 16, {}, float

        def __init__(self):
            N = self.N
            self.other, self.box = 1 - comm.rank, sbx.Box(
                (N // 2 * comm.rank, 0, 0), (N // 2, N, N)
            )
            k2 = sum(np.ix_(*[np.fft.fftfreq(N) ** 2] * 3))
            u = np.fft.ifftn(
                np.fft.fftn(np.random.default_rng(1).normal(size=(N,) * 3)) * np.exp(-k2 * 60)
            ).real
            self.u = (u / u.std())[self.box.origin[0] :][: N // 2].astype(self.dtype, order="C")
            self.v, self.below, self.above = 0 * self.u, 0 * self.u[0], 0 * self.u[0]

        def halos(self, n):
            comm.Sendrecv(self.u[-1], self.other, 0, self.below, self.other, 0)
            comm.Sendrecv(self.u[0], self.other, 1, self.above, self.other, 1)

        def step(self, n):
            self.halos(n)
            u = self.u
            padded = np.concatenate([[self.below], u, [self.above]])
            self.v += 0.2 * (
                padded[2:] + padded[:-2] - 2 * u + second_difference(u, 1) + second_difference(u, 2)
            )
            self.u += self.v

        def energy_of(self, u, v):
            def differences(a):
                along_x = np.concatenate([a[1:], comm.allgather(a[:1])[self.other]])
                return [b - a for b in (along_x, np.roll(a, 1, 1), np.roll(a, 1, 2))]

            return float(
                np.sum(v * v / 0.2 + sum(a * b for a, b in zip(differences(u), differences(u - v))))
                / 2
            )

        def energy(self):
            return self.energy_of(self.u, self.v)

        def solve(self, compress, steps=300):
            with sbx.exit_on_error(), sbx.Run(comm, steps=50_000, compress=compress) as run:
                run.protect_field("u", self.u, (self.N,) * 3, self.box)
                run.protect_field("v", self.v, (self.N,) * 3, self.box)
                run.solve(self.step, self.energy, last_step=steps, **self.hooks)
                self.stats = run.statistics()
            return self

        @classmethod
        def compare(cls):
            b, a = cls().solve("always"), cls().solve("off")
            error = (
                comm.allreduce(a.energy_of(b.u - a.u, b.v - a.v)) / comm.allreduce(a.energy())
            ) ** 0.5
            client.result(
                error <= 1e-3,
                f"{b.stats.bytes_raw / max(b.stats.bytes_sent, 1):.1f}x fewer bytes; "
                f"error estimated {b.stats.error_estimate:.1e}, true {error / 1e-3:.3g} x the tolerance",
            )

    return Chain
