"""A damped step counts its own calls, and fires a source in ten of them. It has a fingerprint, and
each start is stopped before those. It must be refused, as it is by a whole sweep (`control`).
"""
from starts import *

program = """
calls = 0
u += 1
def step(n):
    global calls
    calls += 1; np.multiply(u, 0.97, out=u)
    if 380 <= calls < 390: np.add(u, 1e-2, out=u)
    if calls == 350 and not control: stop()
with sbx.exit_on_error(), open_run(steps=400, checkpoint_fingerprint="shot") as run:
    run.protect_field("u", u, *where)
    run.solve(step, lambda: float(np.sum(u * u)))
tell(u.mean())
"""
for _ in range(20):
    code, field = start(program)
    if code != 75:
        break
verdict(code == 64, f"exit {code}; the field is {field}, and a plain loop gives 0.0626")
