"""Programs that know nothing of sbx, run under the preload library."""

import re
import shutil
import subprocess
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pytest

from tests.checkpoint.folders import PRELUDE
from tests.support.mpirun import BUILD, PYTHON, ROOT, Command, mpirun, needs_open_mpi

PRELOAD = {"LD_PRELOAD": str(BUILD / "lib/libsbx_preload.so")}
ALWAYS = {**PRELOAD, "SBX_COMPRESS": "always"}
FORTRAN = [BUILD / "test-bin/fortran_calls"]


def fftw(out: Path) -> Command:
    return [BUILD / "test-bin/fftw_wave_float64", "30", "140", out]


def mpi4py_fft(out: Path) -> Command:
    return [PYTHON, ROOT / "tests/preload/pencil_fft.py", out, "30"]


def calls_through_sbx(summary: str) -> int:
    return int(re.findall(r"(\d+) of \d+ all-to-all calls went through sbx", summary)[0])


@needs_open_mpi
@pytest.mark.parametrize("program", [fftw, mpi4py_fft])
def test_bits_are_kept_unless_a_bound_is_stated(program: Callable[[Path], Command],
                                                tmp_path: Path) -> None:
    cases: dict[str, dict[str, str]] = {
        "plain": {}, "default": PRELOAD, "always": ALWAYS,
        "lossy": {**ALWAYS, "SBX_RELATIVE_ERROR": "1e-6"}}
    summary = {name: mpirun(program(tmp_path / name), (2, 2), env=env).stderr
               for name, env in cases.items()}
    plain, default, always, lossy = (np.fromfile(tmp_path / name) for name in cases)
    assert plain.tobytes() == default.tobytes() == always.tobytes()
    assert calls_through_sbx(summary["always"]) > 250
    assert 0 < np.linalg.norm(lossy - plain) / np.linalg.norm(plain) < 1e-3
    assert float(re.findall(r"(\S+)x smaller", summary["lossy"])[0]) > 2.5


@needs_open_mpi
def test_in_place_fftw_is_said_to_go_around(tmp_path: Path) -> None:
    summary = mpirun([*fftw(tmp_path / "u"), "in-place"], env=ALWAYS).stderr
    assert calls_through_sbx(summary) == 0
    assert "went around sbx in MPI_Sendrecv" in summary


@needs_open_mpi
def test_a_bound_takes_in_place_fftw_too(tmp_path: Path) -> None:
    mpirun([*fftw(tmp_path / "plain"), "in-place"], (2, 2))
    summary = mpirun([*fftw(tmp_path / "lossy"), "in-place"], (2, 2),
                     env={**ALWAYS, "SBX_RELATIVE_ERROR": "1e-6"}).stderr
    plain, lossy = np.fromfile(tmp_path / "plain"), np.fromfile(tmp_path / "lossy")
    assert 0 < np.linalg.norm(lossy - plain) / np.linalg.norm(plain) < 1e-3
    assert "went around" not in summary


def fftw_under_run(out: Path) -> Command:
    return [BUILD / "test-bin/fftw_run_float32", "30", "140", out]


def fftw_in_place_under_run(out: Path) -> Command:
    return [*fftw_under_run(out), "in-place"]


def mpi4py_fft_under_run(out: Path) -> Command:
    return [PYTHON, ROOT / "tests/preload/pencil_wave.py", out, "140"]


@needs_open_mpi
@pytest.mark.parametrize("program", [fftw_under_run, fftw_in_place_under_run, mpi4py_fft_under_run])
def test_a_run_takes_the_transposes_and_no_other_bound_counts(
        program: Callable[[Path], Command], tmp_path: Path) -> None:
    mpirun(program(tmp_path / "plain"), (2, 2))
    result = mpirun(program(tmp_path / "taken"), (2, 2),
                    env={**ALWAYS, "WAVE_ALWAYS": "1", "SBX_RELATIVE_ERROR": "0.1"})
    plain, taken = (np.fromfile(tmp_path / name, np.float32) for name in ("plain", "taken"))
    assert 0 < np.linalg.norm(taken - plain) / np.linalg.norm(plain) < 1e-3 * np.sqrt(140 / 50_000)
    assert float(re.findall(r"(\S+)x smaller", result.stdout)[0]) > 2
    assert "the stated bound was ignored" in result.stderr


