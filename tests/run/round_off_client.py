"""A wave equation with a cubic term, which only `round_off` and `block_tolerance` compress.

It is given a folder, and options in JSON. It prints its results in JSON.
"""

import json
import os
import signal
import sys
from pathlib import Path
from typing import Any

import numpy as np
from mpi4py import MPI

import sbx

comm, folder = MPI.COMM_WORLD, Path(sys.argv[1])
options: dict[str, Any] = {"steps": 60, "compress": "round_off", "checkpoint_every_steps": 20}
options |= json.loads(sys.argv[2])
way, kind, energy_kind, stop_at, flip_at = (
    options.pop(name, default) for name, default in
    [("way", "fft"), ("kind", "float32"), ("energy", "right"), ("stop_at", -1), ("flip_at", -1)])
GRID, DT = (96, 24, 16), 0.25
part = GRID[0] // comm.size
box = sbx.Box((part * comm.rank, 0, 0), (part, *GRID[1:]))
mine = slice(box.origin[0], box.origin[0] + part)
K2 = sum(k**2 for k in np.ix_(*(2 * np.pi * np.fft.fftfreq(n, 1) for n in GRID)))
first = np.fft.ifftn(np.fft.fftn(np.random.default_rng(0).normal(size=GRID)) * (K2 < 4)).real
first = np.ascontiguousarray(first, np.float32)
u, v, force = first[mine].astype(kind), np.zeros(box.extent, kind), np.zeros(box.extent, kind)
calls = 0


def move(u: Any, v: Any, force: Any) -> None:
    v += DT * (force - u * u * u - u)
    u += DT * v


def advance(amplitudes: Any) -> None:
    global calls
    calls += 1
    if way == "plan":
        plan.exchange(u, lines)
        back.exchange(lines, force)
    else:
        laplacian.apply(u, force)
    move(u, v, force)
    if run.steps_done() == flip_at and comm.rank == 1 and not (folder / "flipped").exists():
        (folder / "flipped").touch()
        v[3, 3, 3] = 2000
    if run.steps_done() == stop_at and comm.rank == 0:
        os.kill(os.getpid(), signal.SIGTERM)


def energy() -> float:
    if energy_kind == "touchy":  # It hangs on digits that the weights give away.
        return 1 + float(np.cos(1e5 * np.float64(u[0, 0, :4])).sum()**2)
    return 1e9 * float(np.sum(np.square(u, dtype=float) + np.square(v, dtype=float)))


with sbx.exit_on_error(), sbx.Run(comm, checkpoint_folder=folder, progress=False, **options) as run:
    if way == "plan":
        columns = sbx.Box((0, GRID[1] // comm.size * comm.rank, 0),
                          (GRID[0], GRID[1] // comm.size, GRID[2]))
        lines = np.zeros(columns.extent, kind)
        plan = run.plan_transpose(kind, box, columns)
        back = run.plan_reverse(plan)
    elif way == "fft":
        laplacian = run.plan_fft(kind, GRID, (1, 1, 1), box).plan_laplacian()
    else:
        terms = [sbx.Term(axis, "second") for axis in range(3)]
        laplacian = run.plan_derivatives(kind, GRID, (1, 1, 1), box, terms, "edges")
    for name, values in ("u", u), ("v", v):
        run.protect_field(name, values, GRID, box, "energy", weights=np.ones(1, kind))
    run.no_inputs()
    given: dict[str, Any] = {} if energy_kind == "none" else {"energy": energy}
    if flip_at >= 0:  # A save that is only due may be left out, or not be over in time.
        last_good = flip_at - flip_at % options["checkpoint_every_steps"]
        given["after_step"] = lambda done: run.save_next() if done == last_good else None
    run.solve(advance=advance, **given)
    found = run.statistics()

right = first.astype(float), np.zeros(GRID)
for _ in range(options["steps"]):
    move(*right, right[0] if way == "plan" else np.fft.ifftn(-K2 * np.fft.fftn(right[0])).real)
error = np.sqrt(comm.allreduce(np.sum((u - right[0][mine])**2)) / np.sum(right[0]**2))
if comm.rank == 0:
    print(json.dumps({"error": error, "calls": calls, "ratio": found.bytes_raw / found.bytes_sent,
                      "verdict": found.verdict.tier, "estimate": found.error_estimate,
                      "why_exact": found.why_exact, "given_up": found.steps_given_up}))
