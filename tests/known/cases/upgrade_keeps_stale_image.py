"""A quick migration was finished under 0.3; `migration-0.3.tar.xz` has the folders that this
file's `migrate` left. After the upgrade the same command asks for compress="lossless". The forward
run is taken again, and so must be the exact backward run, which summed its frames into an image.
With `control` the quick run is of this version.
"""
from starts import *
import numpy as np

PROGRAM = """
N, STEPS = 16, 200
first, end = N * comm.rank // comm.size, N * (comm.rank + 1) // comm.size
rows, columns = sbx.Box((first, 0, 0), (end - first, N, N)), sbx.Box((0, first, 0), (N, end - first, N))
x, y, z = np.ogrid[first:end, :N, :N]
def strings(run, u):
    v, force, lines = np.zeros_like(u), np.zeros_like(u), np.zeros(columns.extent)
    there = run.plan_transpose(u.dtype, rows, columns); back = run.plan_reverse(there)
    run.protect_field("u", u, (N, N, N), rows); run.protect_field("v", v, (N, N, N), rows)
    def find_force():
        there.exchange(u, lines)
        back.exchange(0.25 * (np.roll(lines, 1, 0) + np.roll(lines, -1, 0)) - 0.51 * lines, force)
    def advance(amplitudes): find_force(); v[...] += force; u[...] += v
    def energy(): find_force(); return float(np.sum(v**2 - (u - v) * force) / 2)
    return dict(advance=advance, energy=energy)
del os.environ["SBX_STORE"]
make = lambda name, compress: open_run(f"{words[0]}/{name}", STEPS, tolerance=0.05, compress=compress, checkpoint_every_steps=100)
with sbx.exit_on_error(), make("forward", words[1]) as forward:
    u = np.cos(2 * np.pi * x / N) * np.cos(0.01 * (N * y + z))
    frames = sbx.Series(forward, "u", u.dtype, (N, N, N), rows)
    forward.solve(**strings(forward, u), after_step=lambda n: n % 100 or frames.append(n, u))
    with make("backward", "lossless") as backward:
        w = np.cos(4 * np.pi * x / N) * np.cos(0.02 * (N * y + z)); image = np.zeros_like(w)
        protect_bytes(backward, "image", image)
        backward.begin(**strings(backward, w), before_steps=lambda n: n or image.fill(0))
        while True:
            while backward.step():
                if backward.steps_done() % 100 == 0: image += frames.read(STEPS + 100 - backward.steps_done()) * w
            if backward.audit(): break
        backward.finish()
if comm.rank == 0: np.save(f"{words[0]}/image.npy", image)
"""


def migrate(folder, compress):
    return start(PROGRAM, folder, compress)[0], np.load(work / folder / "image.npy")


migrate("out", "always") if control else unpack("migration-0.3.tar.xz")
quick, (_, truth) = np.load(work / "out/image.npy"), migrate("truth", "lossless")
assert not np.array_equal(quick, truth)
code, image = migrate("out", "lossless")
error = np.linalg.norm(image - truth) / np.linalg.norm(truth)
verdict(code == 0 and error < 1e-12, f"exit {code}; the lossless image is off by {error:.2g}")
