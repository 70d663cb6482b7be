"""Strings along z on a larger grid. settings.json has its model, start and sources as expressions. The result is the last field at the place `ear`."""
from _rig import Folder, distance, verdict

MAIN = """
N, STEPS, real = given.get("n", 80), given.get("steps", 12), given.get("type", "f8")
first, end = N * comm.rank // comm.size, N * (comm.rank + 1) // comm.size
where = (N, N, N), ((first, 0, 0), (end - first, N, N))
x, y, z = np.mgrid[first:end, :N, :N]
def at(*node):
    return (x == node[0]) & (y == node[1]) & (z == node[2])
def field(name, default):
    return (eval(given.get(name, default)) + 0 * x).astype(real)
model, u, v = field("model", "0.2"), field("start", "0"), field("speed", "0")
k = np.where(model < 1, model, 0)
nodes = np.asarray(eval(given.get("nodes", "[]")), int) - first * N * N
mine, i = np.flatnonzero((nodes >= 0) & (nodes < u.size)), np.arange(len(nodes))
gains, amplitudes, calls = eval(given.get("gains", "1")) + 0.0 * i, compile(given.get("amplitudes", "0"), "", "eval"), []
def sources(n):
    return eval(amplitudes, globals(), dict(n=n)) + 0.0 * i
def force():
    flux = k * (np.roll(u, -1, 2) - u)
    return flux - np.roll(flux, 1, 2) - 0.01 * u
def advance(now):
    calls.append(1)
    v[...] += force()
    np.add.at(v.reshape(-1), nodes[mine], (gains * now)[mine])
    u[...] += v
solver = dict(step=lambda n: advance(sources(n))) if given.get("by_step") else dict(advance=advance, sources=sources)
with sbx.exit_on_error(), open_run("run", STEPS, checkpoint_fingerprint=given.get("fingerprint", "")) as run:
    run.protect_field("u", u, *where)
    run.protect_field("v", v, *where)
    run.input("model", model)
    if given.get("untested"):
        run.no_test_steps()
    if "stop" in given:
        solver["after_step"] = lambda n: n == given["stop"] and run.end_here("for_now")
    run.solve(**solver, energy=lambda: float(np.sum(v**2 - (u - v) * force(), dtype=float) / 2), last_step=given.get("last", STEPS))
comm.rank or print("calls", len(calls))
report(u[(x == given.get("ear", 0)) & (y == 5)])
"""


def folder(name, **settings):
    return Folder(name, main=MAIN).settings(**settings)


def judge_change(old, change, ranks=2):
    """The finished run's command, with the change, must be refused or give the new result."""
    job = folder("job", **old).job().must().settings(**old | change).job(ranks=ranks)
    if job.code == 64:
        verdict(True, "refused: " + job.said())
    error = distance(job.must().result, folder("right", **old | change).job().must().result)
    verdict(error < 1e-6, f"exit code 0 with the old result, which is {error:.1%} off")


def judge_resume(old, change, ranks=2):
    """A run has ended for now at step `stop`. The change leaves its stored steps as they are, so the command must go on to the end."""
    job = folder("job", **old).job().must().settings(**old | change | dict(stop=-1)).job(ranks=ranks)
    errors = [line for line in job.log.splitlines() if "Error:" in line]
    verdict(job.code == 0, f"exit code {job.code}" + (f": {errors[0] if errors else job.said()}" if job.code else ""))
