"""With checkpoints added, a preloaded program keeps the speed of SBX_RELATIVE_ERROR.

A warm spot drifts and spreads in air at 300 K, by the program's own MPI_Alltoall. It runs preloaded with a bound of
1e-6, and then with checkpoints added and that `block_tolerance`. The second must shrink its transposes at least half
as much as the first, and must not take ten more fields of memory. The control has air at 300.1 K.
"""
import os
import re
import sys
import tempfile

from _job import IS_CONTROL, mpirun, must, verdict

BOUND, N, STEPS, AIR = 1e-6, 128, 60, 300.1 if IS_CONTROL else 300
if "WORK" not in os.environ:
    with tempfile.TemporaryDirectory() as work:
        alone = must(mpirun(2, sys.executable, *sys.argv, preload=True, WORK="", SBX_COMPRESS="always",
                            SBX_RELATIVE_ERROR=str(BOUND)))
        saving = must(mpirun(2, sys.executable, *sys.argv, preload=True, WORK=work))
    before = float(re.search(r"([0-9.]+)x smaller", alone.stderr)[1])
    after = float(re.search(r"shrank ([0-9.]+)", saving.stdout)[1])
    fields = [float(re.search(r"fields ([0-9.]+)", each.stdout)[1]) for each in (alone, saving)]
    verdict(after >= before / 2 and fields[1] < fields[0] + 10,
            f"the transposes shrank {before:.1f} times with no Run, and {after:.2f} times with checkpoints added; "
            f"a rank's peak memory was {fields[0]:.0f} and {fields[1]:.0f} times its field")

import resource

import numpy as np
from mpi4py import MPI

comm = MPI.COMM_WORLD
if os.environ["WORK"]:
    import sbx
at_start = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
part = N // comm.size
x, y, z = np.ogrid[part * comm.rank:part * (comm.rank + 1), :N, :N]
heat = (AIR + 20 * np.exp(-((x - 50)**2 + (y - 60)**2 + (z - 64)**2) / 20)).astype(np.float32)
sent, received = (np.zeros((comm.size, part, part, N), np.float32) for _ in range(2))


def change(a, axis):
    return np.float32(0.5) * (np.roll(a, 1, axis) - a) + np.float32(0.1) * (np.roll(a, -1, axis) - a)


def step(n):
    sent[...] = heat.reshape(part, comm.size, part, N).swapaxes(0, 1)
    comm.Alltoall(sent, received)
    lines = received.reshape(N, part, N)
    sent.reshape(lines.shape)[...] = lines + change(lines, 0)
    comm.Alltoall(sent, received)
    heat.reshape(part, comm.size, part, N)[...] = received.swapaxes(0, 1)
    for axis in 1, 2:
        heat[...] += change(heat, axis)


if os.environ["WORK"]:
    with sbx.exit_on_error(), sbx.Run(comm, steps=STEPS, compress="always", block_tolerance=BOUND, progress=False,
                                      checkpoint_folder=os.environ["WORK"], checkpoint_fingerprint="a") as run:
        run.protect_field("heat", heat, (N,) * 3, sbx.Box((part * comm.rank, 0, 0), heat.shape))
        run.no_test_steps()
        run.solve(step)
        traffic = run.statistics()
    if comm.rank == 0:
        print("shrank", traffic.bytes_raw / traffic.bytes_sent)
else:
    for n in range(STEPS):
        step(n)
if comm.rank == 0:
    print("fields", 1024 * (resource.getrusage(resource.RUSAGE_SELF).ru_maxrss - at_start) / heat.nbytes)
