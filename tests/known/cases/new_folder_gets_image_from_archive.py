"""A client with no fingerprint and a fixed archive sums an image in `after_step`. The user edits
the imaging condition and gives a new output folder, while the first is still there. That must
start from step 0. With `control` there is no archive.
"""
from nodes import verdict
from starts import start

PROGRAM = """
with sbx.exit_on_error(), open_run(words[0], checkpoint_archive=None if control else "a") as run:
    run.protect_field("u", u, *where); protect_bytes(run, "image", image)
    run.solve(**counter(u), after_step=lambda n: np.add(image, u ** int(words[1]), out=image))
tell(image.flat[0])
"""

assert start(PROGRAM, "linear", 1) == (0, "5050.0")
code, image = start(PROGRAM, "squared", 2)
verdict(code == 64 or image == "338350.0", f"exit code {code}; the image is {image}, not 338350.0")
