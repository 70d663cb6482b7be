"""Big-endian float32 samples are swapped to the machine's order in NumPy's usual way, and stored
as a frame.
"""
from launch import launch

launch(2, limit_s=60, may_refuse=False)
from client import *

GRID = (6, 4, 5)
rows = slabs(*GRID)[0]
read = np.random.default_rng(comm.rank).normal(size=rows.extent).astype(">f4")
frame = read.byteswap().view(read.dtype.newbyteorder())
assert frame.dtype == np.float32 and frame.dtype.isnative
with sbx.exit_on_error(), sbx.Run(
    comm, steps=1, checkpoint_folder=f"{WORK}/out", checkpoint_fingerprint="one", progress=False
) as run:
    series = sbx.Series(run, "frames", np.float32, GRID, rows)
    run.restore()
    series.append(0, frame)
    run.end_step()
    run.finish()
    wrong = comm.allreduce(int(np.sum(series.read(0) != read)))
result(wrong == 0, f"{wrong} wrong values")
