"""A float32 tracer that drifts by one cell a step, by `Fft`. Usage: _drift_client.py FOLDER JSON

`releases` are the solver's own: each adds to one cell in one step. `stuck` is a bit of the machine that first has that rank.
"""
import json
import os
import sys
from pathlib import Path

import numpy as np
from mpi4py import MPI

import sbx

comm, out, words = MPI.COMM_WORLD, Path(sys.argv[1]), json.loads(sys.argv[2])
GRID, machine, real = tuple(words["grid"]), os.environ.get("SBX_MACHINE", ""), [None]

with sbx.exit_on_error(), sbx.Run(comm, steps=words["steps"], checkpoint_folder=out, progress=False, **words["options"]) as run:
    box = run.decompose(GRID, "fft", "slabs")
    x, y, z = np.ix_(*(np.arange(first, first + count) for first, count in zip(*box)))
    u = (0.3 + 0.1 * np.sin(2 * np.pi * y / GRID[1]) + 0 * x * z).astype("f4")
    drift = run.plan_fft(u.dtype, GRID, (1, 1, 1), box).plan([sbx.FftTerm(shift_cells=(-1, 0, 0))])

    def advance(amplitudes):
        step, real[0] = real[0], None
        drift.apply(u, u)
        for at, plane, size in words.get("releases", []):
            if at == step and 0 <= plane - box[0][0] < len(u):
                with open(out.with_name("draws"), "ab") as draws:  # Stands for an unseeded generator.
                    draws.write(b".")
                    u[plane - box[0][0], 3, 3] += size * (1 + words["scatter"] * (draws.tell() * 0.618034 % 1))
        for number, stuck in enumerate(words.get("stuck", [])):
            mark = out.with_name(f"sick{number}")
            if stuck["step"] == step and stuck["rank"] == comm.rank and (not mark.exists() or (mark.read_text() == machine and "once" not in stuck)):
                mark.write_text(machine)
                u.view("u4")[stuck["plane"], 3, 3] ^= np.uint32(1 << stuck["bit"])
                print(f"FLIP in step {step}, rank {comm.rank}, on {machine}: it became {u[stuck['plane'], 3, 3]:.3g}", flush=True)

    def energy():
        return float(np.sum(np.square(u, dtype=float)))

    def note(step):
        real[0] = step + 1

    run.protect_field("u", u, GRID, box)
    run.no_inputs()
    run.solve(advance=advance, energy=energy, report=lambda: (energy(), 0.0), after_step=note, sources=lambda n: [])
whole = np.concatenate(comm.allgather(u))
if comm.rank == 0:
    np.save(out.with_name("u.npy"), whole)
