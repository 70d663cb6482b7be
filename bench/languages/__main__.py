"""Times the same calls in C++, C, Fortran and Python: mpirun -n 4 python3 -m bench.languages

The four take turns in one process, on the same arrays. Raw blocks in shared memory make the
fastest exchange that there is, so a language's own cost shows the most.
"""

import ctypes
import statistics
import sys
from collections.abc import Callable

import numpy as np
from mpi4py import MPI
from numpy.typing import NDArray

from bench.rig import BUILD

sys.path.insert(0, str(BUILD / "python"))
import sbx  # noqa: E402

Array = NDArray[np.float32]
ROUNDS = 41
WORK = ["transpose", "Laplacian by FFT", "Laplacian by axis"]
comm = MPI.COMM_WORLD
loops = ctypes.CDLL(str(BUILD / "test-bin/liblanguage_loops.so"))


def loop_python(work: int, side: int, count: int, source: Array, target: Array) -> float:
    first, whole = side * comm.rank, side * comm.size
    rows = ((first, 0, 0), (side, whole, side))
    domain = (np.float32, (whole, whole, side), (1, 1, 1), rows)
    call: Callable[[Array, Array], None]
    with sbx.Run(comm, steps=count, compress="off") as run:
        if work == 0:
            columns = ((0, first, 0), (whole, side, side))
            call = run.plan_transpose(np.float32, rows, columns).exchange
        elif work == 1:
            call = run.plan_fft(*domain).plan_laplacian().apply
        else:
            terms = [sbx.Term(axis, "second") for axis in range(3)]
            call = run.plan_derivatives(*domain, terms).apply
        call(source, target)
        begin = MPI.Wtime()
        for _ in range(count):
            call(source, target)
        return float(MPI.Wtime() - begin)


def seconds(language: str, work: int, side: int, count: int, source: Array, target: Array) -> float:
    if language == "python":
        return loop_python(work, side, count, source, target)
    loop = getattr(loops, f"loop_{language}")
    loop.restype = ctypes.c_double
    return float(loop(work, comm.rank, comm.size, side, count, source.ctypes, target.ctypes))


def compare(work: int, side: int, count: int) -> str:
    source = np.random.default_rng(comm.rank).random(comm.size * side**3, np.float32)
    target = np.zeros_like(source)
    times: dict[str, list[float]] = {name: [] for name in ("cpp", "c", "fortran", "python")}
    for _ in range(ROUNDS):
        for language, own in times.items():
            own.append(seconds(language, work, side, count, source, target) / count)
    base = times.pop("cpp")
    extra = [f"{name} {statistics.median(np.divide(own, base)) - 1:+.1%}"
             for name, own in times.items()]
    return (f"{WORK[work]}, blocks of {4 * side**3} B: C++ {1e6 * statistics.median(base):.1f} us, "
            + ", ".join(extra))


for kind in range(len(WORK)):
    for block_side, calls in ((4, 500), (25, 40), (64, 4)):
        line = compare(kind, block_side, calls)
        if comm.rank == 0:
            print(line, flush=True)
