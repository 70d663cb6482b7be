"""Times an image and a block tolerance in each language: python3 -m bench.languages.images

A step is two transposes and a cubic loss, and the image is the sum of the fields. With a rate in
MB/s, its two ranks run on two machines of the rig. The times are of whole runs, with their checks
and their last save, and each answer is checked. With --cpu, they are one rank's CPU times.
"""

import ctypes
import os
import sys
import tempfile
from collections import defaultdict
from pathlib import Path
from statistics import median

import numpy as np
from numpy.typing import NDArray

from bench.languages.clock import BY_CPU, clock
from bench.rig import BUILD, Job, Rig

ROUNDS = 5
WAYS = {"unprotected": (False, 0.0), "image": (True, 0.0), "image and blocks": (True, 1e-4)}
SIZES = (16, 2000), (128, 60)


def time_all() -> None:
    from mpi4py import MPI

    import sbx

    comm = MPI.COMM_WORLD
    loops = ctypes.CDLL(str(BUILD / "test-bin/liblanguage_loops.so"))

    def image_python(folder: str, protects: bool, block_tolerance: float) -> None:
        u, lines, image = arrays[0], arrays[1].reshape(side, part, side), arrays[2]
        rows = (part * comm.rank, 0, 0), u.shape
        out: sbx.Plan
        back: sbx.Plan

        def advance(amplitudes: object) -> None:
            out.exchange(u, lines)
            lines[...] -= 0.01 * lines * lines * lines
            back.exchange(lines, u)

        with sbx.Run(comm, steps=steps, checkpoint_folder=folder, checkpoint_copies=1,
                     progress=False, block_tolerance=block_tolerance) as run:
            out = run.plan_transpose(u.dtype, rows, ((0, part * comm.rank, 0), lines.shape))
            back = run.plan_reverse(out)
            run.protect_field("u", u, [side] * 3, rows)
            if protects:
                run.protect_image("image", image, [side] * 3, rows)
            run.solve(advance=advance, energy=lambda: float(np.sum(u * u, dtype=float)),
                      after_step=lambda _: np.add(image, u, out=image))

    def seconds(language: str, protects: bool, block_tolerance: float) -> float:
        with tempfile.TemporaryDirectory() as own:
            folder = comm.bcast(own)
            begin = clock()
            if language == "python":
                image_python(folder, protects, block_tolerance)
            else:
                getattr(loops, f"image_{language}")(
                    ctypes.create_string_buffer(folder.encode(), 256), protects,
                    ctypes.c_double(block_tolerance), comm.rank, comm.size, side, steps,
                    arrays.ctypes)
            return float(comm.allreduce(clock() - begin, MPI.MAX))

    np.seterr(all="ignore")
    for side, steps in SIZES:
        part = side // comm.size
        x, y, z = np.ix_(*[2 * np.pi * np.arange(side) / side] * 3)
        noise = np.random.default_rng(comm.rank).normal(0, 0.01, (part, side, side))
        start = np.sin(3 * y + np.cos(2 * z + x[part * comm.rank:][:part])) + noise
        field, due = start.copy(), 0 * start
        for _ in range(steps):
            field -= 0.01 * field * field * field
            due += field
        for name in "cpp", "c", "fortran", "python":
            times = defaultdict(list)
            for way, choice in list(WAYS.items()) * ROUNDS:
                arrays: NDArray[np.float32] = np.array([start, start, 0 * start], np.float32)
                times[way].append(1e3 * seconds(name, *choice) / steps)
                error = np.linalg.norm(arrays[2] - due) / np.linalg.norm(due)
                assert error < 1e-5 + choice[1] * steps**0.5, error
            if comm.rank == 0:
                print(f"{name}, {side}^3, ms a step:", ", ".join(
                    f"{way} {median(own):.3g} ({min(own):.3g} to {max(own):.3g})"
                    for way, own in times.items()), flush=True)


if os.environ.pop("SBX_STORE", None):
    time_all()
else:
    rate = 1e6 * float(sys.argv[1]) if sys.argv[1:] and not BY_CPU else None
    with tempfile.TemporaryDirectory() as work, Rig(2 if rate else 1, rate) as rig:
        command = [sys.executable, "-m", "bench.languages.images", *sys.argv[1:]]
        Job(rig, Path(work), 1 if BY_CPU else 2, command, echo=True,
            env={"PYTHONPATH": str(BUILD / "python")}).wait(3600)
