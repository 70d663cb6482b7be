"""A backward run sums a forward run's kept array into an image, and is stopped. The forward run then
gets more steps, which replace that array. The image must be the new array's, or be refused. With
`control` the backward run had finished.
"""
from starts import *

program = """
with sbx.exit_on_error(), open_run("forward", steps=int(words[0])) as forward:
    forward.protect_field("u", u, *where)
    forward.solve(**counter(u), after_step=lambda n: n % 10 or forward.keep("last", u, *where))
    with open_run("backward") as backward:
        backward.protect_field("v", v, *where); protect_bytes(backward, "image", image)
        last = 0 * u; forward.recall("last", last, *where)
        def after_step(n):
            np.add(image, last, out=image); time.sleep(0.005)
            if words[0] == "10" and n == 5 and not control: stop()
        backward.solve(**counter(v), after_step=after_step)
tell(round(image.mean()))
"""
start(program, 10)
code, image = start(program, 20)
verdict(code == 64 or image == "2000", f"exit {code}; the image is {image}, and should be 2000")
