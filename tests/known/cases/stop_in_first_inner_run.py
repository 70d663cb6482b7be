"""An outer run solves an inner one after its step 50, and a stop comes in that. The outer run must
resume after its 49 whole steps. With `control` it saves every step.
"""
from starts import *

PROGRAM = """
with sbx.exit_on_error(), open_run("outer", 60, checkpoint_every_steps=int(control)) as outer:
    outer.protect_field("u", u, *where); tell(outer.begin(**counter(u)))
    while outer.step():
        if control: time.sleep(0.05)
        if outer.steps_done() != 50: continue
        if words[0] == "stop": stop()
        with open_run("inner") as inner:
            inner.protect_field("v", v, *where); inner.solve(**counter(v))
    outer.finish()
"""
assert start(PROGRAM, "stop")[0] == 75
code, first = start(PROGRAM, "go")
verdict(code == 0 and int(first) >= 45, f"exit {code}; the outer run resumed at step {first}")
