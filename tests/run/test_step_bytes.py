"""A step changes protected `Bytes`, though not from rest. Their size must not matter."""
from pathlib import Path

import pytest

from tests.support.mpirun import PYTHON, mpirun, needs_open_mpi

pytestmark = needs_open_mpi
PROGRAM = """if True:
    import sys, numpy as np, sbx
    from mpi4py import MPI
    comm, (out, values) = MPI.COMM_WORLD, sys.argv[1:]
    u, memory = np.zeros((1, 1, 4)), np.zeros(int(values))

    def step(n):
        memory[:4] = 0.5 * memory[:4] + 0.1 * u.ravel()
        u[...] = 0.5 * u - memory[:4] + (n == 3)

    for n in range(20):
        step(n)
    right = u.copy()
    u[...] = memory[...] = 0
    with sbx.exit_on_error(), sbx.Run(comm, steps=20, progress=False, compress="always",
                                      checkpoint_folder=out) as run:
        run.protect_field("u", u, (comm.size, 1, 4), ((comm.rank, 0, 0), u.shape))
        run.protect_bytes("memory", memory.tobytes,
                          lambda saved: np.copyto(memory, np.frombuffer(saved)))
        run.solve(step, lambda: float(np.sum(u * u)))
        assert np.array_equal(u, right)
        if comm.rank == 0:
            print(run.statistics().why_exact)"""


@pytest.mark.parametrize("values", [4, 20_000])
def test_the_run_is_exact_and_names_the_bytes(values: int, tmp_path: Path) -> None:
    assert "memory" in mpirun([PYTHON, "-c", PROGRAM, tmp_path, str(values)], [1, 1]).stdout
