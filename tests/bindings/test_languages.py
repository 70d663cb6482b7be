"""The examples give the analytic answer, and each language's own checks pass."""

import math
import re
from pathlib import Path

import pytest

from tests.support.mpirun import (BUILD, CACHE, PYTHON, ROOT, Command, mpirun, needs_open_mpi,
                                  run)

TODAYS = [
    *(pytest.param([BUILD / f"examples/strings_{x}"], id=x) for x in ("cpp", "c", "fortran")),
    pytest.param([PYTHON, ROOT / "examples/strings.py"], id="python", marks=needs_open_mpi),
]
RELEASED = [
    *(pytest.param([BUILD / f"tests/release/released_strings_{x}"], id=f"released_{x}")
      for x in ("cpp", "c", "fortran")),
    pytest.param([PYTHON, ROOT / "tests/release/strings.py"], id="released_python",
                 marks=needs_open_mpi),
]
EXAMPLES = TODAYS + RELEASED


def expect_the_analytic_answer(output: str) -> None:
    """The last state, and the trace half way if the example has one."""
    angle = math.acos(1 + (0.5 * math.cos(2 * math.pi / 32) - 0.51) / 2)
    [line] = [line for line in output.splitlines() if line.startswith("u = ")]
    printed = [float(number) for number in re.findall(r"-?\d*\.\d+", line)]
    steps = (200, 100) if "half way" in line else (200,)
    assert printed == pytest.approx([math.cos((n + 0.5) * angle) / math.cos(angle / 2)
                                     for n in steps], abs=3e-3)


@pytest.mark.parametrize("example", EXAMPLES)
def test_example(example: Command) -> None:
    expect_the_analytic_answer(mpirun(example).stdout)


@needs_open_mpi
@pytest.mark.parametrize("example", EXAMPLES)
def test_example_resumes_under_sbx_run(example: Command, tmp_path: Path,
                                       monkeypatch: pytest.MonkeyPatch) -> None:
    # Those of release 0.1 take no test steps, and declare no inputs.
    if "release" in str(example[-1]):
        monkeypatch.setenv("SBX_FINGERPRINT", "strings")
    for _ in range(2):
        expect_the_analytic_answer(run([BUILD / "bin/sbx", "run", "--machines", "2", "--ranks", "2",
                                        "--store", tmp_path, "--", *example]).stdout)
    assert any('"restored"' in log.read_text() for log in tmp_path.rglob("events.jsonl"))


@needs_open_mpi
@pytest.mark.parametrize("example", TODAYS)
def test_example_refuses_a_store_that_is_past_its_last_step(example: Command,
                                                            tmp_path: Path) -> None:
    longer = tmp_path / "longer.py"
    longer.write_text((ROOT / "examples/strings.py").read_text().replace("32, 200", "32, 210"))
    sbx_run: Command = [BUILD / "bin/sbx", "run", "--machines", "2", "--ranks", "2",
                        "--store", tmp_path / "stores", "--"]
    run([*sbx_run, PYTHON, longer])
    refused = run([*sbx_run, *example], code=64)
    assert "the store holds step 210" in refused.stderr
    assert "u = " not in refused.stdout


@needs_open_mpi
def test_an_exception_on_one_rank_ends_the_job(tmp_path: Path) -> None:
    program = tmp_path / "bug.py"
    program.write_text("""if True:
        import sys, sbx
        from mpi4py import MPI
        comm = MPI.COMM_WORLD
        with sbx.exit_on_error(), sbx.Run(comm, steps=1, checkpoint_folder=sys.argv[1],
                                          checkpoint_copies=1) as run:
            def step(_):
                if comm.rank == 1:
                    raise ValueError("a bug of the solver")
                comm.Barrier()
            run.no_inputs()
            run.no_test_steps()
            run.solve(step)""")
    assert "a bug of the solver" in mpirun([PYTHON, program, tmp_path / "out"], code=1).stderr


def test_fortran_module(tmp_path: Path) -> None:
    program = BUILD / "test-bin/fortran_checks"
    assert "all passed" in mpirun([program, tmp_path]).stdout
    assert "sbx: the plan is null" in mpirun([program, "unchecked"], code=64).stderr


@pytest.mark.parametrize("call", [
    "run%protect_field('u', {}, [2, 1, 1], box)", "run%protect_memory('u', {})",
    "run%input('u', {})",
    "run%protect_wave_pair('u', u, u, {}, [2, 1, 1], box, [1d0, 1d0, 1d0], 1d0)",
    "plan%start({}, u)", "plan%start(u, {})", "op%apply_each([sbx_field(u)], [sbx_field({})])"])
def test_fortran_keeps_the_address_of_no_temporary(call: str, tmp_path: Path) -> None:
    source = tmp_path / "client.f90"
    for argument, code in ("u", 0), ("2 * u", 1), ("u([2, 1])", 1), ("no_target", 1):
        source.write_text(f"""
            use sbx
            type(sbx_run) :: run; type(sbx_plan) :: plan
            type(sbx_operator) :: op; type(sbx_box) :: box
            real, target :: u(2); real :: no_target(2)
            call {call.format(argument)}
            end""")
        run([CACHE["CMAKE_Fortran_COMPILER"], "-fsyntax-only", f"-I{BUILD}/fortran", source], code)


@needs_open_mpi
def test_python_package(tmp_path: Path) -> None:
    program: Command = [PYTHON, "-m", "mpi4py", ROOT / "tests/bindings/python_checks.py"]
    assert "all passed" in mpirun([*program, tmp_path]).stdout
    assert "sbx: 'zip' is none of" in mpirun([*program, "unchecked"], code=64).stderr


@pytest.mark.parametrize("program", [
    pytest.param([BUILD / "test-bin/fortran_spectral_checks"], id="fortran"),
    pytest.param([PYTHON, "-m", "mpi4py", ROOT / "tests/bindings/python_spectral_checks.py"],
                 id="python", marks=needs_open_mpi)])
def test_the_fft_and_derivatives(program: Command, tmp_path: Path) -> None:
    assert "all passed" in mpirun([*program, tmp_path]).stdout
