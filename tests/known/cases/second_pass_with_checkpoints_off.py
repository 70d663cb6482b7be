"""A short shot has checkpoints off, faint receivers, and a held loop with no `audit`, as
examples/migration.py has. `finish` asks for a second pass with 75, and says "The same command
does that". Giving the same command must then end with 0 and the right traces. Today nothing is
saved, so each command takes the first pass again and ends with 75. With `control`, checkpoints
are on.
"""
from nodes import *

program = client(
    """
N = 16; own = N // comm.size; rows, columns = ((comm.rank * own, 0, 0), (own, N, N)), ((0, comm.rank * own, 0), (N, own, N))
x, y, z = np.ix_(*[2 * np.pi * np.arange(N) / N] * 3); source = (np.sin(x) * np.cos(y) * (1 + 1e-3 * np.cos(z * N / 2)))[comm.rank * own:][:own]
def solve(name, **options):
    u, v, force, lines = *(np.zeros((own, N, N)) for _ in range(3)), np.zeros((N, own, N))
    def find_force(): there.exchange(u, lines); back.exchange(0.2 * (np.roll(lines, 1, 0) + np.roll(lines, -1, 0) - 2.1 * lines), force)
    def advance(a): find_force(); v[...] += force + a[0] * source; u[...] += v
    def energy(): find_force(); return float(np.sum(v * v - (u - v) * force))
    with sbx.exit_on_error(), sbx.Run(comm, steps=200, checkpoint_folder=out / name, checkpoint_fingerprint=name, progress=False, **options) as run:
        there = run.plan_transpose(u.dtype, rows, columns); back = run.plan_reverse(there); mine = [0] * (comm.rank == 0)
        run.protect_field("u", u, (N, N, N), rows); run.protect_field("v", v, (N, N, N), rows)
        run.begin(sources=lambda n: [np.sin(n / 3) * (n < 19)], advance=advance, energy=energy, traces=sbx.Traces(mine, lambda: [u[4, 0, 0] - u[4, 0, 1] for _ in mine]))
        while run.step(): pass
        run.finish()
        return run.traces()
exact, lossy = solve("exact", compress="off"), solve("lossy", compress="always", checkpoint_every_s=600 * (sys.argv[2] == "control"))
assert comm.rank or np.linalg.norm(lossy - exact) <= 2e-3 * np.linalg.norm(exact)
"""
)
codes = []
while len(codes) < 6 and codes[-1:] in ([], [75]):
    codes.append(Job(2, 2, 0, *program, (sys.argv[1:] or ["off"])[0]).end(limit_s=40))
print(*{line for line in log() if "taken again" in line}, sep="\n")
verdict(codes[-1] == 0, f"the same command ended with {codes}")
