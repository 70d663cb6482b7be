"""Each short run protects a clock, which is set from the window's number. It equals what the window
before left, and is refused as a sum that is handed on. With `control`, the long run protects it.
"""
from starts import start, verdict

PROGRAM = """
options, clock = dict(compress="lossless", checkpoint_every_steps=20), np.zeros_like(u)
with sbx.exit_on_error(), open_run("long", **options) as long:
    long.protect_field("u", u, *where); protect_bytes(long, "image", image)
    if control: protect_bytes(long, "clock", clock)
    for window in range(long.begin(**counter(u)) // 50, 2):
        with open_run(f"short{window}", 50, **options) as short:
            v[...] = 0
            if not control: clock[...] = 100 * window; protect_bytes(short, "clock", clock)
            short.protect_field("v", v, *where); short.begin(**counter(v))
            while short.steps_done() < 50:
                long.step(); short.step(); clock += 2; image += u * clock
            short.end_here(); short.finish()
    long.finish()
tell(image.mean() == sum(2 * n * n for n in range(101)))
"""
code, right = start(PROGRAM)
verdict((code, right) == (0, "True"), f"exit {code}; right: {right}")
