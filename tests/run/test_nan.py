"""A job whose result holds NaN does not exit with 0, unless it has declared that marker."""
from pathlib import Path

import pytest

from tests.support.mpirun import PYTHON, mpirun, needs_open_mpi

pytestmark = needs_open_mpi
PROGRAM = """if True:
    import sys, numpy as np, sbx
    from mpi4py import MPI
    comm, out, words = MPI.COMM_WORLD, sys.argv[1], sys.argv[2:]
    u, image = np.zeros((2, 1, 8, 8), np.float32)
    where = (comm.size, 8, 8), ((comm.rank, 0, 0), u.shape)

    def term(name, n):
        bad = np.inf if "inf" in words else np.nan
        return bad if name in words and n == 20 and comm.rank == 1 else 1

    def output(n):
        image[0, 7, 7] += term("image", n)
        frames.append(n, np.full_like(u, term("frames", n)))
        kind = ">c8" if "big_endian" in words else "c16"
        movie.append_field(n, np.full(u.shape, complex(0, term("movie", n)), kind), *where)
        movie.append_field(n, np.full(u.shape, -1, np.int32), *where)

    with sbx.exit_on_error(), sbx.Run(comm, steps=100, checkpoint_folder=out) as run:
        run.protect_field("u", u, *where)
        run.protect_image("image", image, *where)
        traces = sbx.Traces([comm.rank], lambda: [term("traces", u[0, 0, 0])])
        frames = sbx.Series(run, "frames", u.dtype, *where)
        movie = sbx.Stream(run, "movie")
        if "declared" in words:
            run.allow_nan(words[-1])
        run.no_inputs()
        run.no_test_steps()
        run.solve(lambda n: np.add(u, term("u", n + 1), out=u), traces=traces, after_step=output,
                  last_step=20)
        run.keep("kept", u * term("kept", 20), *where)
"""


def start(out: Path, *words: str, code: int = 0) -> str:
    return mpirun([PYTHON, "-c", PROGRAM, out, *words], [1, 1], code).stderr


@pytest.mark.parametrize("name", ["image", "traces", "frames", "kept", "movie"])
def test_a_result_may_hold_nan_only_as_a_declared_marker(name: str, tmp_path: Path) -> None:
    assert f'allow_nan("{name}")' in start(tmp_path / "plain", name, code=70)
    assert "NaN or Inf" in start(tmp_path / "inf", "inf", name, code=70)
    start(tmp_path / "marked", "declared", name)


def test_a_state_that_ends_with_nan_fails(tmp_path: Path) -> None:
    assert "NaN or Inf" in start(tmp_path, "u", code=70)


def test_a_run_that_ends_early_with_nan_fails() -> None:
    program = """if True:
    import numpy as np, sbx
    from mpi4py import MPI
    u, image = np.ones((2, 1, 8, 8))
    where = u.shape, ((0, 0, 0), u.shape)
    with sbx.exit_on_error(), sbx.Run(MPI.COMM_WORLD, steps=100) as run:
        run.protect_field("u", u, *where)
        run.protect_image("image", image, *where)
        def output(n):
            image[...] += np.nan
            if n == 20:
                run.end_here()
        run.solve(advance=lambda _: np.negative(u, out=u), energy=lambda: float(np.sum(u * u)),
                  after_step=output)"""
    assert 'allow_nan("image")' in mpirun([PYTHON, "-c", program], [1], 70).stderr


def test_a_movie_in_another_byte_order_is_read_too(tmp_path: Path) -> None:
    assert 'allow_nan("movie")' in start(tmp_path, "big_endian", "movie", code=70)


@pytest.mark.parametrize("last", ["1", "nan", "inf"])
def test_so_is_one_whose_bytes_the_program_has_swapped(last: str, tmp_path: Path) -> None:
    program = """if True:
    import sys, numpy as np, sbx
    from mpi4py import MPI
    comm, out = MPI.COMM_WORLD, sys.argv[1]
    u = np.random.default_rng(1).random((32, 32, 32))
    with (sbx.exit_on_error(),
          sbx.Run(comm, steps=1, checkpoint_folder=out, checkpoint_copies=1) as run):
        where = u.shape, ((0, 0, 0), u.shape)
        run.protect_field("u", u, *where)
        movie = sbx.Stream(run, "movie")
        def output(n):
            for frame in u.astype("f4"), u.copy():
                frame[-1, -1, -1] = float(sys.argv[2])
                assert np.isnan(frame.byteswap()).any()
                movie.append_field(n, frame.byteswap(), *where)
        run.no_inputs()
        run.solve(lambda n: None, lambda: float(np.sum(u * u)), after_step=output)"""
    mpirun([PYTHON, "-c", program, tmp_path, last], [1], 0 if last == "1" else 70)


def test_a_marker_is_declared_for_one_result_alone(tmp_path: Path) -> None:
    assert 'allow_nan("image")' in start(tmp_path, "declared", "image", "frames", code=70)
