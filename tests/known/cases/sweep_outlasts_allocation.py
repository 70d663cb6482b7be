"""A `step(n)` with no fingerprint is stopped in each allocation after 300 calls of its step, and its
sweep takes 400. The same command must end the job within 12 allocations. With `control` it has a
fingerprint.
"""
from starts import *

program = """
calls = 0
def step(n):
    global calls
    calls += 1; np.add(u, n == 0, out=u)
    if calls == 300: stop()
with sbx.exit_on_error(), open_run(steps=400, checkpoint_fingerprint="shot" * control) as run:
    run.protect_field("u", u, *where)
    run.solve(step, lambda: float(np.sum(u * u)))
"""
codes = []
while len(codes) < 12 and codes[-1:] in ([], [75]):
    codes.append(start(program)[0])
verdict(codes[-1] == 0, f"exit codes {codes}")
