"""A run on three machines goes on with two. The third's roster is damaged. Giving the command again
does not mend it, so `sbx verify` fails for good. With `control` the third has ranks again.
"""
from nodes import SBX, verdict, work
from starts import control, sh, start

PROGRAM = """
rows = 6 // comm.size; u = np.zeros((rows, 8, 8))
with sbx.exit_on_error(), open_run(compress="lossless") as run:
    run.protect_field("u", u, (6, 8, 8), ((comm.rank * rows, 0, 0), u.shape))
    run.solve(**counter(u), last_step=int(words[0]))
"""

assert start(PROGRAM, 10, ranks=3)[0] == 0
[roster] = work.glob("stores/2/**/roster")
roster.write_bytes(roster.read_bytes()[:-1])
assert start(PROGRAM, 20, ranks=3 if control else 2)[0] == 0
code = sh(SBX, "verify", "stores").returncode
verdict(code == 0, f"sbx verify exits with {code}")
