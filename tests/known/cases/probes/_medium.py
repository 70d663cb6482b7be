"""A leapfrog solver of div(k grad u), which transposes the stiffness k in each step, as it does the field."""
PROGRAM = '''
box, columns, STEPS = slab(0), slab(1), get("steps", 200)
x, y, z = np.ix_(*(np.arange(first, first + count) for first, count in zip(*box)))
k = T(get("k", 1) * (0.15 + 0.05 * np.sin(0.7 * x + 0.3 * y) * np.cos(0.5 * z)))
first = T(get("size", 1) * np.random.default_rng(comm.rank).normal(size=(2, *box.extent)))
u, v = state = first.copy()
def there(plan, a):
    if not get("mpi"):
        plan.exchange(a, lines := np.empty(columns.extent, T))
        return lines
    comm.Alltoall(np.array(np.split(a, comm.size, 1)), lines := np.empty(columns.extent, T))
    return lines
def home(lines):
    if not get("mpi"):
        back.exchange(lines, a := np.empty(box.extent, T))
        return a
    comm.Alltoall(lines, a := np.empty((comm.size, box.extent[0], *columns.extent[1:]), T))
    return np.concatenate(a, 1)
def flux(k, a, axis):
    f = k * (np.roll(a, -1, axis) - a)
    return f - np.roll(f, 1, axis)
k_lines = np.concatenate(comm.allgather(k))[:, columns[0][1]:][:, :columns.extent[1]].copy()
def force(a):
    if get("held") == "both":
        return home(flux(k_lines, there(out, a), 0)) + flux(k, a, 1) + flux(k, a, 2) - T(0.05) * a
    if get("held") == "lines":
        of_k.exchange(k_lines, here := np.empty_like(k))
        return home(flux(k_lines, there(out, a), 0)) + flux(here, a, 1) + flux(here, a, 2) - T(0.05) * a
    return home(flux(there(of_k, k), there(out, a), 0)) + flux(k, a, 1) + flux(k, a, 2) - T(0.05) * a
def implicit_step():
    norm = lambda a: comm.allreduce(float(np.vdot(a, a)))**0.5
    mean = right = v + force(u) / 2
    for turn in range(1, 41):
        mean, before = right + force(mean) / 4, mean
        if turn == 25 if get("fixed") else not norm(mean - before) > 1e-8 * norm(right): break
    u[...] += mean
    v[...] = 2 * mean - v
def step(n):
    if get("implicit"): return implicit_step()
    if get("unit") and n >= get("unit"):  # From here on the field travels in another unit.
        v[...] += force(u / get("by", 4)) * get("by", 4)
        u[...] += v
        return
    if get("half") and n == 0: v[...] -= force(u) / 2  # Staggers the velocity.
    v[...] += force(u)
    u[...] += v
    if get("filter") and n % get("period", 10) == get("phase", 9): v[...] += T(0.001) * home(d2(there(out, v), 0))
def energy(): return float(np.sum(v.astype(float)**2 - (u if get("implicit") else u - v).astype(float) * force(u))) / 2
with sbx.exit_on_error(), sbx.Run(comm, steps=STEPS, compress="always", checkpoint_folder="out", progress=False,
                                  tolerance=get("tolerance", 1e-3), validated=bool(get("validated"))) as run:
    out = back = of_k = None
    if not get("mpi"):
        out, of_k = run.plan_transpose(T, box, columns), run.plan_transpose(T, box, columns)
        back = run.plan_reverse(out)
        if get("held") == "lines": of_k = run.plan_reverse(out)
    run.protect_field("u", u, GRID, box)
    run.protect_field("v", v, GRID, box)
    run.solve(step, energy)
    statistics, found = run.statistics(), state.copy()
    u, v = state = first.copy()  # Outside a step, exchanges are exact.
    peak = comm.allreduce(energy())
    for n in range(STEPS):
        step(n)
        peak = max(peak, comm.allreduce(energy()))
    state -= found
    tell(tolerances=(comm.allreduce(energy()) / peak)**0.5 / get("tolerance", 1e-3), estimate=statistics.error_estimate,
         given_up=statistics.steps_given_up, ratio=statistics.bytes_raw / max(statistics.bytes_sent, 1))
'''
