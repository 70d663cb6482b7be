"""A loop on `end_step` has a field that is 0 but for a plane, which moves one cell a step. It
swaps no arrays, and must not be refused. With `control` the background changes too.
"""
from starts import *

PROGRAM = """
w = np.zeros((12, 12, 12)); w[:, :, 0] = 1
with sbx.exit_on_error(), open_run(steps=40, checkpoint_fingerprint="shot") as run:
    run.protect_field("w", w, (24, 12, 12), ((12 * comm.rank, 0, 0), w.shape))
    for step in range(run.restore(), 40): w[...] = np.roll(w, 1, 2) + control; run.end_step()
    run.finish()
"""
code, _ = start(PROGRAM)
verdict(code == 0, f"exit {code}")
