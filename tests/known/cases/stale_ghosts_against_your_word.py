"""A program calls `no_stale_ghosts`, but its output reads ghost cells that it last filled in step 5, and drops NaN. A resume
on other boxes must be refused, or give the same output. With `control` it leaves that call out.
"""
from starts import *

PROGRAM = """
padded = np.zeros((6 // comm.size, 8, 10)); u = padded[:, :, 1:-1]
def body(n):
    if n == 5: padded[:, :, 0] = u[:, :, -1]
    tell(np.fmax(padded[0, 0, 0], 0))
with sbx.exit_on_error(), open_run(compress="lossless") as run:
    run.protect_field("u", padded, (6, 8, 8), ((comm.rank * len(u), 0, 0), u.shape), halo=(0, 0, 1)); run.no_inputs()
    if not control: run.no_stale_ghosts()
    run.solve(**counter(u), after_step=body, last_step=int(words[0]))
"""
assert start(PROGRAM, 10) == (0, "5.0")
code, output = start(PROGRAM, 20, ranks=3)
verdict(code == 64 or (code, output) == (0, "5.0"), f"exit {code}; the output is {output}, for 5.0")
