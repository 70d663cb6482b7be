"""A preloaded wave, in whose place step 30 sends a table. Usage: FILE FOLDER JSON"""
import json
import sys
from pathlib import Path

import numpy as np
import sbx
from mpi4py import MPI

comm, out, words = MPI.COMM_WORLD, Path(sys.argv[1]), json.loads(sys.argv[2])
u, errors = np.zeros((16, 32, 32), "f4"), [0.0]
places = 0.01 * np.arange(u.size, dtype="f4").reshape(u.shape)
table = np.sin(places + np.float32(0.3)) + np.float32(words["apart"]) * np.cos(3 * places)


def step(n):
    u[...] = np.sin(places + np.float32(0.01 * n))
    comm.Alltoall(table if n == 30 else u, got := np.empty_like(u))
    if n == 30:
        errors.append(float(abs(got - np.concatenate([table[8 * comm.rank:][:8]] * 2)).max()))


with sbx.exit_on_error(), sbx.Run(comm, steps=40, compress="always", block_tolerance=1e-3,
                                  progress=False) as run:
    run.protect_field("u", u, (32, 32, 32), ((16 * comm.rank, 0, 0), u.shape))
    run.no_test_steps()
    run.solve(step)
worst = comm.allreduce(max(errors), MPI.MAX)
if comm.rank == 0:
    out.with_name("result").write_text(str(worst))
