"""The programs of 0.1 and 0.2 are still right, and compressed once they have had their upgrade.

Each loop takes the place of the one in the Python example of 0.1.
"""
import re
from pathlib import Path

import numpy as np
import pytest

from tests.bindings.test_languages import expect_the_analytic_answer
from tests.support.mpirun import BUILD, PYTHON, Command, mpirun, needs_open_mpi, run

HERE = Path(__file__).parent

UNTESTED = """
    run.no_test_steps()
    run.solve(step, energy)
"""
UPGRADES = {
    "solve": """
    run.solve(step, energy)
""",
    "output": """
    run.no_inputs()
    run.solve(step, energy, after_step=lambda n: None)
""",
    "bearable": """
    run.no_inputs()
    bearables = iter((1e-4, 1.0))
    run.solve(step, energy, before_steps=lambda n: run.limit_error(1e-3),
              bearable=lambda: next(bearables))
    assert run.statistics().steps_given_up == STEPS
"""}
PROGRAMS_OF_02 = [
    *(pytest.param([BUILD / f"tests/release/v02/v02_strings_{x}"], id=x)
      for x in ("cpp", "c", "fortran")),
    pytest.param([PYTHON, HERE / "v02/strings.py"], id="python"),
]
pytestmark = needs_open_mpi


def run_edited(folder: Path, example: str, old: str = "", new: str = "") -> float:
    """Checks the answer, and returns the ratio of the exchanges."""
    text = (HERE / example).read_text()
    assert old in text
    program = folder / "program.py"
    program.write_text(text.replace(old, new)
                       .replace("tolerance=1e-3", "tolerance=1e-3, compress='always'"))
    result = mpirun([PYTHON, program])
    expect_the_analytic_answer(result.stdout)
    return float(re.findall(r"ratio (\S+)", result.stderr)[-1])


def test_a_loop_of_01_is_exact_with_no_test_steps(tmp_path: Path) -> None:
    check = "    assert run.statistics().error_estimate == run.statistics().lossy_uses == 0\n"
    run_edited(tmp_path, "strings.py", UNTESTED, UNTESTED + check)


@pytest.mark.parametrize("upgrade", UPGRADES)
def test_its_upgrade_is_compressed(tmp_path: Path, upgrade: str) -> None:
    ratio = run_edited(tmp_path, "strings.py", UNTESTED, UPGRADES[upgrade])
    assert ratio > 2


def test_the_example_of_02_is_compressed_as_it_is(tmp_path: Path) -> None:
    ratio = run_edited(tmp_path, "v02/strings.py")
    assert ratio > 2


@pytest.mark.parametrize("program", PROGRAMS_OF_02)
def test_an_example_of_02_runs_and_resumes(program: Command, tmp_path: Path) -> None:
    for _ in range(2):
        expect_the_analytic_answer(run([BUILD / "bin/sbx", "run", "--machines", "2", "--ranks", "2",
                                        "--store", tmp_path, "--", *program]).stdout)
    assert any('"restored"' in log.read_text() for log in tmp_path.rglob("events.jsonl"))


def test_the_migration_of_02_has_the_uncompressed_image(tmp_path: Path) -> None:
    example = tmp_path / "migration.py"
    text = (HERE / "v02/migration.py").read_text()
    example.write_text(text.replace("1800, 4,", "700, 4,").replace("(70, 135, 200, 265, 330)",
                                                                   "(135,)"))
    mpirun([PYTHON, example, tmp_path / "exact", "0"], [2])
    mpirun([PYTHON, example, tmp_path / "lossy"], [1, 1])
    exact, lossy = (np.load(tmp_path / name / "image.npy") for name in ("exact", "lossy"))
    assert 0 < np.linalg.norm(lossy - exact) < 1e-3 * np.linalg.norm(exact)
