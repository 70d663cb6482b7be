"""A run has `time_budget_s` of one microsecond, in which no block of 8,192 values can be encoded.

When the time budget cannot be met, blocks must go raw. sbx finds that out anew again and again,
by encoding past the budget, and sends those blocks lossily. It is right if no real step after
the fifth gets a block that differs from what was sent. With `control` the budget is 0.
"""
from launch import launch

launch(2, may_refuse=False)
from client import *

STEPS, lossy, real = 1000, [], [None]


def advance(amplitudes):
    sent = np.concatenate(comm.allgather(wave.u))[:, comm.rank * 16 :][:, :16]
    wave.step(0)
    if real[0] is not None and (wave.lines != sent).any():
        real[0] = True


def after_step(n):
    if comm.allreduce(real[0] is True, MPI.LOR) and n > 5:
        lossy.append(n)
    real[0] = False


with sbx.exit_on_error(), sbx.Run(
    comm,
    steps=STEPS,
    compress="always",
    progress=False,
    validated=True,
    time_budget_s=0 if "control" in sys.argv else 1e-6,
) as run:
    wave = Wave(run)
    run.solve(advance=advance, energy=wave.energy, after_step=after_step)
result(not lossy, f"{len(lossy)} of {STEPS} steps had a lossy block: {lossy[:12]}")
