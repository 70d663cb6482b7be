"""The loops that the manual of 0.1 shows are still compressed, and still right.

Each takes the place of the loop in that release's Python example.
"""
import re
from pathlib import Path

import pytest

from tests.bindings.test_languages import expect_the_analytic_answer
from tests.support.mpirun import PYTHON, mpirun, needs_open_mpi

LOOPS = {
    "library": """
    for done in range(restored, STEPS):
        step(done)
        run.end_step(energy() if run.wants_energy() else None)
""",
    "readme": """
    for done in range(restored, STEPS):
        step(done)
        run.end_step(energy())
""",
    "audit": """
    start = u.copy()
    run.limit_error(1e-3)
    for bearable in (1e-4, 1.0):
        u[...], v[...] = start, 0
        for done in range(STEPS):
            step(done)
            run.end_step(energy(), 0.0)
        assert run.audit(bearable) == (bearable == 1)
"""}


@needs_open_mpi
@pytest.mark.parametrize("loop", LOOPS)
def test_a_loop_of_the_manual(tmp_path: Path, loop: str) -> None:
    example = Path(__file__).with_name("strings.py").read_text()
    assert LOOPS["library"] in example
    program = tmp_path / "program.py"
    program.write_text(example.replace(LOOPS["library"], LOOPS[loop])
                       .replace("tolerance=1e-3", "tolerance=1e-3, compress='always'"))
    result = mpirun([PYTHON, program])
    expect_the_analytic_answer(result.stdout)
    assert float(re.findall(r"ratio (\S+)", result.stderr)[-1]) > 2
