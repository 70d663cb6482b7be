"""A forward run's last frame is read into memory before the backward Run is made, which sums it into
an image. The forward run is corrected, and its folder removed. The image must be the new one, or be
refused. With `control` the backward Run is made first.
"""
from starts import *
import shutil

program = """
del os.environ["SBX_STORE"]
with sbx.exit_on_error(), open_run("forward") as forward:
    forward.protect_field("u", u, *where); frames = sbx.Series(forward, "u", u.dtype, *where, bound=0)
    forward.solve(**{**counter(u), "sources": lambda n: [float(words[0])]}, after_step=lambda n: frames.append(n, u))
    early = open_run("backward") if control else None
    frame = frames.read(100)
    with early or open_run("backward") as backward:
        backward.protect_field("v", v, *where); protect_bytes(backward, "image", image)
        backward.solve(**counter(v), after_step=lambda n: np.add(image, frame, out=image))
tell(round(image.mean()))
"""
start(program, 1)
shutil.rmtree(work / "forward")
code, image = start(program, 2)
verdict(code == 64 or image == "20000", f"exit {code}; the image is {image}, and should be 20000")