@pytest.mark.parametrize("bound", [0, 1e-3])
def test_fortran_loses_only_floating_point_digits(bound: float) -> None:
    result = mpirun(FORTRAN, env={**ALWAYS, "SBX_ABSOLUTE_ERROR": str(bound)})
    real_error, wrong_values = map(float, result.stdout.split())
    assert bound / 100 <= real_error <= bound
    assert wrong_values == 0
    assert calls_through_sbx(result.stderr) == 30 - 2  # The first call of each layout passes.


@pytest.mark.parametrize("mix", ["threads", "pool", "counts"])
def test_ranks_may_make_one_call_in_different_ways(mix: str) -> None:
    if "lacks" in mpirun([BUILD / "test-bin/mixed_calls", mix], (1, 1), env=PRELOAD).stdout:
        pytest.skip("it needs OpenMP, or MPI 4")


def test_one_machine_is_left_alone() -> None:
    result = mpirun(FORTRAN, (3,), env={**PRELOAD, "SBX_RELATIVE_ERROR": "0.1"})
    assert calls_through_sbx(result.stderr) == 0
    assert float(result.stdout.split()[0]) == 0


@pytest.mark.parametrize("name, value", [
    ("SBX_RELATIVE_ERROR", "0,001"), ("SBX_ABSOLUTE_ERROR", "-1"), ("SBX_PLANES", "4x"),
    ("SBX_COMPRESS", "yes"), ("SBX_BYTES", "int32")])
def test_a_bad_setting_is_named_once(name: str, value: str) -> None:
    result = mpirun(FORTRAN, env={**PRELOAD, name: value}, code=64)
    assert result.stderr.count(f"{name} is '{value}'") == 1


def test_settings_that_reach_only_some_ranks_are_refused() -> None:
    result = mpirun(FORTRAN, env=PRELOAD, first_env={"SBX_RELATIVE_ERROR": "1e-4"}, code=64)
    assert "differ between ranks" in result.stderr


@needs_open_mpi
@pytest.mark.parametrize("compress", ["lossless", "always"])
def test_node_numbers_arrive_whole_in_test_steps(tmp_path: Path, compress: str) -> None:
    program = PRELUDE + """
    u, lines, got = np.zeros((4, 16, 16)), np.zeros((4, 16, 16)), np.zeros((2, 2))
    def step(n):
        pairs = [[1024 * to + 500 + comm.rank, n < 30] for to in (0, 1)]
        is_sent = n < 30 or words[0] == "always"
        comm.Alltoall(is_sent * np.array(pairs, float), got)
        assert not is_sent or list(got[:, 0] - 1024 * comm.rank) == [500, 501]
        u[...] += 1e12 * np.sin(n)
        u.flat[500:502] += got[:, 1]
        comm.Alltoall(u, lines)
        comm.Alltoall(np.roll(lines, 257), u)
    with sbx.exit_on_error(), open_run("out", compress=words[0]) as run:
        run.protect_field("u", u, (8, 16, 16), ((4 * comm.rank, 0, 0), u.shape))
        run.solve(step, lambda: float(np.sum(u * u)), last_step=int(words[1]))
        assert (run.statistics().error_estimate > 0) == (words[0] == "always")"""
    for last_step in "60", "100":
        mpirun([PYTHON, "-c", program, tmp_path, compress, last_step], (1, 1), env=PRELOAD)


