#!/usr/bin/python3
"""From step 200 on, a step sends a source's pattern through its field's plan, ahead of the field, and keeps the first result.

Right: the field is a plain loop's, or the run is refused. Control: the step uses each call's own result.
"""
from _job import CONTROL, end, start

PROGRAM = '''
box, columns, STEPS = slab(0), slab(1), 230
random = np.random.default_rng(comm.rank)
first, pattern = random.normal(size=box.extent), random.normal(size=columns.extent)
u, kept = first.copy(), []
def step(n):
    if n >= 200:
        back.exchange(pattern, here := np.empty_like(u))
        if not (kept and get("keeps")): kept[:] = [here]
    there.exchange(u, lines := np.empty(columns.extent))
    back.exchange(np.roll(lines, 1, 0), u)
    if n >= 200: u[...] += np.sin(n) * kept[0]
with sbx.exit_on_error(), sbx.Run(comm, steps=STEPS, compress="always", checkpoint_folder="out", progress=False) as run:
    there = run.plan_transpose(T, box, columns)
    back = run.plan_reverse(there)
    run.protect_field("u", u, GRID, box)
    run.solve(step, lambda: float(np.sum(u * u)))
    found, u, kept = u, first.copy(), []
    for n in range(STEPS): step(n)
    tell(error=(comm.allreduce(np.sum((u - found)**2)) / comm.allreduce(np.sum(u**2)))**0.5)
'''
code, told, _ = start(PROGRAM, keeps=not CONTROL)
code == 0 or end(code == 64 and not CONTROL, f"exit code {code}")
end(told["error"] < 3e-3, f"exit code 0, and the field is {told['error']:.1%} off")
