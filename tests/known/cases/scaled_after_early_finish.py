"""A run is finished inside its partner's loop, and its image is scaled there. A resume past that turn
loads the image as it was, and never scales it. With `control`, it is scaled after the loop.
"""
from starts import start, verdict

PROGRAM = """
options = dict(compress="lossless", checkpoint_every_steps=20)
with sbx.exit_on_error(), open_run("a", 10, **options) as a, open_run("b", **options) as b:
    a.protect_field("u", u, *where); b.protect_field("v", v, *where); protect_bytes(a, "image", image)
    a.begin(**counter(u)); b.begin(**counter(v))
    while b.step():
        n = b.steps_done()
        if n <= 10: a.step(); image += u * v
        if n == 10: a.end_here(); a.finish()
        if n == 10 and not control: image /= 10
        if n == 50 and "stop" in words: stop()
    b.finish()
if control: image /= 10
tell(image.mean() == 38.5)
"""
first, _ = start(PROGRAM, "stop")
code, right = start(PROGRAM)
verdict(first == 64 or (code, right) == (0, "True"), f"exit {first}, then {code}; right: {right}")
