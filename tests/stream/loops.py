"""One run with a stream, through each language. See loop.cpp."""
import ctypes
import os
import sys
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import numpy.typing as npt
from mpi4py import MPI

import sbx
from tests.support.mpirun import BUILD

comm = MPI.COMM_WORLD
os.environ["SBX_FINGERPRINT"] = "loops"


def first_field(planes: int, side: int) -> npt.NDArray[np.float64]:
    return np.arange(float(planes * side * side)).reshape(planes, side, side)


def expected(planes: int, side: int, steps: int, output: int) -> Iterator[bytes]:
    yield b"head\n"
    for n in range(1, steps + 1 if output else 0):
        yield b"%d\n" % n + ((first_field(planes, side) + n).tobytes() if output > 1 else b"")
    yield np.arange(comm.size, dtype=np.int32).tobytes()


def write_python(folder: Path, steps: int, output: int, u: npt.NDArray[np.float64]) -> None:
    inside = u[:, :, 1:-1]
    planes, side, _ = inside.shape
    grid, box = (planes * comm.size, side, side), ((planes * comm.rank, 0, 0), inside.shape)

    def write(n: int) -> None:
        if output > 0:
            movie.append(n, f"{n}\n")
        if output > 1:
            movie.append_field(n, inside, grid, box)

    with sbx.Run(comm, steps=steps, compress="lossless", checkpoint_folder=folder,
                 progress=False) as run:
        run.protect_field("u", u, grid, box, halo=(0, 0, 1))
        run.no_stale_ghosts()
        movie = sbx.Stream(run, "movie")
        movie.append(movie.HEADER, b"head\n")
        run.solve(advance=lambda _: np.add(u, 1, out=u), energy=lambda: float(np.sum(inside**2)),
                  after_step=write)
        movie.append_parts(movie.TRAILER, np.int32(comm.rank))


def write_and_check(language: str, folder: Path, planes: int, side: int, steps: int,
                    output: int) -> float:
    """Returns the seconds of the run."""
    own = np.split(first_field(planes, side), comm.size)[comm.rank]
    u = np.pad(own, ((0, 0), (0, 0), (1, 1)))
    loops = ctypes.CDLL(str(BUILD / "test-bin/libstream_loops.so"))
    comm.Barrier()
    began = MPI.Wtime()
    if language == "python":
        write_python(folder, steps, output, u)
    else:
        loops[f"write_{language}"](bytes(folder), comm.rank, comm.size, len(u), side, steps, output,
                                   u.ctypes)
    seconds = MPI.Wtime() - began
    if comm.rank == 0:
        with open(folder / "movie", "rb") as file:
            frames = expected(planes, side, steps, output)
            assert all(file.read(len(frame)) == frame for frame in frames)
            sections = [3, 1, 2, 4] if language == "fortran" else []
            assert file.read() == np.array(sections, np.int32).tobytes()
    return float(seconds)


if __name__ == "__main__":
    write_and_check(sys.argv[1], Path(sys.argv[2]), *map(int, sys.argv[3:]))
