"""A damped step counts its own calls, and fires a source in ten of them. It has a fingerprint, and its
first start is stopped in the sweep. The next must refuse it, as a whole sweep does (`control`).
"""
from starts import *

program = """
calls = 0
u += 1
def step(n):
    global calls
    calls += 1; np.multiply(u, 0.97, out=u)
    if 380 <= calls < 390: np.add(u, 1e-2, out=u)
    if calls == 350 and words[0] == "stop": stop()
with sbx.exit_on_error(), open_run(steps=400, checkpoint_fingerprint="shot") as run:
    run.protect_field("u", u, *where)
    run.solve(step, lambda: float(np.sum(u * u)))
tell(u.mean())
"""
if not control:
    start(program, "stop")
code, field = start(program, "go")
verdict(code == 64, f"exit {code}; the field is {field}, and a plain loop gives 0.0626")
