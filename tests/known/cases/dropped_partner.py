"""Two runs are stepped in turn, in a loop that ends by `steps_done`. The younger is closed with no
`finish`, the eldest goes on and saves, and a rank is killed. The same command must end with the
right image. With `control` the younger is finished.
"""
from starts import *

PROGRAM = """
make = lambda name, steps: open_run(name, steps, checkpoint_every_steps=10, checkpoint_fingerprint=name)
with sbx.exit_on_error(), make("long", 100) as a:
    a.protect_field("u", u, *where); protect_bytes(a, "image", image); a.begin(**counter(u))
    with make("short", 25) as b:
        b.protect_field("v", v, *where); b.begin(**counter(v))
        while b.steps_done() < 25 and a.step() & b.step(): image += u * v
        if control: b.finish()
    while a.step():
        time.sleep(0.02)
        if a.steps_done() == int(words[0]): os.kill(os.getpid(), signal.SIGKILL)
    a.finish()
tell(image.mean())
"""
assert start(PROGRAM, 90)[0] == 137
code, image = start(PROGRAM, -1)
verdict((code, image) == (0, "5525.0"), f"exit {code}; the image is {image}, for 5525")
