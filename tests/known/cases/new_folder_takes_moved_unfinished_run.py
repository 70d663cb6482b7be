"""An unfinished run is set aside with `mv out old`, and a run in a new `out` goes on to step 100.
`old` must keep its step. With `control` the new run's folder has a new name.
"""
from starts import *

PROGRAM = """
with sbx.exit_on_error(), open_run(words[0], compress=words[1], checkpoint_fingerprint="shot") as run:
    run.protect_field("u", u, *where)
    run.solve(**counter(u), after_step=lambda n: stop() if n == int(words[2]) else time.sleep(0.02))
"""
assert start(PROGRAM, "out", "lossless", 20)[0] == 75
(work / "out").rename(work / "old")
before = exported("old").max()
code, _ = start(PROGRAM, "new" if control else "out", "off", -1)
after = exported("old")
after = after if after is None else after.max()
verdict(code == 0 and before == after, f"exit {code}; `old` had step {before}, and has {after}")
