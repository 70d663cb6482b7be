"""A solver plans a gather to rank 0, for its snapshots, before its FFT. Four ranks share a link,
at 150 MB/s each.

`auto` times the link with the pattern of the first plan, for good. A gather has the shared link
to itself, so it reads four times too fast, and the run stays raw. It is right if the run is
compressed, as the manual says for such a link. With `control` the gather is planned after the
FFT.
"""
from launch import launch

launch(4, may_refuse=False)
from client import *
import time

G, C2 = (96, 96, 64), np.float32(0.06)
box = slabs(*G)[0]
x, y, z = np.ix_(*[np.arange(at, at + count) * 2 * np.pi / n for at, count, n in zip(*box, G)])
u = (np.sin(9 * x + 7 * y) * np.cos(5 * z)).astype(np.float32)
v, force = 0 * u, 0 * u


def advance(amplitudes):
    laplacian.apply(u, force)
    v[...] += C2 * force
    u[...] += v


def energy():
    laplacian.apply(u, force)
    return float(np.sum(v * v - C2 * (u - v) * force, dtype=float))


def plan_gather():
    return run.plan_transpose(u.dtype, box, sbx.Box((0, 0, 0), G if comm.rank == 0 else (0, 0, 0)))


if comm.rank == 0:
    subprocess.run(
        "tc qdisc replace dev lo root tbf rate 4800mbit burst 100000 limit 64000000".split(),
        check=True,
    )
comm.barrier()
start = time.time()
with sbx.exit_on_error(), sbx.Run(comm, steps=2000, progress=False) as run:
    gather = None if "control" in sys.argv else plan_gather()
    laplacian = run.plan_fft(u.dtype, G, (1, 1, 1), box).plan_laplacian()
    gather = gather or plan_gather()
    run.protect_field("u", u, G, box)
    run.protect_field("v", v, G, box)
    run.solve(advance=advance, energy=energy)
    stats = run.statistics()
ratio = stats.bytes_raw / stats.bytes_sent
result(ratio >= 2, f"{time.time() - start:.1f} s; {ratio:.1f}x fewer bytes")
