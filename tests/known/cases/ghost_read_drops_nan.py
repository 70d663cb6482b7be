"""Steps 60 to 89 add to an image from the ghosts that the step before filled, through `fmax`. That
drops the NaN which sbx has put there. The program must be refused, or give the image that it gives
with no sbx. With `control` each step fills the ghosts before it reads them.
"""
from starts import *

PROGRAM = """
w = np.zeros((3, 8, 8))
def fill():
    w[0] = w[2] = comm.sendrecv(w[1], 1 - comm.rank)
def step(n):
    if control: fill()
    if 60 <= n < 90: image[0] += np.fmax(w[0], 0)
    fill(); w[1] = (w[0] + w[2]) / 2
w[1] = 1
if words[0] == "plain":
    for n in range(100): step(n)
else:
    with sbx.exit_on_error(), open_run() as run:
        run.protect_field("w", w, *where, halo=(1, 0, 0)); run.protect_field("image", image, *where); run.no_inputs()
        run.solve(step=step, energy=lambda: float(np.sum(w[1] ** 2)))
tell(image.mean())
"""
assert start(PROGRAM, "plain") == (0, "30.0")
code, image = start(PROGRAM, "protected")
verdict(code == 64 or (code, image) == (0, "30.0"), f"exit {code}; the image is {image}, for 30")
