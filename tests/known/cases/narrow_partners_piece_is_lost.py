"""A run on four ranks is stepped in turn with one on two of them. All copies of one piece of the
narrow run's newest checkpoint are lost. Both must go back to the checkpoint before, within two
starts. With `control` one copy stays.
"""
from starts import *

PROGRAM = """
del os.environ["SBX_STORE"]
half = comm.Split(comm.rank // 2)
with sbx.exit_on_error():
    make = lambda name, ranks: open_run(name, 40, ranks, compress="lossless", checkpoint_every_steps=10, checkpoint_fingerprint=name)
    a, b = make("wide", comm), make(f"narrow{comm.rank // 2}", half)
    a.protect_field("u", u, *where); b.protect_field("v", v, (2, 8, 8), ((half.rank, 0, 0), v.shape))
    a.begin(**counter(u)); b.begin(**counter(v))
    while a.step() & b.step() and (words[0] == "again" or a.steps_done() < 25): time.sleep(0.1)
    if words[0] == "again": b.finish(); a.finish(); assert (u == 40).all() and (v == 40).all()
    del a, b
"""
assert start(PROGRAM, "first", ranks=4)[0] == 0
copies = list(work.glob("narrow0/store-*/checkpoints/*/*-step20-rank1.piece"))
assert copies
for copy in copies[control:]:
    copy.unlink()
code = start(PROGRAM, "again", ranks=4)[0] and start(PROGRAM, "again", ranks=4)[0]
verdict(code == 0, f"the second start after the loss exits with {code}")
