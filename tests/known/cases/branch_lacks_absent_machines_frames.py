"""One of three machines has the only copy of some frames, and is absent while a new output folder
goes on from the finished run. Once it is back, that folder's run must end with 0. With `control`
it is never absent.
"""
from starts import *

os.environ["SBX_HOLDER_WAIT_S"] = "1"
PROGRAM = """
u = np.zeros((6 // comm.size, 8, 8)); where = (6, 8, 8), ((len(u) * comm.rank, 0, 0), u.shape)
with sbx.exit_on_error(), open_run(words[0], compress="lossless", checkpoint_fingerprint="shot") as run:
    run.protect_field("u", u, *where); frames = sbx.Series(run, "frames", u.dtype, *where, copies=1)
    run.solve(**counter(u), last_step=int(words[1]), after_step=lambda n: n % 10 or frames.append(n, u))
    assert (frames.read(10) == 10).all()
"""
assert start(PROGRAM, "first", 20, ranks=3)[0] == 0
start(PROGRAM, "second", 40, ranks=3 if control else 2)
code, _ = start(PROGRAM, "second", 40, ranks=3)
verdict(code == 0, f"with all machines back, the new folder exits with {code}")
