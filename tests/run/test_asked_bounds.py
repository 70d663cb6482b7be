"""A bound holds whenever it is asked for, also over steps that were taken without it."""
from pathlib import Path

import pytest

from tests.run.starts import check
from tests.support.mpirun import needs_open_mpi

pytestmark = needs_open_mpi
# A field in units of `size` turns about x, through two transposes.
SOLVER = """
    dtype, size = words[0], float(words[1])
    where = (8, 32, 32), ((4 * comm.rank, 0, 0), (4, 32, 32))
    first = size * np.random.default_rng(comm.rank).normal(size=where[1][1])
    def solve(folder, limit_at=-1, limit=0, **options):
        u, lines = first.astype(dtype), np.zeros((8, 16, 32), dtype)
        with open_run(folder, 60, **options) as run:
            run.protect_field("u", u, *where)
            there = run.plan_transpose(u.dtype, where[1], ((0, 16 * comm.rank, 0), lines.shape))
            back = run.plan_reverse(there)
            def advance(_):
                there.exchange(u, lines)
                back.exchange(np.roll(lines, 1, 0), u)
            run.solve(advance=advance, energy=lambda: float(np.sum(np.square(u, dtype=float))),
                      after_step=lambda n: n == limit_at and run.limit_error(limit))
        return u.astype(float)
    right = solve("exact", compress="off")
    def error_of(u):
        return comm.allreduce(np.sum((u - right)**2)) / comm.allreduce(np.sum(right**2))"""
inputs = pytest.mark.parametrize("dtype, size", [("d", 1), ("f", 1e6)])


@inputs
def test_a_limit_that_the_error_has_passed(tmp_path: Path, dtype: str, size: float) -> None:
    check(SOLVER + """
    assert error_of(solve("free", compress="always")) > 1e-10
    limit = 1e-12 * comm.allreduce(np.sum(right**2))
    assert error_of(solve("limited", 45, limit, compress="always")) <= 1e-12""",
          tmp_path, dtype, size)


@inputs
def test_a_tolerance_after_a_block_tolerance(tmp_path: Path, dtype: str, size: float) -> None:
    check(SOLVER + """
    assert error_of(solve("out", compress="always", block_tolerance=1e-2)) > 1e-4
    assert error_of(solve("out")) <= 1e-6""", tmp_path, dtype, size)
