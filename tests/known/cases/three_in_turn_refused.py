"""Three runs take turns: a loop on `end_step`, a `step`, and another loop on `end_step`. The turn
ends with an `end_step`, as the manual asks, so they must resume after a stop. With `control`, the
`step` comes first.
"""
from starts import start, verdict

PROGRAM = """
options, w = dict(compress="lossless", checkpoint_every_steps=20), np.zeros_like(u)
def restore(run, x):
    run.protect_field("x", x, *where); first = run.restore()
    run.calibrate(step=lambda n: np.add(x, 1, out=x), energy=lambda: float(np.sum(x * x)),
                  last_step=100)
    return first
with (sbx.exit_on_error(), open_run("a", **options) as a, open_run("b", **options) as b,
      open_run("c", **options) as c):
    first = restore(a, u)
    b.protect_field("v", v, *where); b.begin(**counter(v))
    restore(c, w)
    for n in range(first, 100):
        if control: b.step()
        u += 1; a.end_step()
        if not control: b.step()
        w += 1; c.end_step()
        time.sleep(0.005)
        if n == 50 and "stop" in words: stop()
    a.finish(); b.finish(); c.finish()
tell([u.mean(), v.mean(), w.mean()] == [100] * 3)
"""
stopped, _ = start(PROGRAM, "stop")
code, right = start(PROGRAM)
verdict((stopped, code, right) == (75, 0, "True"), f"exit {stopped}, then {code}; right: {right}")
