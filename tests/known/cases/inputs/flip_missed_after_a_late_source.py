"""A damped float `step(n)` has a slow layer, and a source that is 1,000 times louder at step 150 than at step 20.

One value is damaged inside step 196 of 200, by 1.8 tolerances in the solver's energy norm.
Right: sbx sees it, as it does "a flip of half a tolerance or so" (docs/accuracy.md), or ends within the tolerance. Control: no slow layer.
"""
from _jobs import *

PROGRAM = '''
GRID = (24, 24, 24)
box, columns = slab(0), slab(1)
x, y, z = np.ix_(*(np.arange(first, first + count) for first, count in zip(*box)))
T = np.float32
c2 = T(np.where(z < 8, 0.2 / float(words[0]), 0.2) + 0 * x + 0 * y)
shape = T(c2 * np.exp(-((x - 7)**2 + (y - 9)**2 + (z - 16)**2) / 30))
sponge = T(1 - 0.3 * (np.maximum(abs(y - 11.5) - 6, 0) / 6)**2)
def whole(a): return np.concatenate(comm.allgather(a)).astype(float)
def energy_of(u, v):
    return np.sum(v**2 / whole(c2) - u * (sum(d2(u - v, axis) for axis in range(3)) - 0.1 * (u - v))) / 2
def solve(compress, damage):
    with sbx.exit_on_error(), open_run(compress, 200, compress=compress) as run:
        (u, v, uxx), lines, due, energies = np.zeros((3, *box.extent), T), np.zeros(columns.extent, T), [], []
        run.protect_field("u", u, GRID, box)
        run.protect_field("v", v, GRID, box)
        run.no_inputs()
        out = run.plan_transpose(T, box, columns)
        back = run.plan_reverse(out)
        def force(u):
            out.exchange(u, lines)
            back.exchange(d2(lines, 0), uxx)
            return uxx + d2(u, 1) + d2(u, 2) - T(0.1) * u
        def step(n):
            v[...] = (v + c2 * force(u)) * sponge
            v[...] += T((1e3 * np.exp(-((n - 150) / 6)**2) + np.exp(-((n - 20) / 6)**2)) * np.sin(0.5 * n)) * shape
            u[...] += v
            if due and due.pop() and comm.rank == 1: v[3, 11, 15] += damage
        def after_step(n):
            if n == 195 and run.statistics().steps_given_up == 0: due.append(True)
            energies.append(energy_of(whole(u), whole(v)))
        run.solve(step, lambda: float(np.sum(v.astype(float)**2 / c2 - u.astype(float) * force(u - v))) / 2, after_step=after_step)
    return np.array([whole(u), whole(v)]), max(energies)
exact, peak = solve("off", 0)
found, _ = solve("always", float(words[1]) * 1e-3 * (0.4 * peak)**0.5)
tell((energy_of(*(found - exact)) / peak)**0.5 / 1e-3)
'''
job = Job("shot", PROGRAM)
code = job.start(1 if control else 1e4, os.environ.get("TOLERANCES", 1.8))
if code != 0:
    verdict(code == 70, f"exit code {code}: {job.last_line()}")
verdict(job.told()[0] < 1, f"exit code 0, and the last state is {job.told()[0]:.2f} tolerances off")
