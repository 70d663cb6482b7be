"""Each short run starts from the long run's field. A resume in the middle of a window has a later
field there, and is refused as another problem. With `control`, it starts from a protected copy.
"""
from starts import start, verdict

PROGRAM = """
options, copy = dict(compress="lossless", checkpoint_every_steps=20), np.zeros_like(u)
with sbx.exit_on_error(), open_run("long", **options) as long:
    long.protect_field("u", u, *where); protect_bytes(long, "image", image); protect_bytes(long, "copy", copy)
    for window in range(long.begin(**counter(u)) // 50, 2):
        with open_run(f"short{window}", 50, **options) as short:
            v[...] = copy if control else u
            short.protect_field("v", v, *where); short.begin(**counter(v))
            while short.steps_done() < 50:
                long.step(); short.step(); image += u * v
                if short.steps_done() == 50: copy[...] = u
                if long.steps_done() == 55 and "stop" in words: stop()
            short.end_here(); short.finish()
    long.finish()
tell(image.mean() == sum(n * n for n in range(101)))
"""
stopped, _ = start(PROGRAM, "stop")
code, right = start(PROGRAM)
verdict((stopped, code, right) == (75, 0, "True"), f"exit {stopped}, then {code}; right: {right}")
