"""A loop on `end_step` updates its field, steps a driven run, adds to an image that is a field too,
and calls `end_step`. After a kill the field must be right, or the job be refused. With `control`
the driven run steps first.
"""
from starts import *

PROGRAM = """
make = lambda name: open_run(name, 40, checkpoint_every_steps=10, checkpoint_fingerprint=name)
with sbx.exit_on_error(), make("own") as a, make("driven") as b:
    a.protect_field("u", u, *where); a.protect_field("image", image, *where); first = a.restore()
    b.protect_field("v", v, *where); b.begin(**counter(v))
    for n in range(first, 40):
        if control: b.step()
        u += 1
        if not control: b.step()
        image += u * v; a.end_step(); time.sleep(0.02)
        if n == int(words[0]): os.kill(os.getpid(), signal.SIGKILL)
    a.finish(); b.finish()
tell(u.mean())
"""
assert start(PROGRAM, 35)[0] == 137
code, field = start(PROGRAM, -1)
verdict(code == 64 or field == "40.0", f"exit {code}; the field is {field}, for 40")
