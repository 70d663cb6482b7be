"""examples/own_loop.f90 gives the answer of the program that it was ported from."""

import contextlib
import json
import re
from pathlib import Path

import pytest

from tests.launch.nodes import Nodes, wait_for
from tests.support.mpirun import BUILD, CACHE, ROOT, mpirun, needs_open_mpi, run

pytestmark = needs_open_mpi
SOURCE = (ROOT / "examples/own_loop.f90").read_text()
ADDED_LINE = re.compile(r"^.*! sbx\n", re.M)
WITH_SBX = [f"-I{BUILD}/fortran", f"-L{BUILD}/lib", f"-Wl,-rpath,{BUILD}/lib,--no-as-needed",
            "-lsbx_preload", "-lsbx_fortran", "-lsbx"]


@pytest.fixture(autouse=True)
def two_threads(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("OMP_NUM_THREADS", "2")
    monkeypatch.setenv("OMP_WAIT_POLICY", "passive")


def compiled(source: str, program: Path, *flags: str) -> Path:
    program.with_suffix(".f90").write_text(source)
    run([CACHE["MPI_Fortran_COMPILER"], "-O1", "-fopenmp", "-ffree-line-length-none",
         f"-I{CACHE['SBX_FFTW_FORTRAN_DIR']}", program.with_suffix(".f90"), "-o", program, *flags,
         "-lfftw3_mpi", "-lfftw3"])
    return program


def expect_the_original_answer(output: str, folder: Path) -> None:
    def table(text: str) -> dict[str, tuple[float, float]]:
        rows = re.findall(r"step (\d+): norm +(\S+), probe +(\S+)", text)
        return {step: (float(norm), float(probe)) for step, norm, probe in rows}

    original = compiled(ADDED_LINE.sub("", SOURCE).replace("! was: ", ""), folder / "original")
    expected, found = table(mpirun([original], (1,)).stdout), table(output)
    assert len(expected) == 10 and found.keys() == expected.keys()
    for column in 0, 1:
        peak = max(abs(row[column]) for row in expected.values())
        for step, row in expected.items():
            assert found[step][column] == pytest.approx(row[column], abs=2e-3 * peak)


def test_the_port_is_short_and_compresses(tmp_path: Path) -> None:
    assert len(ADDED_LINE.findall(SOURCE)) <= 25
    result = mpirun([BUILD / "examples/own_loop"], (1, 1))
    assert "verdict: balanced" in result.stderr
    expect_the_original_answer(result.stdout, tmp_path)


@pytest.mark.parametrize("ending", ["call run%destroy()", ""])
def test_a_loop_that_is_left_in_a_test_step_fails_the_job(ending: str, tmp_path: Path) -> None:
    source = SOURCE.replace("call run%destroy()", ending).replace(
        "case (SBX_STEP)", "case (SBX_STEP); if (step < steps) exit")
    result = mpirun([compiled(source, tmp_path / "left", *WITH_SBX)], (1, 1), code=64)
    assert "have held a test state" in result.stderr


def test_a_block_tolerance_compresses_it_with_no_energy(tmp_path: Path) -> None:
    source = SOURCE.replace("sbx_options(", "sbx_options(block_tolerance=1d-5, ").replace(
        "plan_tasks(", "plan_tasks(energy=.false., ")
    result = mpirun([compiled(source, tmp_path / "blocks", *WITH_SBX)], (1, 1))
    assert float(re.findall(r"ratio (\S+)  no bound on the run", result.stderr)[-1]) > 3
    expect_the_original_answer(result.stdout, tmp_path)


def test_it_survives_a_killed_machine(tmp_path: Path) -> None:
    hold = tmp_path / "hold"
    hold.touch()
    waits = f"""flush (6)
        if (steps_done == 160) call run%save_next()
        do while (steps_done == 180 .and. access("{hold}", " ") == 0)
          call sleep(1)
        end do"""
    with contextlib.closing(Nodes(tmp_path, 3)) as nodes:
        nodes.options = ["--ranks", 2, "--spares", 1]
        nodes.program = [compiled(SOURCE.replace("flush (6)", waits), tmp_path / "held", *WITH_SBX)]
        nodes.start()

        def having(text: str) -> list[int]:
            return [node for node in range(3) if text in nodes.log(node)]

        wait_for(lambda: having("step 180: norm"))
        nodes.kill(*having("step 180: norm"))
        hold.unlink()
        assert nodes.wait() == [0, 0]
        assert having("verdict: balanced")
        expect_the_original_answer("".join(map(nodes.log, range(3))), tmp_path)
    events = [json.loads(line) for log in tmp_path.rglob("events.jsonl")
              for line in log.read_text().splitlines() if '"restored"' in line]
    assert max(event["step"] for event in events) >= 160