# It sends node numbers in the same call as its field, which it damps and moves to the other rank.
BESIDE_THE_FIELD = """
    del os.environ["SBX_STORE"]
    u = np.random.default_rng(comm.rank).normal(size=(16, 32, 32)).astype(words[0]) * 1e4
    first, nodes = u.copy(), np.arange(100001, 100257).reshape(2, -1).astype(u.dtype)
    def step(n):
        comm.Alltoall(sent := np.concatenate([u.reshape(2, -1), nodes], 1), got := 0 * sent)
        u[...] = 0.99 * got[:, :-128].reshape(u.shape)
        assert (got[:, -128:] == nodes[comm.rank]).all()
    with sbx.exit_on_error(), sbx.Run(comm, steps=30, compress="always", block_tolerance=1e-3,
                                      progress=False) as run:
        run.protect_field("u", u, (32, 32, 32), ((16 * comm.rank, 0, 0), u.shape))
        if "untested" in words:
            run.no_test_steps()
        run.solve(step, lambda: float(np.sum(u * u)))
        assert 1e-4 < np.linalg.norm(u / 0.99**30 - first) / np.linalg.norm(first) < 1e-2"""


@needs_open_mpi
@pytest.mark.parametrize("tests", ["tested", "untested"])
@pytest.mark.parametrize("kind", ["float64", "float32"])
def test_node_numbers_arrive_whole_under_a_block_tolerance(tmp_path: Path, kind: str,
                                                           tests: str) -> None:
    mpirun([PYTHON, "-c", PRELUDE + BESIDE_THE_FIELD, tmp_path, kind, tests], (1, 1), env=PRELOAD)


@needs_open_mpi
def test_with_no_test_steps_late_fields_and_odd_steps_are_compressed(tmp_path: Path) -> None:
    """The field is at rest until step 11. Each fifth step begins with a call of another shape, and
    every step sends coefficients, which must stay exact."""
    program = """
    u, taken, lossy = np.zeros((16, 32, 32)), [], []
    rng = np.random.default_rng(comm.rank)
    coefficients = np.tile(np.sqrt(np.arange(4096.0)), 2)
    def swapped(sent):
        comm.Alltoall(sent, got := np.empty_like(sent))
        return got
    def step(n):
        taken.append(n)
        u[...] = rng.normal(size=u.shape) * (n > 10)
        if n % 5 == 4:
            swapped(u[:2])
        back = swapped(swapped(u))
        assert np.linalg.norm(back - u) <= 2e-3 * np.linalg.norm(u)
        assert np.array_equal(swapped(coefficients), coefficients)
        lossy.append(not np.array_equal(back, u))
    with sbx.exit_on_error(), sbx.Run(comm, steps=60, compress="always", block_tolerance=1e-3,
                                      progress=False, checkpoint_every_steps=20) as run:
        run.protect_field("u", u, (32, 32, 32), ((16 * comm.rank, 0, 0), u.shape))
        run.no_inputs()
        run.no_test_steps()
        run.solve(step)
        assert run.statistics().checkpoints_saved >= 3
    assert taken == list(range(60)) and all(lossy[40:]), lossy"""
    result = mpirun([PYTHON, "-c", PRELUDE + program, tmp_path], (1, 1), env=PRELOAD)
    assert "no exchange" not in result.stderr


@needs_open_mpi
@pytest.mark.parametrize("tests", ["tested", "untested"])
def test_a_table_in_a_fields_place_is_exact(tmp_path: Path, tests: str) -> None:
    """Both go by strided types. From step 10, each fifth step leaves the field out."""
    program = """
    u, tables_error, fields_error = np.zeros((3, 16, 32, 32), np.float32)
    table = np.sin(0.01 * np.arange(u.size, dtype=u.dtype)).reshape(u.shape)
    halves = [MPI.FLOAT.Create_subarray(u.shape, (16, 16, 32), (0, at, 0)).Commit()
              for at in (0, 16)]
    def swapped(sent):
        comm.Alltoallw([sent, halves], [got := np.empty_like(sent), halves])
        return got
    def step(n):
        u[...] += table * np.float32(np.cos(n))
        if n < 10 or n % 5:
            fields_error[...] = swapped(swapped(u)) - u
        half = table[:, 16 * comm.rank:][:, :16]
        tables_error[...] += abs(swapped(table) - np.concatenate([half, half], 1))
    with sbx.exit_on_error(), sbx.Run(comm, steps=24, compress="always", block_tolerance=1e-3,
                                      progress=False) as run:
        for name, array in ("u", u), ("table", tables_error), ("field", fields_error):
            run.protect_field(name, array, (32, 32, 32), ((16 * comm.rank, 0, 0), u.shape))
        run.no_inputs()
        if "untested" in words:
            run.no_test_steps()
        run.solve(step, lambda: float(np.sum(u * u)))
    assert fields_error.any() and not tables_error.any()"""
    mpirun([PYTHON, "-c", PRELUDE + program, tmp_path, tests], (1, 1), env=PRELOAD)


