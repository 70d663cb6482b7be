"""A loop on `end_step` fills its ghost cells after each step, and its step reads them. It runs and
saves, so the same command must resume it. With `control` the step fills them too.
"""
from starts import *

PROGRAM = """
w = np.ones((3, 8, 8))
def fill(): w[0] = w[2] = comm.sendrecv(w[1], 1 - comm.rank)
def step(n):
    if control: fill()
    w[1] += 0.02 * (w[0] + w[2] - 3 * w[1])
with sbx.exit_on_error(), open_run(checkpoint_fingerprint="shot") as run:
    run.protect_field("w", w, *where, halo=(1, 0, 0))
    done = run.restore()
    run.calibrate(step, lambda: float(np.sum(w[1] ** 2)), last_step=100)
    for n in range(done, int(words[0])):
        step(n); fill(); run.end_step()
    run.finish()
"""
codes = [start(PROGRAM, last_step)[0] for last_step in (50, 100)]
verdict(codes in ([0, 0], [64, 64]), f"the two starts exit with {codes}")
