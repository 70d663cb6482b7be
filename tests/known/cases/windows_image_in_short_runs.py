"""The short runs protect an image of all windows. A resume at a window's start skips the runs that
hold it, and the earlier terms are lost. With `control`, the long run protects it.
"""
from starts import start, verdict

PROGRAM = """
options = dict(compress="lossless", checkpoint_every_steps=1000)
with sbx.exit_on_error(), open_run("long", **options) as long:
    long.protect_field("u", u, *where)
    if control: protect_bytes(long, "image", image)
    for window in range(long.begin(**counter(u)) // 50, 2):
        with open_run(f"short{window}", 50, **options) as short:
            v[...] = 0; short.protect_field("v", v, *where)
            if not control: protect_bytes(short, "image", image)
            short.begin(**counter(v))
            if window == 1 and "fail" in words: os._exit(9)
            while short.steps_done() < 50:
                long.step(); short.step(); image += u
            short.end_here(); short.finish()
    long.finish()
tell(image.mean() == 5050)
"""
first, _ = start(PROGRAM, "fail")
code, right = start(PROGRAM)
verdict(first == 64 or (code, right) == (0, "True"), f"exit {first}, then {code}; right: {right}")
