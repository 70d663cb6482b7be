"""A solver protects a wave pair, and works `c2_dt2` out from the step's number. 0.3 took its first
100 steps; `pair-0.3.tar.xz` has the folders that the first call below left. It must resume.
With `control` both starts are of this version.
"""
from starts import *

PROGRAM = """
del os.environ["SBX_STORE"]
u += np.sin(np.pi * np.arange(8) / 4)
previous, c2 = np.roll(u, 1, 2), np.full_like(u, 0.5)
lap = lambda a: np.roll(a, 1, 2) + np.roll(a, -1, 2) - 2 * a
def step(n):
    c2[...] = 0.5 - n / 2000
    u[...], previous[...] = 2 * u - previous + c2 * lap(u), u.copy()
energy = lambda: float(np.sum((u - previous) ** 2 / 0.5 - u * lap(previous)))
with sbx.exit_on_error(), open_run(steps=200, compress="lossless", checkpoint_fingerprint="slowing") as run:
    run.protect_wave_pair("w", u, previous, c2, *where, (1, 1, 1), 1)
    run.solve(step, energy, last_step=int(words[0]))
"""
if control:
    assert start(PROGRAM, 100)[0] == 0
else:
    unpack("pair-0.3.tar.xz")
code, _ = start(PROGRAM, 200)
verdict(code == 0, f"the resume exits with {code}")
