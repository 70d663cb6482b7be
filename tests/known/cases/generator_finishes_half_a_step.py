"""A generator holds the run, and calls `finish` in a `finally`. The loop over it raises after step
55, before it has added that step's term to its image. The same command must then give the right
image, or be refused. With `control` the generator calls `finish` only after its last step.
"""
from starts import *

PROGRAM = """
def steps(run):
    try:
        while run.step(): yield run.steps_done()
    finally:
        if not control or run.steps_done() == 100: run.finish()
with sbx.exit_on_error(), open_run(checkpoint_every_steps=10) as run:
    run.protect_field("u", u, *where); protect_bytes(run, "image", image); run.begin(**counter(u))
    for n in steps(run):
        if n == int(words[0]): raise OSError("an input could not be read")
        image += u
tell(image.mean())
"""
start(PROGRAM, 55)
code, image = start(PROGRAM, -1)
verdict(
    code == 64 or (code, image) == (0, "5050.0"), f"exit {code}; the image is {image}, for 5050"
)
