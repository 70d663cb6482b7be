#!/usr/bin/env python3
"""Each start extends a series and its independent reader by one window, which that reads backward.
Each start must go on, as on 0.5. The control reads in rising order."""
from _jobs import CONTROL, check
check(f"control = {CONTROL}" + """
with sbx.exit_on_error(), open_run("forward", 2 * k) as forward:
    forward.protect_field("u", u, *where)
    frames = sbx.Series(forward, "frames", u.dtype, *where)
    forward.solve(**count(u), after_step=lambda n: frames.append(n, u))
    with open_run("sum", 2 * k) as run:
        getattr(run, "independent", lambda: None)()
        protect(run)
        run.solve(**count(v), after_step=lambda n: np.add(
            image, frames.read(n if control else 4 * k - 1 - n), out=image))""",
      (1, 2, 3), 21, may_refuse=False)
