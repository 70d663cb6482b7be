"""A driven run takes turns with a loop on `end_step`, whose image gets its term before the turn's
`step`. library.md says that such a resume is refused. The image has a bound of its own. After a stop
the same command must be refused, or give the right image. With `control` the image has no bound.
"""
from starts import start, verdict

PROGRAM = """
pattern = 2 + np.sin(np.arange(64.0) / 9).reshape(v.shape)
with (sbx.exit_on_error(), open_run("a", 40, checkpoint_every_steps=10, checkpoint_fingerprint="a") as a,
      open_run("b", 40, checkpoint_every_steps=10, checkpoint_fingerprint="b") as b):
    a.protect_field("u", u, *where); b.protect_field("v", v, *where)
    b.protect_field("image", image, *where, **({} if control else dict(norm="l2", bound=1e-4)))
    a.begin(**counter(u)); first = b.restore()
    b.calibrate(lambda n: np.add(v, 1, out=v), lambda: float(np.sum(v * v)), last_step=40)
    for n in range(first, 40):
        image += pattern * u
        a.step()
        v += 1; b.end_step(float(np.sum(v * v))); time.sleep(0.03)
        if n == 15 and words[0] == "first": stop()
    a.finish(); b.finish()
tell(round((image / pattern).mean()))
"""
first, _ = start(PROGRAM, "first")
code, image = start(PROGRAM, "again")
verdict(
    first == 75 and (code == 64 or (code, image) == (0, "780")),
    f"exit {first}, then {code}; the image is {image or 'missing'}, and should be 780",
)
