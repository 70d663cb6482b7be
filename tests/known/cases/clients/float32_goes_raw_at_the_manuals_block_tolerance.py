""""To keep the speed of SBX_RELATIVE_ERROR, put that number in block_tolerance", as in that
page's example of 1e-5.

A float32 solver on mpi4py-fft runs preloaded with SBX_RELATIVE_ERROR=1e-5, and then with checkpoints added and
block_tolerance=1e-5. The second must shrink its transposes at least 0.8 times as much as the first. The control asks
both for 5e-6, which is tighter.
"""
import os
import re
import sys
import tempfile

from _job import IS_CONTROL, mpirun, must, verdict

BOUND, N, STEPS = 5e-6 if IS_CONTROL else 1e-5, 64, 60
if "WORK" not in os.environ:
    with tempfile.TemporaryDirectory() as work:
        alone = must(mpirun(2, sys.executable, *sys.argv, preload=True, WORK="", SBX_COMPRESS="always",
                            SBX_RELATIVE_ERROR=str(BOUND)))
        saving = must(mpirun(2, sys.executable, *sys.argv, preload=True, WORK=work))
    before = float(re.search(r"([0-9.]+)x smaller", alone.stderr)[1])
    after = float(re.search(r"shrank ([0-9.]+)", saving.stdout)[1])
    verdict(after >= 0.8 * before, f"at {BOUND:g} the transposes shrank {before:.2f} times with no Run, and "
            f"{after:.2f} times with checkpoints added")

import numpy as np
from mpi4py import MPI
from mpi4py_fft import PFFT, newDistArray

comm = MPI.COMM_WORLD
fft = PFFT(comm, (N,) * 3, dtype="f", grid=(-1,), planner_effort="FFTW_ESTIMATE")
own, modes = fft.local_slice(False), fft.local_slice(True)
x, y, z = np.ix_(*(2 * np.pi * np.arange(N)[part] / N for part in own))
damping = np.exp(-2e-3 * sum(k * k for k in np.ix_(*(np.abs(np.fft.fftfreq(N, 1 / N))[part] for part in modes))))
u = np.array(newDistArray(fft, False))
u[...] = 0.3 * np.sin(x + 2 * y) * np.cos(z) + 0.2 * np.cos(3 * x - z) * np.sin(y)


def step(n):
    u[...] = fft.backward(fft.forward(u + 0.05 * np.sin(3 * u)) * damping)


if os.environ["WORK"]:
    import sbx
    with sbx.exit_on_error(), sbx.Run(comm, steps=STEPS, compress="always", block_tolerance=BOUND, progress=False,
                                      checkpoint_folder=os.environ["WORK"], checkpoint_fingerprint="a") as run:
        run.protect_field("u", u, (N,) * 3, sbx.Box([part.start for part in own], u.shape))
        run.no_test_steps()
        run.solve(step)
        traffic = run.statistics()
    if comm.rank == 0:
        print("shrank", traffic.bytes_raw / traffic.bytes_sent)
else:
    for n in range(STEPS):
        step(n)
