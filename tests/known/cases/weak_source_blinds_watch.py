"""A lossy closed box is given as `step(n)`. It has no `net_input`, and a weak steady source that moves its energy by 2%. One value of `u` rises by a quarter, once.
That moves the energy less than the source could have.

Right: the flip is caught, as it is for an `advance` or with no source (--control), or the result is within 20 tolerances.
Happens: exit code 0, with the verdict `balanced`, and over a hundred tolerances off.
"""
import glob, os, subprocess, sys
if "OMPI_COMM_WORLD_RANK" not in os.environ:
    env = os.environ | {"PYTHONPATH": glob.glob(os.environ["SBX_PREFIX"] + "/lib/python3*/*-packages")[0], "OMP_NUM_THREADS": "1"}
    r = subprocess.run("timeout 100 mpirun -q --allow-run-as-root --oversubscribe --bind-to none --mca mpi_yield_when_idle 1 -n 2 /usr/bin/python3".split() + sys.argv, env=env, capture_output=True, text=True)
    print("exit", r.returncode, r.stdout.strip(), r.stderr[:120])
    sys.exit(not ("energy jumped" in r.stderr or r.returncode == 0 and float(r.stdout.split()[0]) <= 20))
import numpy as np, sbx
from mpi4py import MPI
comm, N, C = MPI.COMM_WORLD, 24, 0.3
r, h = comm.rank, N // 2
os.environ["SBX_MACHINE"] = f"m{r}"
x, y, _ = np.ogrid[:N, :N, :1]
blob = lambda a, b, w: np.exp(-((x - a) ** 2 + (y - b) ** 2) / w ** 2) + 0.0 * _
pattern, strength = (blob(8, 6, 4) - blob(8, 6, 4).mean())[r * h:][:h], 0 if "--control" in sys.argv else 0.01
rows, columns = sbx.Box((r * h, 0, 0), (h, N, 1)), sbx.Box((0, r * h, 0), (N, h, 1))
d2 = lambda a, k: np.roll(a, 1, k) + np.roll(a, -1, k) - 2 * a


def energy(u, v):
    b = np.array([u, u - v])
    ahead = np.concatenate([b[:, 1:], comm.sendrecv(b[:, :1], 1 - r)], 1)
    return float(np.sum(v * v / C + sum((s[0] - b[0]) * (s[1] - b[1]) for s in (ahead, np.roll(b, 1, 2)))) / 2)


def solve(compress, flips):
    u = blob(12, 12, 3)[r * h:][:h].copy()
    v, uxx, lines = 0 * u, 0 * u, np.zeros(columns.extent)

    def advance(a):
        there.exchange(u, lines), back.exchange(d2(lines, 0), uxx)
        v[...] += C * (uxx + d2(u, 1)) + a[0] * pattern
        u[...] += v
        if r == 1 and run.steps_done() == 421 and flips:
            u.flat[np.argmax(abs(u))] *= flips.pop()
    with sbx.Run(comm, steps=600, progress=False, compress=compress) as run:
        there = run.plan_transpose(u.dtype, rows, columns)
        back = run.plan_reverse(there)
        run.protect_field("u", u, (N, N, 1), rows), run.protect_field("v", v, (N, N, 1), rows)
        run.solve(step=lambda n: advance([strength * np.sin(n / 2)]), energy=lambda: energy(u, v))
        return u, v, run.statistics().verdict.tier


with sbx.exit_on_error():
    (U, V, _t), (u, v, tier) = solve("off", []), solve("always", [1.25])
first = blob(12, 12, 3)[r * h:][:h]
off, last, start = (comm.allreduce(e) for e in (energy(u - U, v - V), energy(U, V), energy(first, 0 * first)))
if r == 0:
    print(f"{(off / max(last, start)) ** 0.5 / 1e-3:.0f} tolerances off; {tier}; the source moved the energy by {last / start - 1:.1%}")
