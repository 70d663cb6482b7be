"""A step(n) holds one node to a Ricker wavelet for its first 10 steps, and adds the wavelet there
throughout. A trial of 50 steps is then given 100, which must be accepted.
With `control` the trial has 70 steps, so that it covers the whole wavelet.
"""
from starts import *

program = """
def lap(a): return sum(np.roll(a, s, x) for s in (1, -1) for x in (1, 2)) - 4 * a
def step(n):
    q = (0.12 * (n - 30))**2; a = (1 - 2 * q) * np.exp(-q)
    v[...] += 0.2 * lap(u); v[0, 4, 4] += a; u[...] += v
    if n < 10: u[0, 4, 4] = a
with sbx.exit_on_error(), open_run(steps=int(words[0])) as run:
    for name, a in ("u", u), ("v", v): run.protect_field(name, a, *where)
    run.solve(step, lambda: float(np.sum(v * v / 0.2 - u * lap(u - v))))
"""
codes = [start(program, steps)[0] for steps in (70 if control else 50, 100)]
verdict(codes == [0, 0], f"exit codes {codes}")
