"""Step 90 adds to an image from the ghosts that step 10 filled, through `fmax`. The run is resumed
at step 50 with a wider halo, so they are NaN, which that drops. The program must be refused, or give
the image of an unbroken run. With `control` the halo keeps its width.
"""
from starts import *

PROGRAM = """
last_step, width = int(words[0]), 1 if control else int(words[1])
w = np.zeros((1 + 2 * width, 8, 8))
def step(n):
    w[width] += 1
    if n == 10: w[width - 1] = comm.sendrecv(w[width], 1 - comm.rank)
    if n == 90: image[0] += np.fmax(w[width - 1], 0)
with sbx.exit_on_error(), open_run() as run:
    run.protect_field("w", w, *where, halo=(width, 0, 0)); run.protect_field("image", image, *where); run.no_inputs()
    run.solve(step=step, energy=lambda: float(np.sum(w[width] ** 2)), last_step=last_step)
tell(image.mean())
"""
assert start(PROGRAM, 50, 1) == (0, "0.0")
code, image = start(PROGRAM, 100, 2)
verdict(code == 64 or (code, image) == (0, "11.0"), f"exit {code}; the image is {image}, for 11")
