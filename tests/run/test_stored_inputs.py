"""A resume compares the declared inputs, and a step that is not linear resumes only on those."""
from pathlib import Path

import pytest

from tests.run import starts
from tests.support.mpirun import PYTHON, mpirun, needs_open_mpi

pytestmark = needs_open_mpi


def check(name: str, folder: Path) -> str:
    script = Path(__file__).with_name("stored_inputs_checks.py")
    return mpirun([PYTHON, "-m", "mpi4py", script, folder, name], [4]).stderr


@pytest.mark.parametrize(
    "name", ["layouts", "small_edits", "lists", "tables", "restarts", "box_sizes"])
def test_an_edit_is_refused_and_round_off_is_not(name: str, tmp_path: Path) -> None:
    assert "a resume needs" not in check(name, tmp_path)


def test_a_step_that_is_not_linear_needs_a_declaration(tmp_path: Path) -> None:
    assert check("declarations", tmp_path).count("a resume needs") == 3


def test_so_does_one_with_a_bounded_term_in_a_few_steps(tmp_path: Path) -> None:
    starts.check("""
    terms = dict(none=lambda w: 0, smooth=np.tanh, dead_zone=lambda w: np.sign(w) * (abs(w) > 3))
    def start(folder, kind, term, last_step):
        w = np.zeros(u.shape, kind)
        def step(n):
            w[...] = 0.9 * w - 0.1 * terms[term](w) * (n in (50, 51)) + 1 + 0.1 * np.sin(n)
        with sbx.Run(comm, steps=70, checkpoint_folder=folder + kind, compress="lossless") as run:
            run.protect_field("w", w, *where)
            run.solve(step, lambda: float(np.sum(w.astype(float)**2)), last_step=last_step)
    for kind in "f4", "f8":
        for old, new in ("none", "none"), ("smooth", "none"), ("dead_zone", "dead_zone"):
            start(old, kind, old, 45)
            start(old, kind, old, 60)
            why = refusal(start, old, kind, new, 70)
            assert ("no refusal" if old == "none" else "not linear") in why, (kind, old)""",
                 tmp_path)
