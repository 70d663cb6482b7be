"""Two runs are stepped in turn, in a loop that ends by `steps_done`. The younger finishes, keeps
the sum of its frames and erases them. A rank is killed before the eldest's next step. What
`finish` and `keep` confirmed must be there at the next start. With `control` the kill comes after
the eldest's next save.
"""
from starts import *

PROGRAM = """
make = lambda name, steps: open_run(name, steps, checkpoint_every_steps=50, checkpoint_fingerprint=name)
def die():
    if comm.rank == 1 and words[0] == "first": os.kill(os.getpid(), signal.SIGKILL)
    comm.barrier()
with sbx.exit_on_error(), make("long", 200) as a, make("short", 120) as b:
    a.protect_field("u", u, *where); b.protect_field("v", v, *where); frames = sbx.Series(b, "frames", v.dtype, *where)
    a.begin(**counter(u)); b.begin(**counter(v))
    try: b.recall("total", image, *where); is_kept = True
    except sbx.Error: is_kept = False
    tell(f"step {b.steps_done()}, {'kept' if is_kept else 'not kept'}")
    while b.steps_done() < 120 and a.step() & b.step(): frames.append(b.steps_done(), v)
    b.finish()
    if not is_kept: b.keep("total", sum(frames.read(n) for n in frames.steps), *where); frames.erase()
    if not control: die()
    while a.step():
        time.sleep(0.02)
        if a.steps_done() == 190: die()
    a.finish(); b.recall("total", image, *where); assert (image == sum(range(121))).all()
"""
assert start(PROGRAM, "first")[0] == 137
code, found = start(PROGRAM, "again")
verdict((code, found) == (0, "step 120, kept"), f"exit {code}; the younger run was at {found}")
