"""A float32 memory array has energy, and the coefficient `1 - exp(-dt / tau)`. At the resume `exp` has
another last digit, as it may on another CPU. The run must go on. With `control` it has the same.
"""
from starts import *

program = """
u, v = np.zeros((2, 1, 8, 8), np.float32); u += 1
keep = np.exp(np.float32(-1e-4))
if words[0] == "200" and not control: keep = np.nextafter(keep, np.float32(1))
def advance(amplitudes):
    change = (1 - keep) * (u - v); u[...] -= change; v[...] += change
with sbx.exit_on_error(), open_run(steps=50_000) as run:
    run.protect_field("u", u, *where); run.protect_field("v", v, *where)
    run.solve(advance=advance, energy=lambda: float(np.sum(u * u + v * v)), last_step=int(words[0]))
"""
codes = [start(program, steps)[0] for steps in (100, 200)]
verdict(codes == [0, 0], f"exit codes {codes}")
