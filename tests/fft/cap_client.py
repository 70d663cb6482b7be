"""A standing wave from rest, whose rms passes through zero. It is given a folder and a way.

It prints the worst error of a real step's whole block, over the rms of all that its exchange sent.
"""

import json
import os
import sys
from collections import defaultdict
from pathlib import Path
from typing import Any

import numpy as np
from mpi4py import MPI

import sbx

comm, folder, way = MPI.COMM_WORLD, Path(sys.argv[1]), sys.argv[2]
GRID = {"star": (48, 16, 16), "thin": (4, 32, 32), "rough": (16, 16, 16), "flat": (8, 32, 12),
        "flat by edges": (12, 32, 12), "reshaped": (16, 16, 32)}[way]
STEPS, C2, AXIS = 150, 0.004, 2 if way == "reshaped" else 0
BOX: Any = [0, 0, 0], list(GRID)
BOX[1][AXIS] //= 2
BOX[0][AXIS] = comm.rank * BOX[1][AXIS]
PLANES = GRID[0] // 2
os.environ.update(SBX_HISTORY=str(folder), SBX_HISTORY_VALUES="1")
x, y, z = np.ix_(*(2 * np.pi * np.arange(n) / n for n in GRID))
pattern = np.sin(x + 1) * np.cos(8 * y) * np.cos(3 * z)
K = np.ix_(*(2 * np.pi * np.fft.fftfreq(n, 1) for n in GRID))
K2: Any = sum(k**2 for k in K)
source = np.split(pattern, 2, AXIS)[comm.rank].astype("f4")
u, v, force = np.zeros((3, *BOX[1]), "f4")
calls: list[tuple[bytes, int, int]] = []
real: list[tuple[int, int]] = []


def history() -> Path:
    return next(folder.glob(f"*-pid{os.getpid()}.jsonl"), Path(os.devnull))


def advance(amplitudes: Any) -> None:
    first = history().stat().st_size
    laplacian.apply(u, force)
    v[...] += np.float32(C2) * force + np.float32(amplitudes[0]) * source
    u[...] += v
    calls.append((u.tobytes(), first, history().stat().st_size))


def energy() -> float:
    laplacian.apply(u, force)
    return float(np.sum(v * v / C2 - (u - v) * force, dtype=float))


def after_step(n: int) -> None:
    real.append(next(call[1:] for call in reversed(calls) if call[0] == u.tobytes()))
    calls.clear()


laplacian: Any
with sbx.exit_on_error(), sbx.Run(comm, steps=STEPS, compress="always", progress=False) as run:
    if way.startswith("flat"):
        terms = [sbx.Term(axis, "second") for axis in range(3)]
        laplacian = run.plan_derivatives("f4", GRID, (1, 1, 1), BOX, terms)
    elif way == "rough":
        term = sbx.FftTerm(any=lambda *k: -sum(one * one for one in k))
        laplacian = run.plan_fft("f4", GRID, (1, 1, 1), BOX).plan([term])
    else:
        laplacian = run.plan_fft("f4", GRID, (1, 1, 1), BOX).plan_laplacian()
    for name, values in ("u", u), ("v", v):
        run.protect_field(name, values, GRID, BOX, in_space=True)
    run.no_inputs()
    run.solve(sources=lambda n: [float(n == 3)], advance=advance, energy=energy,
              after_step=after_step)

text, data = history().read_text(), history().with_suffix(".values").read_bytes()
lines = [json.loads(line) for first, end in real for line in text[first:end].splitlines()]
unused = {(line["plan"], line["sequence"]) for line in lines if line["event"] == "withdrawn"}
blocks = {tuple(line[key] for key in ("plan", "sequence", "sender", "chunk", "event")):
          (np.frombuffer(data, "f4", np.prod(line["extent"]), line["offset"]).astype(float),
           line["coding"] == "lossy")
          for line in lines
          if line["event"] in ("sent", "delivered") and line["extent"][0] == PLANES
          and (line["plan"], line["sequence"]) not in unused}
blocks = {key: block for part in comm.allgather(blocks) for key, block in part.items()}
exchanges = defaultdict(list)
for key, (sent, is_lossy) in blocks.items():
    if key[-1] == "sent" and sent.any():
        error = blocks[(*key[:-1], "delivered")][0] - sent
        exchanges[key[:2]].append((np.mean(error**2), np.sum(sent**2), sent.size, is_lossy))
tables = [np.array(rows) for rows in exchanges.values()]

right, speed = np.zeros((2, *GRID))
for n in range(STEPS):
    speed += C2 * np.fft.ifftn(-K2 * np.fft.fftn(right)).real + (n == 3) * pattern
    right += speed
off = comm.allreduce(np.sum((v - np.split(speed, 2, AXIS)[comm.rank])**2)) / np.sum(pattern**2)
if comm.rank == 0:
    print(json.dumps({
        "worst": max(t[:, 0].max() * t[:, 2].sum() / t[:, 1].sum() for t in tables)**0.5,
        "lossy_share": np.concatenate(tables)[:, 3].mean(), "exchanges": len(tables),
        "error": off**0.5}))
