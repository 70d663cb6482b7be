"""A loop on `end_step` with no `calibrate` adds to a whole image in every second step. It swaps no
arrays, and must not be refused. With `control` it adds in every step.
"""
from starts import *

PROGRAM = """
with sbx.exit_on_error(), open_run(steps=40, checkpoint_fingerprint="shot") as run:
    run.protect_field("u", u, *where); run.protect_field("image", image, *where)
    for n in range(run.restore(), 40): u += 1; image += u * (control or n % 2 == 0); run.end_step()
    run.finish()
"""
code, _ = start(PROGRAM)
verdict(code == 0, f"exit {code}")
