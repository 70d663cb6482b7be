"""A Laplacian by FFT on a grid of 2^20 x 1 x 2, in two slabs on two machines, with the default
settings and a fast link.

The manual allows sides of up to 2^20. Planning the operator takes time as the square of the
side that is cut: 9 s at 2^14, and so about ten hours here, although the run would be raw. It is
right if the Laplacian is planned, applied and correct within 90 s. With `control`, compress is
"off", and all takes a few seconds.
"""
from launch import launch

launch(2, limit_s=90, may_refuse=False)
from client import *
import time

grid = (1 << 20, 1, 2)
box = sbx.Box((grid[0] // 2 * comm.rank, 0, 0), (grid[0] // 2, 1, 2))
mine = slice(box.origin[0], box.origin[0] + box.extent[0])
field = np.random.default_rng(1).normal(size=grid).astype(np.float32)
k2 = sum(np.ix_(*[(2 * np.pi * np.fft.fftfreq(n)) ** 2 for n in grid]))
right, out, start = np.fft.ifftn(-k2 * np.fft.fftn(field)).real[mine], 0 * field[mine], time.time()
with sbx.exit_on_error(), sbx.Run(
    comm, steps=100, progress=False, compress="off" if "control" in sys.argv else "auto"
) as run:
    run.plan_fft(field.dtype, grid, (1, 1, 1), box).plan_laplacian().apply(field[mine].copy(), out)
    run.finish()
error = np.sqrt(comm.allreduce(np.sum((out - right) ** 2)) / comm.allreduce(np.sum(right**2)))
result(error < 1e-5, f"{time.time() - start:.1f} s, and off by {error:.1e}")