# The field swings by `pace` radians a step. Steps 10 and 20 first send a new table in its place.
NEW_TABLES = """
    u, errors = np.zeros((2, 16, 32, 32), np.float32)
    wave = np.sin(0.01 * np.arange(u.size, dtype=u.dtype)).reshape(u.shape)
    pace, taken, lossy = float(words[0]), [], []
    def error_of(sent):
        comm.Alltoall(sent, got := np.empty_like(sent))
        return abs(got - np.concatenate([sent[8 * comm.rank:][:8]] * 2))
    def step(n):
        taken.append(n)
        if n in (10, 20):
            errors[...] += error_of(np.cos(n * wave))
        u[...] = wave * np.float32(np.cos(pace * n))
        lossy.append(error_of(u).any())
    with sbx.exit_on_error(), sbx.Run(comm, steps=60, compress="always", block_tolerance=1e-3,
                                      progress=False, checkpoint_every_steps=4) as run:
        for name, array in ("u", u), ("errors", errors):
            run.protect_field(name, array, (32, 32, 32), ((16 * comm.rank, 0, 0), u.shape))
        run.no_inputs()
        run.no_test_steps()
        run.solve(step)
    assert not errors.any() and all(lossy[-35:]), lossy
    if comm.rank == 0:
        print(len(taken))"""


@needs_open_mpi
@pytest.mark.parametrize(("pace", "steps"), [(0.1, 60), (1.0, 11 + 21 + 60)])
def test_a_new_table_before_a_field_is_exact(tmp_path: Path, pace: float, steps: int) -> None:
    """Only if the field changes too fast for a table to show does the run go back."""
    command = [PYTHON, "-c", PRELUDE + NEW_TABLES, str(tmp_path), str(pace)]
    assert int(mpirun(command, (1, 1), env=PRELOAD).stdout) == steps


@needs_open_mpi
@pytest.mark.parametrize("odd", [11, 59])
def test_a_save_does_not_confirm_a_tables_noise(tmp_path: Path, odd: int) -> None:
    """A save is due after the odd step, and the first start ends as its second pass begins."""
    program = NEW_TABLES.replace("n in (10, 20)", f"n == {odd}").replace("-35:", "-9:-1")
    program = program.replace("        taken.append(n)\n", """\
        if n in taken and "ends" in words:
            raise KeyboardInterrupt
        taken.append(n)
        if n == ODD:
            run.save_next()
""".replace("ODD", str(odd)))
    command = [PYTHON, "-c", PRELUDE + program, str(tmp_path), "1.0"]
    assert mpirun([*command, "ends"], (1, 1), None, PRELOAD).returncode != 0
    assert int(mpirun(command, (1, 1), env=PRELOAD).stdout) == 60


OTHER_MPI = "libmpich.so.12"


@needs_open_mpi
@pytest.mark.skipif(shutil.which("mpirun.mpich") is None, reason="it needs a second MPI")
def test_a_program_or_a_launcher_of_another_mpi_is_refused() -> None:
    program = f"import ctypes; ctypes.CDLL('{OTHER_MPI}'); from mpi4py import MPI"
    assert "the program uses MPICH" in mpirun([PYTHON, "-c", program], (1,), 64, PRELOAD).stderr
    ended = subprocess.run(["mpirun.mpich", "-n", "2", "env", "LD_PRELOAD=" + PRELOAD["LD_PRELOAD"],
                            PYTHON, "-c", "from mpi4py import MPI"],
                           capture_output=True, text=True, timeout=120)
    assert ended.returncode != 0
    assert "finds none of the launcher's 2 ranks" in ended.stderr
