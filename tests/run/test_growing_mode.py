"""Unstable solvers that searches found, whose verdict all but passes."""
from pathlib import Path

import pytest

from tests.checkpoint.folders import start
from tests.support.mpirun import PYTHON, ROOT, mpirun

# One standing wave of a damped sheet grows. The field has none of it.
PROGRAM = """
    dice = np.random.default_rng(1895)
    nz, steps = 2 * int(dice.integers(8, 16)), int(dice.integers(250, 400))
    folds, damping = dice.uniform(3, 4.5), dice.uniform(0.2, 1)
    kz, kx, phase = dice.integers(1, 6), dice.integers(1, 7), dice.uniform(0, 6)
    rows, columns = ((8 * comm.rank, 0, 0), (8, nz, 1)), (0, nz // 2 * comm.rank, 0)
    (u, v, uxx), lines = np.zeros((3, 8, nz, 1)), np.zeros((16, nz // 2, 1))
    x, z, _ = np.ix_(np.arange(8) + 8 * comm.rank, np.arange(nz) - (nz - 1) / 2, [0])
    mode = np.sin(2 * np.pi * kz * z / nz) * np.cos(2 * np.pi * kx * x / 16 + phase)
    mode /= comm.allreduce(np.sum(mode ** 2)) ** 0.5
    u[...] = np.exp(-((x - 5) ** 2 + z * z) / 6)
    def d2(a, axis):
        return (np.roll(a, 1, axis) + np.roll(a, -1, axis)) - 2 * a
    def laplacian():
        there.exchange(u, lines)
        back.exchange(d2(lines, 0), uxx)
        return uxx + d2(u, 1)
    def advance(amplitudes):
        push = (damping + 2 * folds) / steps * mode * comm.allreduce(np.sum(mode * v))
        v[...] = (1 - damping / steps) * v + push + 0.2 * laplacian()
        u[...] += v
    del os.environ["SBX_STORE"]
    with sbx.exit_on_error(), sbx.Run(comm, steps=steps, compress="always", progress=False) as run:
        there = run.plan_transpose(float, rows, (columns, lines.shape))
        back = run.plan_reverse(there)
        run.protect_field("u", u, (16, nz, 1), rows)
        run.protect_field("v", v, (16, nz, 1), rows)
        run.solve(advance=advance, energy=lambda: np.sum(v * v / 0.2 - (u - v) * laplacian()))
        print(run.statistics().why_exact)"""


def test_a_twin_on_a_small_grid_goes_on_until_it_shows_the_mode(tmp_path: Path) -> None:
    assert "errors gain energy" in start(PROGRAM, tmp_path).stdout


@pytest.mark.parametrize("seed, family", [
    pytest.param(731, "shear", id="one mode feeds another"),
    pytest.param(287, "shear", id="the first twin hides that behind its damping"),
    pytest.param(20209, "shear", id="both balances allow that gain"),
    pytest.param(1008, "wave", id="a wave gains nothing at its turn")])
def test_a_mode_that_a_search_got_past_the_verdict(seed: int, family: str) -> None:
    mpirun([PYTHON, ROOT / "tests/accuracy/twin_search.py", str(seed), "1", family], (1, 1))


def test_a_chain_of_modes_that_balances_by_chance() -> None:
    search = ROOT / "tests/accuracy/twin_search.py"
    mpirun([PYTHON, search, "82034", "1", "closed_chain", "6"], (1, 1),
           env={"OPENBLAS_NUM_THREADS": "1"})
