"""A loop on `end_step` comes first in each turn, and a run that sbx steps comes last. The job is
killed, and the same command must finish it. With `control` they come in the other order.
"""
from starts import *

PROGRAM = """
make = lambda name: open_run(name, 40, checkpoint_every_steps=10, checkpoint_fingerprint=name)
with sbx.exit_on_error(), make("own") as a, make("driven") as b:
    a.protect_field("u", u, *where); a.restore()
    b.protect_field("v", v, *where)
    for n in range(b.begin(**counter(v)) + 1, 41):
        if control: b.step()
        if a.steps_done() < n: u += 1; a.end_step()
        if not control: b.step()
        time.sleep(0.02)
        if n == int(words[0]): os.kill(os.getpid(), signal.SIGKILL)
    a.finish(); b.finish()
tell(u.mean() + v.mean())
"""
assert start(PROGRAM, 35)[0] == 137
code, total = start(PROGRAM, -1)
verdict((code, total) == (0, "80.0"), f"the resume exits with {code}")
