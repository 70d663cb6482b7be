"""A loop on `end_step` keeps its levels in `ring[n % 3]`, where n is what `restore` returns. It is
resumed at step 13, and must end as an unbroken run does, or be refused. With `control` it is
resumed at step 12.
"""
from starts import *

PROGRAM = """
ring, n = np.zeros((3, *u.shape)), 0
with sbx.exit_on_error(), open_run(checkpoint_fingerprint="shot") as run:
    run.protect_field("u", lambda: ring[n % 3], *where)
    n = run.restore()
    while n < int(words[0]): ring[(n + 1) % 3] = ring[n % 3] + 1; n += 1; run.end_step()
    run.finish()
tell(ring[n % 3].mean())
"""
assert start(PROGRAM, 12 if control else 13)[0] == 0
code, value = start(PROGRAM, 30)
verdict(code == 64 or (code, value) == (0, "30.0"), f"exit {code}; u is {value}, for 30")
