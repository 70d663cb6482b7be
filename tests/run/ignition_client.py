"""A mixture ignites after an induction time, so its energy rises suddenly with no source.

It is given a folder, the activation energy, the first rate of burning, and a step after which to
flip a bit. It prints how far the energy has risen.
"""

import sys

import numpy as np
from mpi4py import MPI

import sbx

comm, GRID = MPI.COMM_WORLD, (48, 16, 16)
activation, rate, flip_at = map(float, sys.argv[2:])
box = sbx.Box((24 * comm.rank, 0, 0), (24, 16, 16))
x, y, z = np.ogrid[tuple(slice(first, first + count) for first, count in zip(*box))]
heat = (1 + 0.01 * np.exp(-((x - 20)**2 + (y - 8)**2 + (z - 6)**2) / 9)).astype(np.float32)
fuel, flow = np.ones_like(heat), np.zeros_like(heat)


def advance(amplitudes: object) -> None:
    laplacian.apply(heat, flow)
    burnt = fuel * -np.expm1(-rate * np.exp(np.minimum(activation * (1 - 1 / heat), 20)))
    fuel[...] -= burnt
    heat[...] += 0.02 * flow + 5 * burnt
    if run.steps_done() == flip_at and comm.rank == 1:
        fuel[3, 3, 3] *= 2**16


def energy() -> float:
    return float(np.sum(np.square(heat, dtype=float) + np.square(fuel, dtype=float)))


first = comm.allreduce(energy())
with sbx.exit_on_error(), sbx.Run(comm, steps=900, compress="round_off", progress=False,
                                  checkpoint_folder=sys.argv[1], checkpoint_every_steps=100) as run:
    laplacian = run.plan_fft(np.float32, GRID, (1, 1, 1), box).plan_laplacian()
    run.protect_field("heat", heat, GRID, box)
    run.protect_field("fuel", fuel, GRID, box)
    run.no_inputs()
    run.solve(advance=advance, energy=energy)
last = comm.allreduce(energy())
if comm.rank == 0:
    print(last / first)
