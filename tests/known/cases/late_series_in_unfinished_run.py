"""An unfinished run stores its frames to 1e-2. A new output folder asks for 1e-5, and opens its
series after `begin`. It must run in a store of its own. With `control` the series is opened before
`begin`.
"""
from starts import *

PROGRAM = """
with sbx.exit_on_error():
    run = open_run(words[0], 20, checkpoint_fingerprint="shot", checkpoint_every_steps=10)
    run.protect_field("u", u, *where)
    series = lambda: sbx.Series(run, "frames", u.dtype, *where, norm="absolute", bound=float(words[1]))
    if control: frames = series()
    run.begin(**counter(u))
    if not control: frames = series()
    while run.steps_done() != int(words[2]) and run.step(): frames.append(run.steps_done(), u)
    if int(words[2]) < 0: run.finish()
    del frames, series, run
"""
assert start(PROGRAM, "rough", 1e-2, 11)[0] == 0
code, _ = start(PROGRAM, "fine", 1e-5, -1)
verdict(code == 0, f"the new folder exits with {code}")
