"""A loop with no Turns is saved and killed within its first turn, before any refusal. It is then
given its Turns, and keeps its fingerprints. It must be refused, or give the right image. With
`control` it is not killed, and so is refused first.
"""
from starts import *

PROGRAM = """
make = lambda name, steps: open_run(name, steps, checkpoint_fingerprint=name)
with sbx.exit_on_error(), make("quick", 30) as a, make("slow", 10) as b:
    a.protect_field("u", u, *where); a.no_inputs(); protect_bytes(a, "image", image); a.begin(**counter(u))
    b.protect_field("v", v, *where); b.no_inputs(); b.begin(**counter(v))
    goes_on = sbx.Turns(a, b).next if words[0] == "mended" else lambda: b.steps_done() < 10
    while goes_on():
        for _ in range(3):
            a.step()
            if a.steps_done() == 2: a.save_next()
        if words[0] == "undeclared" and not control: comm.Barrier(); os._exit(9)
        b.step(); image += u * v
    a.finish(); b.finish()
tell(image.mean())
"""
assert start(PROGRAM, "undeclared")[0] != 0
code, image = start(PROGRAM, "mended")
verdict(code == 64 or (code, image) == (0, "1155.0"), f"exit {code}; the image is {image}, for 1155")
