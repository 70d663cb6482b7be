"""A store of release 0.3 does not say under which bounds its fields were rounded.

images.py made this one, and was stopped on the way.
"""
import shutil
from pathlib import Path

import pytest

from tests.support.mpirun import PYTHON, mpirun, needs_open_mpi

HERE = Path(__file__).parent
pytestmark = needs_open_mpi


def first_steps(folder: Path, *arguments: str) -> list[int]:
    shutil.unpack_archive(HERE / "images-0.3.tar.gz", folder)
    output = mpirun([PYTHON, HERE / "images.py", folder / "out", "0", *arguments], (1,)).stdout
    return [int(word) for word in output.split()]


def test_it_resumes_under_the_bounds_that_it_had(tmp_path: Path) -> None:
    [first] = first_steps(tmp_path)
    assert first >= 40


@pytest.mark.parametrize("norm", ["absolute", "relative", "l2", "gradient"])
def test_it_starts_over_under_a_bound_that_its_error_is_over(norm: str, tmp_path: Path) -> None:
    assert first_steps(tmp_path, norm, "0.001")[-1] == 0


# That release saved each run alone, so only their steps can show that two belong together.
@pytest.mark.parametrize("steps", [0, 7])
def test_it_takes_no_turns_with_a_run_at_another_step(steps: int, tmp_path: Path) -> None:
    shutil.unpack_archive(HERE / "images-0.3.tar.gz", tmp_path)
    program = tmp_path / "pair.py"
    program.write_text((HERE / "images.py").read_text().replace("    run.solve(", f"""
    for is_first in True, False:
        other = sbx.Run(MPI.COMM_WORLD, steps=200, checkpoint_folder=sys.argv[1] + "2",
                        checkpoint_fingerprint="other", checkpoint_copies=1, progress=False)
        other.protect_bytes("nothing", bytes, len)
        other.restore()
        if is_first:
            for _ in range({steps}):
                other.end_step()
            other.finish()
            other.close()
    turns = sbx.Turns(other, run)
    run.solve("""))
    assert "saved apart" in mpirun([PYTHON, program, tmp_path / "out", "0"], (1,), 64).stderr
