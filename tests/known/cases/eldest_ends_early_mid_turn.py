"""Two runs are stepped in turn. The eldest is finished short of its last step, before that turn's
term is added to the other's image, and a rank is killed just then. The same command must end with the
right image. With `control` the term is added first.
"""
from starts import *

PROGRAM = """
make = lambda name: open_run(name, 40, checkpoint_fingerprint=name)
with sbx.exit_on_error(), make("source") as a, make("receiver") as b:
    a.protect_field("u", u, *where); a.begin(**counter(u))
    b.protect_field("v", v, *where); protect_bytes(b, "image", image); b.begin(**counter(v))
    while b.step():
        n = b.steps_done()
        if n <= 20: a.step()
        if n == 20 and not control: a.finish()
        if n <= 20: image += u * v
        if n == 20 and control: a.finish()
        if n == int(words[0]): time.sleep(0.3); os.kill(os.getpid(), signal.SIGKILL)
    b.finish()
tell(image.mean())
"""
assert start(PROGRAM, 20)[0] == 137
code, image = start(PROGRAM, -1)
if code == 70:
    code, image = start(PROGRAM, -1)
verdict((code, image) == (0, "2870.0"), f"exit {code}; the image is {image}, for 2870")
