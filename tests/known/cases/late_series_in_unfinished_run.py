"""An unfinished run stores its frames to 1e-2. A new output folder asks for 1e-5, and opens its
series in its first `after_step`. It must run in a store of its own. With `control` the series is
opened before `solve`.
"""
from starts import *

PROGRAM = """
with sbx.exit_on_error():
    run = open_run(words[0], 20, checkpoint_fingerprint="shot", checkpoint_every_steps=10)
    run.protect_field("u", u, *where)
    series = lambda: sbx.Series(run, "frames", u.dtype, *where, norm="absolute", bound=float(words[1]))
    opened = [series()] if control else []
    def after_step(n):
        if not opened: opened.append(series())
        opened[0].append(n, u)
        if n == int(words[2]) - 1: run.save_next()
        if n == int(words[2]): comm.Abort(3)
    run.solve(**counter(u), after_step=after_step)
"""
assert start(PROGRAM, "rough", 1e-2, 11)[0] == 3
code, _ = start(PROGRAM, "fine", 1e-5, -1)
verdict(code == 0, f"the new folder exits with {code}")
