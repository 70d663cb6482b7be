"""Edits of a program that has declared no inputs, which its first probes do not show."""
from pathlib import Path

import pytest

from tests.support.mpirun import PYTHON, mpirun, needs_open_mpi

pytestmark = needs_open_mpi
PROGRAM = """
import sys, numpy as np, sbx
from mpi4py import MPI
comm, (out, case, value) = MPI.COMM_WORLD, sys.argv[1:]
value, rows, f = float(value), 12 // comm.size, np.float32
grid, box = (12, 12, 8), sbx.Box((comm.rank * rows, 0, 0), (rows, 12, 8))
u, v, extra = np.zeros((3, *box.extent), f)
stiffness = np.full(box.extent, 0.1, f)
if case == "overflow" and comm.rank == 0:
    stiffness[1, 1, 1] = value
np.seterr(all="ignore")

def advance(amplitudes):
    v[...] -= (u * f(1e22)) * stiffness * f(1e-22) if case == "overflow" else stiffness * u
    if case == "bounded":
        v[...] -= f(value) * np.sign(v) * (abs(v) > 0.02)
    if case == "narrow":
        v[...] -= f(0.25) * v + f(value) * v * (abs(v) > 1e-6) * (abs(v) < 1e-2)
    v[:, 3, 3] += f(amplitudes[0])
    if case == "memory":
        extra[...] = f(0.5) * extra + f(1e12) * v
        v[...] -= f(1e-15) * extra
        u[...] = u - f(0.5) * (u - np.clip(u, -value, value))
    u[...] += v

sources = lambda n: [np.sin(0.3 * n) * (n < 30 or case == "memory")]

def step(n):
    advance(sources(n))
    extra[...] += f(np.cos(0.4137 * n) * (0.5 if value <= n < value + 2 else 1)) * u

with sbx.exit_on_error(), sbx.Run(comm, steps=100, progress=False, checkpoint_folder=out) as run:
    for name, array in [("u", u), ("v", v)] + [("extra", extra)] * (case in ("taper", "memory")):
        run.protect_field(name, array, grid, box)
    if case == "bounded":
        run.no_inputs()
    solver = dict(step=step) if case == "taper" else dict(sources=sources, advance=advance)
    run.solve(energy=lambda: float(np.sum(v.astype(float)**2 + 0.1 * u * (u.astype(float) - v))),
              **solver)
"""


def start(folder: Path, case: str, value: float, code: int = 0, ranks: int = 2) -> str:
    return mpirun([PYTHON, "-c", PROGRAM, folder, case, str(value)], [ranks - 1, 1], code).stderr


@pytest.mark.parametrize("case, old, new, words", [
    ("taper", 64, 70, "its step 64 treated extra otherwise"),
    ("bounded", 0, 0.01, "its step was linear"),
    ("overflow", 1e-3, 1.005e-3, "another result")])
def test_an_edit_is_refused_on_any_ranks(case: str, old: float, new: float, words: str,
                                         tmp_path: Path) -> None:
    start(tmp_path, case, old)
    for ranks in 2, 3:
        assert words in start(tmp_path, case, new, 64, ranks)
    start(tmp_path, case, old, ranks=3)


def test_a_loud_memory_variable_hides_no_yield(tmp_path: Path) -> None:
    assert "a resume needs" in start(tmp_path, "memory", 1)
    assert "another result" in start(tmp_path, "memory", 2, 64)


def test_a_term_between_the_rungs_shows_in_the_restored_state(tmp_path: Path) -> None:
    assert "not linear" not in start(tmp_path, "narrow", 0.01)
    assert "no_inputs" in start(tmp_path, "narrow", 0.02, 64)
