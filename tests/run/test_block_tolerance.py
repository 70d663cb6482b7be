"""A nonlinear solver with a bound on each block resumes, and is always told that it has no more."""
import json
import math
from pathlib import Path
from typing import Any

import pytest

from tests.support.mpirun import BUILD, PYTHON, mpirun, needs_open_mpi, run

pytestmark = needs_open_mpi
CLIENT = Path(__file__).with_name("blocks_client.py")


def start(out: Path, way: str = "plans", machines: tuple[int, ...] = (1, 1), code: int = 0,
          store: Path | None = None, **options: object) -> dict[str, Any]:
    env = {"LD_PRELOAD": str(BUILD / "lib/libsbx_preload.so")} if way == "preload" else {}
    env |= {"SBX_STORE": str(store)} if store else {}
    result = mpirun([PYTHON, CLIENT, out, way, json.dumps(options)], machines, code, env)
    return {"log": result.stderr, **(json.loads(result.stdout) if code == 0 else {})}


def says_no_bound(result: dict[str, Any], out: Path) -> set[bool]:
    run([BUILD / "bin/sbx", "report", out])
    return {result["log"].count("THE WHOLE RUN HAS NO BOUND") > 1,
            "NO BOUND" in run([PYTHON, "-c", f"import sbx; sbx.open('{out}')"]).stderr,
            result["verdict"] == "unbounded", math.isinf(result["estimate"]),
            '"unbounded":1' in (out / "report.html").read_text()}


@pytest.mark.parametrize("way", ["plans", "fft", "preload"])
def test_blocks_are_bounded_through_a_restart(way: str, tmp_path: Path) -> None:
    start(tmp_path, way, code=75, block_tolerance=1e-4, stop_at=10)
    result = start(tmp_path, way, (2, 1), block_tolerance=1e-4)
    assert "resuming" in result["log"] and result["ratio"] > 4
    assert 1e-8 < result["error"] < 1e-3
    assert way == "fft" or 5e-5 < result["worst_block"] <= 1e-4
    assert says_no_bound(result, tmp_path) == {True}


def test_a_resume_without_it_starts_over(tmp_path: Path) -> None:
    start(tmp_path, code=75, block_tolerance=1e-4, stop_at=10)
    for steps in 40, 40, 50:
        result = start(tmp_path, steps=steps)
        assert result["error"] < 1e-13 and says_no_bound(result, tmp_path) == {False}


def test_a_start_that_asks_for_less_error_takes_the_steps_again(tmp_path: Path) -> None:
    start(tmp_path, block_tolerance=1e-3)
    result = start(tmp_path, block_tolerance=1e-6)
    assert result["given_up"] == 40 and result["error"] < 1e-5
    result = start(tmp_path, compress="lossless")
    assert result["error"] < 1e-13 and says_no_bound(result, tmp_path) == {False}


def test_a_new_folder_without_it_does_not_adopt_such_steps(tmp_path: Path) -> None:
    common: dict[str, Any] = {"machines": (2,), "store": tmp_path / "store", "checkpoint_copies": 1}
    start(tmp_path / "first", block_tolerance=1e-3, **common)
    result = start(tmp_path / "second", **common)
    assert result["error"] < 1e-13 and result["verdict"] == "exact"


@pytest.mark.parametrize("length, bound", [(128, 1e-4), (1024, 1e-2)])
def test_small_blocks_shrink_and_noise_is_no_hidden_source(tmp_path: Path, length: int,
                                                           bound: float) -> None:
    program = f"""if True:
        import numpy as np, sbx
        from mpi4py import MPI
        grid, first = (12, 12, {length}), 6 * MPI.COMM_WORLD.rank
        rows = sbx.Box((first, 0, 0), (6, 12, {length}))
        columns = sbx.Box((0, first, 0), (12, 6, {length}))
        x, y, z = np.ogrid[first:first + 6, :12, :{length}]
        u = np.cos(np.pi * x / 6) * np.cos(0.01 * (12 * y + z))
        v, f, lines = 0 * u, 0 * u, np.zeros(columns.extent)
        def force():
            out.exchange(u, lines)
            back.exchange((np.roll(lines, 1, 0) + np.roll(lines, -1, 0)) / 4 - 0.51 * lines, f)
            return f
        def advance(_):
            v[...] += force()
            u[...] += v
        with sbx.exit_on_error(), sbx.Run(
                MPI.COMM_WORLD, steps=300, compress="always", block_tolerance={bound},
                checkpoint_folder="{tmp_path}", checkpoint_every_steps=10) as run:
            out = run.plan_transpose(u.dtype, rows, columns)
            back = run.plan_reverse(out)
            run.protect_field("u", u, grid, rows)
            run.protect_field("v", v, grid, rows)
            run.solve(advance=advance, energy=lambda: float(np.sum(v * v - (u - v) * force())))
            assert run.statistics().bytes_raw > 2 * run.statistics().bytes_sent"""
    mpirun([PYTHON, "-c", program], [1, 1])
