"""A field's own bound holds over all the restarts that have led to its values."""
import shutil
from pathlib import Path

import numpy as np

from tests.support.mpirun import PYTHON, declared, mpirun

BOUND = 1e-3
PROGRAM = f"""if True:
    import os, signal, sys, numpy as np, sbx
    from mpi4py import MPI
    comm, root, folder = MPI.COMM_WORLD, *sys.argv[1:]
    os.environ["SBX_STORE"] = f"{{root}}/store{{comm.rank}}"
    grid, box = (32, 16, 16), sbx.Box((16 * comm.rank, 0, 0), (16, 16, 16))
    v = np.random.default_rng(comm.rank).normal(size=box.extent)
    p, total = 0 * v, 0 * v
    def advance(_):
        np.add(v, p, out=v), np.subtract(p, 0.01 * v, out=p), np.add(total, v, out=total)
    def stop(step):
        if folder != "whole" and step % 100 == 50: os.kill(os.getpid(), signal.SIGUSR1)
    with sbx.exit_on_error(), sbx.Run(comm, steps=600, progress=False,
                                      checkpoint_folder=f"{{root}}/{{folder}}") as run:
        run.protect_field("p", p, grid, box)
        run.protect_field("v", v, grid, box)
        run.protect_field("total", total, grid, box, "absolute", {BOUND})
        run.no_inputs()
        run.solve(advance=advance, after_step=stop,
                  energy=lambda: float(np.sum(100 * p * p + v * v + p * v)))
    if comm.rank == 0: np.save(f"{{root}}/total", total)
"""


@declared(SBX_FOLDER="copied")
def test_copies_of_a_folder_do_not_spend_the_bound_again(tmp_path: Path) -> None:
    (tmp_path / "unbroken").mkdir()
    mpirun([PYTHON, "-c", PROGRAM, tmp_path / "unbroken", "whole"], (1, 1))
    for number in range(6):
        mpirun([PYTHON, "-c", PROGRAM, tmp_path, f"out{number}"], (1, 1), 75)
        shutil.copytree(tmp_path / f"out{number}", tmp_path / f"out{number + 1}")
    mpirun([PYTHON, "-c", PROGRAM, tmp_path, "out6"], (1, 1))
    error = np.abs(np.load(tmp_path / "total.npy") - np.load(tmp_path / "unbroken/total.npy"))
    assert 0 < error.max() <= BOUND
