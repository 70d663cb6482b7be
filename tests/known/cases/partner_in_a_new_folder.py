"""A migration has finished. Its source then gets another wavelet and a new folder, and the loop
steps each run only while that has steps left. The image must be the new one, or the start be
refused. With `control` both runs get new folders.
"""
from starts import *

PROGRAM = """
make = lambda name: open_run(name, 30, checkpoint_every_steps=10, checkpoint_fingerprint=name)
with sbx.exit_on_error(), make("source" + words[0]) as a, make("receiver" + words[0] * control) as b:
    a.protect_field("u", u, *where); a.begin(**counter(u) | dict(sources=lambda n: [float(words[0])]))
    b.protect_field("v", v, *where); protect_bytes(b, "image", image); b.begin(**counter(v))
    while a.steps_done() < 30:
        a.step()
        if b.steps_done() < 30: b.step(); image += u * v
    a.finish(); b.finish()
tell(image.mean())
"""
assert start(PROGRAM, 1) == (0, "9455.0")
code, image = start(PROGRAM, 2)
verdict(code == 64 or image == "18910.0", f"exit {code}; the image is {image}, for 18910")
