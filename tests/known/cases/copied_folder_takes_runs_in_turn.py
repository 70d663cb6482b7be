"""Two runs were stepped in turn, and have finished. Their output folders are copied, and the
copies are extended. The originals must keep their results. With `control` the runs are stepped one
after the other.
"""
from starts import *

PROGRAM = """
make = lambda name: open_run(f"{words[0]}/{name}", checkpoint_fingerprint=name)
with sbx.exit_on_error(), make("a") as a, make("b") as b:
    a.protect_field("u", u, *where); b.protect_field("u", v, *where)
    if control:
        for run, w in (a, u), (b, v): run.solve(**counter(w), last_step=int(words[1]))
    else:
        for run, w in (a, u), (b, v): run.begin(**counter(w), last_step=int(words[1]))
        while a.step() & b.step(): pass
        b.finish(); a.finish()
"""
assert start(PROGRAM, "out", 20)[0] == 0
sh("cp", "-r", "out", "copy")
code, _ = start(PROGRAM, "copy", 40)
steps = [u if u is None else u.max() for u in map(exported, ("out/a", "out/b"))]
verdict(steps == [20, 20], f"exit {code}; the originals had step 20, and have {steps}")
