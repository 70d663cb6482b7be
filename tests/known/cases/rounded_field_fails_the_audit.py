"""Sound by finite differences, with default norms. A receiver reads one part of the split pressure,
which keeps a save's error for ever. One resume must not cost the whole run, and does not if the
fields are lossless (`control`).
"""
from starts import *

program = """
p, q, x, y = arrays = np.zeros((4, 1, 368, 368), np.float32)
i, j = np.ogrid[-184:184, -184:184]
spot, began = np.exp(-(i * i + j * j) / 9).astype(np.float32), []
def ahead(a, axis): return np.roll(a, -1, axis) - a
def behind(a, axis): return a - np.roll(a, 1, axis)
def sources(n):
    a = ((n - 40) / 8) ** 2
    return [(1 - 2 * a) * np.exp(-a) if a < 25 else 0.0]
def advance(s):
    x[...] -= ahead(p + q, 1) / 2; y[...] -= ahead(p + q, 2) / 2
    p[...] += np.float32(s[0]) * spot - behind(x, 1) / 2; q[...] -= behind(y, 2) / 2
def energy():
    whole = p.astype(float) + q
    return float(np.sum(whole**2 + x * (x - ahead(whole, 1) / 2) + y * (y - ahead(whole, 2) / 2)))
def after_step(n):
    if n == 100 and "first" in words: stop()
with sbx.exit_on_error(), open_run(steps=400, compress="always", checkpoint_copies=1) as run:
    for name, a in zip("pqxy", arrays):
        run.protect_field(name, a, a.shape, ((0, 0, 0), a.shape), **({"norm": "lossless"} if control else {}))
    run.no_inputs()
    run.solve(advance=advance, sources=sources, energy=energy, after_step=after_step, before_steps=began.append,
              traces=sbx.Traces([0, 1], lambda: [p[0, 194, 184], p[0, 144, 234]]))
tell(began)
"""
start(program, "first", ranks=1)
code, began = start(program, ranks=1)
verdict(code == 0 and "," not in began, f"exit {code}; the resume's passes began at {began}")
