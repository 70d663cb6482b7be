"""One run takes three steps in each turn, and another takes one. The program has no Turns, so it is
refused as the second steps. By then the first has been saved at its step 2, within the turn. The
program is mended with Turns, and keeps its folders. It must be refused, or give the right image.
With `control` no save is due in the first turn.
"""
from starts import *

PROGRAM = """
make = lambda name, steps: open_run(name, steps, checkpoint_every_steps=6 if control else 2)
with sbx.exit_on_error(), make("quick", 30) as a, make("slow", 10) as b:
    a.protect_field("u", u, *where); a.no_inputs(); protect_bytes(a, "image", image); a.begin(**counter(u))
    b.protect_field("v", v, *where); b.no_inputs(); b.begin(**counter(v))
    goes_on = sbx.Turns(a, b).next if words[0] == "mended" else lambda: b.steps_done() < 10
    while goes_on():
        for _ in range(3):
            a.step()
            if a.steps_done() == 2 and not control: a.save_next()  # So that no race decides.
        b.step(); image += u * v
    a.finish(); b.finish()
tell(image.mean())
"""
assert start(PROGRAM, "undeclared")[0] == 64
code, image = start(PROGRAM, "mended")
verdict(code == 64 or (code, image) == (0, "1155.0"), f"exit {code}; the image is {image}, for 1155")
