"""A client with no fingerprint sums an image in `after_step`, and is stopped. The user removes its
folder, edits the imaging condition, and runs again. That must start from step 0, as a new folder
does. With `control` the folder has a new name.
"""
import shutil

from nodes import verdict, work
from starts import control, start

PROGRAM = """
def after_step(n):
    np.add(image, u ** int(words[1]), out=image); time.sleep(0.01)
    if n == 20 and words[1] == "1": stop()
with sbx.exit_on_error(), open_run(words[0]) as run:
    run.protect_field("u", u, *where); protect_bytes(run, "image", image)
    run.solve(**counter(u), after_step=after_step)
tell(image.flat[0])
"""

assert start(PROGRAM, "out", 1)[0] == 75
shutil.rmtree(work / "out")
code, image = start(PROGRAM, "new" if control else "out", 2)
verdict(code == 64 or image == "338350.0", f"exit code {code}; the image is {image}, not 338350.0")
