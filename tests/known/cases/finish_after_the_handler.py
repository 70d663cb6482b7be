"""A held loop raises after step 55, before it has added that step's term to its image. The program
handles the error, and then calls `finish`. The same command must give the right image, or be
refused. With `control` it does not call `finish` after the error.
"""
from starts import *

PROGRAM = """
with sbx.exit_on_error(), open_run(checkpoint_every_steps=10) as run:
    run.protect_field("u", u, *where); protect_bytes(run, "image", image); run.begin(**counter(u))
    try:
        while run.step():
            if run.steps_done() == int(words[0]): raise OSError("an input could not be read")
            image += u
    except OSError: pass
    if not control or run.steps_done() == 100: run.finish()
tell(image.mean())
"""
start(PROGRAM, 55)
code, image = start(PROGRAM, -1)
verdict(
    code == 64 or (code, image) == (0, "5050.0"), f"exit {code}; the image is {image}, for 5050"
)
