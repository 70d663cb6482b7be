"""Starts a client several times on the same stores. Each rank is a machine."""
from pathlib import Path

import numpy as np
import numpy.typing as npt

from tests.support.mpirun import BUILD, PYTHON, Result, mpirun, run

# `u` counts the steps of `count`.
PRELUDE = """if True:
    import os, sys, numpy as np, sbx
    from pathlib import Path
    from mpi4py import MPI
    comm, words = MPI.COMM_WORLD, sys.argv[2:]
    os.chdir(sys.argv[1])
    os.environ.update(SBX_MACHINE=f"m{comm.rank}", SBX_STORE=f"stores/{comm.rank}",
                      SBX_HOLDER_WAIT_S="0.1")
    u, v = np.zeros((2, 6 // comm.size, 4, 4))
    where = (6, 4, 4), ((len(u) * comm.rank, 0, 0), u.shape)
    def open_run(folder, steps=100, **options):
        return sbx.Run(comm, steps=steps, checkpoint_folder=folder, progress=False, **options)
    def count(w):
        return dict(sources=lambda n: [1.0], advance=lambda s: np.add(w, s[0], out=w),
                    energy=lambda: float(np.sum(w * w)))
"""


def start(program: str, root: Path, *words: object, code: int = 0, machines: int = 2) -> Result:
    return mpirun([PYTHON, "-c", PRELUDE + program, root, *map(str, words)], [machines], code)


def exported(root: Path, folder: str, item: str = "u",
             stores: str = "stores") -> npt.NDArray[np.float64]:
    run([BUILD / "bin/sbx", "export", root / stores, "--folder", root / folder, "--item", item,
         "--out", root / "item.npy"])
    values: npt.NDArray[np.float64] = np.load(root / "item.npy")
    return values


def files(folder: Path, pattern: str = "**/checkpoints/*/*") -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in folder.glob(pattern)}
