"""A finished lossy run is started again with a lower tolerance, by mistake, and is stopped after
its first save. The finished result must still be there. With `control` that start has a new output
folder.
"""
from starts import *

PROGRAM = """
N = 32; rows, columns = ((16 * comm.rank, 0, 0), (16, N, N)), ((0, 16 * comm.rank, 0), (N, 16, N))
x, y, z = np.ogrid[16 * comm.rank : 16 * comm.rank + 16, :N, :N]
u, lines = np.cos(2 * np.pi * x / N) * np.cos(0.01 * (N * y + z)), np.zeros(columns[1])
with sbx.exit_on_error(), open_run(words[0], tolerance=float(words[1]), compress="always", checkpoint_every_steps=20) as run:
    there = run.plan_transpose(u.dtype, rows, columns); back = run.plan_reverse(there)
    run.protect_field("u", u, (N, N, N), rows)
    def advance(_): there.exchange(u, lines); back.exchange(np.roll(lines, 1, 0), u)
    def after_step(n):
        if n == int(words[2]): stop()
    run.solve(advance=advance, energy=lambda: float(np.sum(u * u)), after_step=after_step)
"""
assert start(PROGRAM, "out", 1e-2, -1)[0] == 0
before = exported("out")
code, _ = start(PROGRAM, "new" if control else "out", 1e-6, 45)
after = exported("out")
is_there = after is not None and (before == after).all()
verdict(is_there, f"exit {code}; the finished result is {'there' if is_there else 'gone'}")
