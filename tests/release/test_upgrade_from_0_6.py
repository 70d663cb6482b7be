"""Runs what the changelog gives in place of each loop that 0.7 has dropped."""
import re
import textwrap
from pathlib import Path

import pytest

from tests.checkpoint.folders import PRELUDE
from tests.support.mpirun import PYTHON, ROOT, mpirun, needs_open_mpi

pytestmark = needs_open_mpi
AFTER = re.findall(r"```python\n# after\n(.*?)```", (ROOT / "CHANGELOG.md").read_text(), re.S)
# `u` and `other` count the steps. The first start fails in step 24, and the second resumes.
PROGRAM = """
    grid, box = where
    other, image, faint, inner_sums = v, np.zeros(u.shape), 1.0, []
    def step(n): u[...] += 1
    def step_other(n): other[...] += 2
    def energy(): return float(np.sum(u * u))
    def energy_of_other(): return float(np.sum(other * other))
    def has_faded(): return u.max() == 27
    def add_to_image():
        if u.max() == 24 and words == ["fails"]: raise sbx.Error("planned", 70)
        if u.max() == 20: run.save_next()
        image[...] += u + other
    def solve_inner(n, field):
        if n == 20 and words == ["fails"]: raise sbx.Error("planned", 70)
        with open_run(f"inner{n}", 3, compress="off") as inner:
            inner.protect_field("w", field, *where)
            inner.solve(**count(field))
        inner_sums.append(field.max())
    with sbx.exit_on_error(), open_run("out", 30, checkpoint_every_steps=5, compress="off") as run:
        run.protect_field("u", u, *where)
        run.protect_image("image", image, *where)
AFTER
    if comm.rank == 0: print(u.max(), image.max(), *inner_sums)"""
RIGHT = [[27, 27 * 14], [30, 15 * 31], [30, 3 * 15 * 31], [30, 0, 13, 23, 33]]


@pytest.mark.parametrize("form", range(len(RIGHT)))
def test_it_is_right_after_a_failure(tmp_path: Path, form: int) -> None:
    assert len(AFTER) == len(RIGHT)
    program = tmp_path / "program.py"
    program.write_text(PRELUDE + PROGRAM.replace("AFTER", textwrap.indent(AFTER[form], 8 * " ")))
    mpirun([PYTHON, program, tmp_path, "fails"], [2], 70)
    result = mpirun([PYTHON, program, tmp_path], [2])
    assert "resuming from the checkpoint" in result.stderr
    assert [float(word) for word in result.stdout.split()] == RIGHT[form]
