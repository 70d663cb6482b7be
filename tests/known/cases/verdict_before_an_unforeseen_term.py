"""Two runs take turns. The eldest is lossy, and its image gets a term in every second turn. The other
is finished before the last term, and a rank is killed just then. The same command must end with all
terms. With `control` every turn has one.
"""
from starts import *

PROGRAM = """
u += np.random.default_rng(comm.rank).normal(size=u.shape)
make = lambda name, level: open_run(name, 40, compress=level, checkpoint_every_steps=10, checkpoint_fingerprint=name)
with sbx.exit_on_error(), make("a", "always") as a, make("b", "off") as b:
    there = a.plan_alltoallv(u.dtype, comm, [32, 32], [0, 32], [32, 32], [0, 32])
    a.protect_field("u", u, *where); protect_bytes(a, "image", image)
    a.begin(advance=lambda _: there.exchange(0.9995 * u, u), energy=lambda: float(np.sum(u * u)))
    b.protect_field("v", v, *where); b.begin(**counter(v))
    while a.steps_done() < 40:
        a.step(); b.step()
        if b.steps_done() == 40: b.finish()
        if a.steps_done() == int(words[0]): os.kill(os.getpid(), signal.SIGKILL)
        if control or a.steps_done() % 2 == 0: image += 1 if control else 2
    a.finish()
tell(image.mean())
"""
assert start(PROGRAM, 40)[0] == 137
code, image = start(PROGRAM, -1)
if code == 70:
    code, image = start(PROGRAM, -1)
verdict((code, image) == (0, "40.0"), f"exit {code}; the image is {image}, for 40")
