"""A `validated` step(n) sends two fields, with units 32 apart, through one plan, in the other order in steps 100 to 299.

Each step has the same answer, bit for bit, so the scheme is "the same at every step" (docs/accuracy.md). The last state
must be within the tolerance. The control is not `validated`.
"""
import os
from _ranks import *
P = dict(G=(32, 12, 12), steps=400, unit=32., swap="100<=n<300", mode="step", opts={}, first=0, fopts={}, dt="f4", own_t=0, src=0)
P["opts"] = dict(validated=not CONTROL)
globals().update(P)
judge(2)
import numpy as np, sbx, scipy.fft as sf
from mpi4py import MPI
comm = MPI.COMM_WORLD
os.environ["SBX_MACHINE"] = f"m{comm.rank}"
K2 = sum(np.ix_(*[(2*np.pi*np.fft.fftfreq(n))**2 for n in G]))[..., :G[2]//2+1]
S = np.array([sf.irfftn(sf.rfftn(np.random.default_rng(i).normal(size=G))*np.exp(-2.5*K2), G) for i in (1, 2)]).astype(dt)
amp = lambda n: src*np.sin(.3*n)*(100 <= n < 300)


def go(N, folder, sw, o):
    sw = eval("lambda n:"+sw)
    with sbx.exit_on_error(), sbx.Run(comm, steps=N if mode == "ext" else steps, compress="always", checkpoint_folder=os.environ["WORK"]+"/"+folder, **o) as run:
        box = run.decompose(G, "fft")
        own = (..., *(slice(a, a+n) for a, n in zip(box.origin, box.extent)))
        u = S[own].copy()
        v, f = 0*u, 0*u
        L = run.plan_fft(u.dtype, G, (1, 1, 1), box).plan_laplacian()

        def force(rev):
            for i in ((1, 0) if rev else (0, 1)):
                k = unit if i == 0 else 1.
                L.apply(u[i]*k, f[i])
                f[i] /= k

        def st(rev, a):
            force(rev)
            v[...] += .1*f
            if comm.rank == 0:
                v[0, 3, 3, 3] += a
            u[...] += v

        def energy():
            force(0)
            return float(np.sum(v.astype(float)**2/.1-(u.astype(float)-v)*f))
        for i in (0, 1):
            run.protect_field(f"u{i}", u[i], G, box)
            run.protect_field(f"v{i}", v[i], G, box)
        if mode == "adv":
            run.solve(advance=lambda a: st(a[0] != 0, a[0]), sources=lambda n: [amp(n)], energy=energy)
        else:
            run.solve(lambda n: st(sw(n), amp(n)), energy, last_step=N)
        s = run.statistics()
    W = np.zeros((2, 2, *G))
    W[own] = u, v
    return comm.allreduce(W), s


if mode == "cert":
    go(steps, "a", "False", opts)
if first:
    go(first, "o", swap, opts | fopts)
W, s = go(steps, "o", swap, opts)
if comm.rank == 0:
    lap = lambda a: sf.irfftn(-K2*sf.rfftn(a, G), G)
    E = lambda u, v: np.sum(v*v/.1-(u-v)*lap(u))
    u = S.astype(float)
    v = 0*u
    pk = E(u, v)
    for n in range(steps):
        v += .1*lap(u)
        v[0, 3, 3, 3] += amp(n)
        u += v
    pk = max(pk, E(u, v))
    error = (E(W[0]-u, W[1]-v)/pk)**.5*1e3
    result(error <= 1, f"exit 0, verdict {s.verdict.tier}; error estimated {s.error_estimate*1e3:.2f}, true {error:.2f} x the tolerance")
