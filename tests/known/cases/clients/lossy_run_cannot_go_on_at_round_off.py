"""docs/round-off.md: "A resume at another level needs a fingerprint, and starts over unless the stored steps
were exact."

A run with a fingerprint and an energy is stopped after lossy steps, and is then given `compress = round_off`.
It must start over and finish. In the control the first level is `off`.
"""
import os
import signal
import sys
import tempfile

import numpy as np
from _job import IS_CONTROL, mpirun, verdict

if "WORK" not in os.environ:
    with tempfile.TemporaryDirectory() as work:
        first = mpirun(2, sys.executable, *sys.argv, WORK=work, LEVEL="off" if IS_CONTROL else "always")
        assert first.returncode == 75, first.stderr
        second = mpirun(2, sys.executable, *sys.argv, WORK=work, LEVEL="round_off")
    # mpirun may add a warning of its own.
    said = [line for line in second.stderr.splitlines() if line.startswith("sbx")]
    verdict(second.returncode == 0, f"exit code {second.returncode}: {''.join(said[-1:])}")

import sbx
from mpi4py import MPI

comm, level = MPI.COMM_WORLD, os.environ["LEVEL"]
grid, box = (96, 16, 16), sbx.Box((48 * comm.rank, 0, 0), (48, 16, 16))
x, y, z = np.ogrid[box.origin[0]:box.origin[0] + 48, :16, :16]
u = np.exp(-((x - 40)**2 + (y - 8)**2 + (z - 8)**2) / 8).astype(np.float32)
v, force = np.zeros_like(u), np.zeros_like(u)


def advance(amplitudes):
    laplacian.apply([u], [force])
    v[...] += np.float32(0.05) * force
    u[...] += v


def energy():
    laplacian.apply([u], [force])
    return float(np.sum(v * v / 0.05 - (u - v) * force, dtype=float))


def after_step(n):
    if n == 60 and level != "round_off":
        os.kill(os.getpid(), signal.SIGUSR1)


with sbx.exit_on_error(), sbx.Run(comm, steps=200, compress=level, checkpoint_folder=os.environ["WORK"],
                                  checkpoint_fingerprint="a") as run:
    laplacian = run.plan_fft(np.float32, grid, (1, 1, 1), box).plan_laplacian()
    run.protect_field("u", u, grid, box)
    run.protect_field("v", v, grid, box)
    run.no_inputs()
    run.solve(advance=advance, energy=energy, after_step=after_step)
