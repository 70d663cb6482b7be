"""A lossy leapfrog `step(n)` on 128^3 nodes has every default for memory. It has three memory variables for attenuation,
and a filter every 20 steps. The arguments `no_attenuation` and `no_filter` leave those out.

Right: the ranks' peak memory, less that of idle ranks, is within 1.5 times that of the uncompressed run (X10).
The control is `validated`, so it has no sum.
"""
import resource
import sys
import tempfile

from _ranks import CONTROL, IS_RANK, start


def megabytes(compress):
    with tempfile.TemporaryDirectory() as work:
        code, output = start(2, work, limit_s=400, COMPRESS=compress)
    print(output)
    return float(output.split()[-1]) if code == 0 else sys.exit(f"ended with {code}")


if not IS_RANK:
    raw, lossy = megabytes("off"), megabytes("always")
    print(f"{lossy:.0f} MB against {raw:.0f} uncompressed: {lossy / raw:.2f} times")
    sys.exit(lossy > 1.5 * raw)
from _box import WORK, comm, np, os, sbx

GRID, FILTERS = (128,) * 3, "no_filter" not in sys.argv
RATES = [0.03, 0.1, 0.3] if "no_attenuation" not in sys.argv else []


def step(n):
    laplacian.apply(u, force)
    for i in range(0, len(u), 4):  # A few planes at a time, so that NumPy's temporaries are small.
        at = slice(i, i + 4)
        for rate, variable in zip(RATES, memory):
            force[at] -= 0.002 * (v[at] - variable[at])
            variable[at] += rate * (v[at] - variable[at])
        v[at] += 0.08 * force[at]
        u[at] += v[at]
        if FILTERS and n % 20 == 0:
            for a in u[at], v[at]:
                a += 0.01 * (np.roll(a, 1, 1) + np.roll(a, -1, 1) - 2 * a)


def energy():
    laplacian.apply(u, force)
    return float(sum(np.sum(b * b / 0.08 - (a - b) * f, dtype=float) for a, b, f in zip(u, v, force)))


def peak():
    return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024 / 1e6


with sbx.exit_on_error(), sbx.Run(comm, steps=140, compress=os.environ["COMPRESS"], checkpoint_folder=WORK / "out",
                                  checkpoint_every_steps=100, validated=CONTROL, progress=False) as run:
    idle = peak()
    box = run.decompose(GRID, "fft")
    u, v, force, *memory = (np.zeros(box.extent, np.float32) for _ in range(3 + len(RATES)))
    y, z = np.ix_(np.arange(box.extent[1]), np.arange(box.extent[2]))
    for i in range(len(u)):
        u[i] = np.sin(np.pi / 64 * (11 * (i + box.origin[0]) + 7 * y)) * np.cos(np.pi / 64 * 9 * z)
    laplacian = run.plan_fft(np.float32, GRID, [1.0] * 3, box).plan_laplacian()
    for number, array in enumerate([u, v, *memory]):
        run.protect_field(f"array {number}", array, GRID, box)
    run.solve(step, energy)
    told, used = run.statistics(), comm.allreduce(peak() - idle)
if comm.rank == 0:
    print(f"verdict {told.verdict.tier}, {told.bytes_raw / told.bytes_sent:.1f} times fewer bytes, MB: {used:.1f}")
