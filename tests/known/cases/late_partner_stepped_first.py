"""A run that joins late is stepped above its partner. The calls are those of a loop that the partner
leads, so the cuts are in the middle of a turn, and the resume is refused. With `control`, it is
stepped below.
"""
from starts import start, verdict

PROGRAM = """
options = dict(compress="lossless", checkpoint_every_steps=20)
with sbx.exit_on_error(), open_run("a", **options) as a, open_run("b", 97, **options) as b:
    a.protect_field("u", u, *where); b.protect_field("v", v, *where); protect_bytes(a, "image", image)
    first = a.begin(**counter(u)); b.begin(**counter(v))
    for n in range(first, 100):
        if control: a.step()
        if n >= 3: b.step()
        if not control: a.step()
        image += u * v
        if n == 50 and "stop" in words: stop()
    a.end_here(); b.end_here(); a.finish(); b.finish()
tell(image.mean() == sum(n * (n + 3) for n in range(98)))
"""
stopped, _ = start(PROGRAM, "stop")
code, right = start(PROGRAM)
verdict((stopped, code, right) == (75, 0, "True"), f"exit {stopped}, then {code}; right: {right}")
