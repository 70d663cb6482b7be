"""The initial state is `np.array(dataset)` from h5py. Its dtype equals float64, but spells the
machine's byte order as "<", not "=".

It must be taken like any float64 array.
"""
from launch import launch

launch(2, limit_s=60, may_refuse=False)
from client import *

import h5py

GRID = (8, 8, 8)
rows, columns = slabs(*GRID)
whole = np.arange(512.0).reshape(GRID)
with h5py.File(f"{WORK}/start{comm.rank}.h5", "w") as file:
    u = np.array(file.create_dataset("u", data=whole[4 * comm.rank :][:4]))
assert u.dtype == np.float64
lines = np.zeros(columns.extent)
with sbx.exit_on_error(), sbx.Run(comm, steps=1, progress=False) as run:
    run.protect_field("u", u, GRID, rows)
    run.plan_transpose(np.float64, rows, columns).exchange(u, lines)
wrong = comm.allreduce(int(np.sum(lines != whole[:, 4 * comm.rank :][:, :4])))
result(wrong == 0, f"{wrong} wrong values")
