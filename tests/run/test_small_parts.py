"""What acts on a few nodes counts, however many others there are."""
from pathlib import Path

import pytest

from tests.run.starts import check
from tests.run.test_any_size import GRID
from tests.support.mpirun import needs_open_mpi

pytestmark = needs_open_mpi


@pytest.mark.parametrize("shake", [0, 1e-12])
def test_an_array_that_pushes_one_node_is_no_output(shake: float, tmp_path: Path) -> None:
    check(GRID.replace("SHAPE", "512, 1, 512") + """
    def solve(run, rows, where, last, push):
        w = np.cos(np.indices(where[1][1]).sum(0))
        part = np.zeros((int(rows.start == 0), 1, 1))
        site = w[4:4 + len(part), :, 9:10]
        def advance(amplitudes):
            w[...] = np.roll(w, 1, 2)
            w[7, 0, 7] *= 1 + SHAKE * np.random.random()
            site[...] += push * part
            part[...] = 4 * np.sin(part) + 0.2 * site
        run.protect_field("w", w, *where)
        run.protect_field("part", part, (1, 1, 1), ((0, 0, 0), part.shape))
        run.solve(advance=advance, energy=lambda: float(np.sum(w * w)), last_step=last)
    for push in (2e-3, 1e-9) if SHAKE == 0 else (2e-3,):
        assert not start(solve, f"read{push}", 40, push)
        assert "is not linear" in start(solve, f"read{push}", 41, push)
    for last in 40, 41:
        assert not start(solve, "output", last, 0)""".replace("SHAKE", str(shake)), tmp_path)
