"""The same `always` run twice, with sbx::Derivatives and checkpoints by the clock. In the second,
a rank pauses once.

Two such runs must give identical bits. The pause makes a checkpoint fall due, sbx asks for the
energy there, the energy applies the operator, and that moves on the random rounding which the
later steps use. It is right if both runs end with the same bits. With `control` there is no
pause.
"""
from launch import launch

launch(2, "first", "second", may_refuse=False)
from client import *
import time

G, STEPS, C2 = (32, 32, 32), 300, np.float32(0.06)
box = slabs(*G)[0]
k2 = sum(np.ix_(*[(2 * np.pi * np.fft.fftfreq(n)) ** 2 for n in G]))
u = np.fft.ifftn(np.fft.fftn(np.random.default_rng(1).normal(size=G)) * np.exp(-k2) * (k2 > 0)).real
u = u[box.origin[0] :][: box.extent[0]].astype(np.float32, order="C")
v, force = 0 * u, 0 * u


def advance(amplitudes):
    laplacian.apply(u, force)
    v[...] += C2 * force
    u[...] += v


def energy():
    laplacian.apply(u, force)
    return float(np.sum(v * v - C2 * (u - v) * force, dtype=float))


def after_step(n):
    if n == 100 and comm.rank == 1 and PHASE == "second" and "control" not in sys.argv:
        time.sleep(11)


with sbx.exit_on_error(), sbx.Run(
    comm,
    steps=STEPS,
    compress="always",
    progress=False,
    checkpoint_every_s=10,
    checkpoint_folder=f"{WORK}/{PHASE}",
    checkpoint_fingerprint="one shot",
) as run:
    laplacian = run.plan_derivatives(
        u.dtype, G, (1, 1, 1), box, [sbx.Term(axis, "second") for axis in range(3)], "edges"
    )
    run.protect_field("u", u, G, box)
    run.protect_field("v", v, G, box)
    run.solve(advance=advance, energy=energy, after_step=after_step)
    stats = run.statistics()
np.save(f"{WORK}/{PHASE}{comm.rank}.npy", u)
first = np.load(f"{WORK}/first{comm.rank}.npy")
differ, most = comm.allreduce(int(np.sum(first != u))), comm.allreduce(
    float(abs(first - u).max() / u.std()), MPI.MAX
)
result(
    differ == 0 and stats.lossy_uses > 0,
    f"{stats.checkpoints_saved} saves, no restart; {differ} of {np.prod(G)} values differ, by up to {most:.1e} of their rms",
)
