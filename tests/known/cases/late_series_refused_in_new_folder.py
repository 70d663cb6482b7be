"""A run stored its frames to 1e-2. A new output folder asks for 1e-5, and opens its series after
`begin`. It must run in a store of its own. With `control` the series is opened before `begin`.
"""
from starts import *

PROGRAM = """
with sbx.exit_on_error(), open_run(words[0], 20, checkpoint_fingerprint="shot") as run:
    run.protect_field("u", u, *where)
    series = lambda: sbx.Series(run, "frames", u.dtype, *where, norm="absolute", bound=float(words[1]))
    if control: frames = series()
    run.begin(**counter(u))
    if not control: frames = series()
    while run.step(): frames.append(run.steps_done(), u)
    run.finish()
"""
assert start(PROGRAM, "rough", 1e-2)[0] == 0
code, _ = start(PROGRAM, "fine", 1e-5)
verdict(code == 0, f"the new folder exits with {code}")
