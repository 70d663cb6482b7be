"""Each rank keeps a log of its own as `Bytes`, which has grown larger than its box. The ranks then
get each other's boxes, and must resume. With `control` the log is declared to fit any box.
"""
from starts import *

PROGRAM = """
log = bytearray()
with sbx.exit_on_error(), open_run(steps=80, checkpoint_fingerprint="shot") as run:
    run.protect_field("u", u, where[0], (((comm.rank + int(words[0])) % 2, 0, 0), u.shape))
    run.protect_bytes("log", lambda: bytes(log), log.extend, fits_any_box=control)
    for n in range(run.restore(), 80): u += 1; log += b"%d: %d," % (comm.rank, n); run.end_step()
    run.finish()
"""
assert start(PROGRAM, 0)[0] == 0
code, _ = start(PROGRAM, 1)
verdict(code == 0, f"the resume exits with {code}")
