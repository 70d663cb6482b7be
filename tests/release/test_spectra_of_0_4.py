"""A store of 0.4 does not say which fields are in space. v04/spectra.py made these, to step 5 and
on two ranks. The unplanned one had three, of which the first two shared a machine.
"""
import shutil
from pathlib import Path

import pytest

from tests.support.mpirun import PYTHON, Command, Result, mpirun, needs_open_mpi

HERE = Path(__file__).parent / "v04"
pytestmark = needs_open_mpi


@pytest.fixture
def stores(tmp_path: Path) -> Path:
    shutil.unpack_archive(HERE / "spectra.tar.xz", tmp_path)
    return tmp_path


def resume(stores: Path, use: str, ranks: int, *words: str, code: int = 0) -> Result:
    return mpirun([PYTHON, HERE / "spectra.py", stores / use, use, *words], (ranks,), code)


def test_a_field_that_the_first_step_transforms_moves_to_other_ranks(stores: Path) -> None:
    assert "spectrum" not in resume(stores, "itself", 3, "10").stderr
    assert '"restored"' in (stores / "itself/store-m0/events.jsonl").read_text()


def test_one_that_is_only_copied_moves_once_it_is_declared(stores: Path) -> None:
    assert "set in_space" in resume(stores, "copy", 3, "10", code=64).stderr
    resume(stores, "copy", 3, "10", "in_space")


def test_a_summed_spectrum_resumes_only_on_its_own_ranks(stores: Path) -> None:
    for last_step in "5", "10":
        assert "size of a spectrum" in resume(stores, "summed", 3, last_step, code=64).stderr
    assert "may be a spectrum" in resume(stores, "summed", 2, "10").stderr


# A checkpoint of 0.3 lists no layouts either.
@pytest.mark.parametrize("machines", [(1, 2), (1, 1, 1)])
def test_a_store_that_lists_no_layout_resumes_only_on_its_machines(
        stores: Path, machines: tuple[int, ...]) -> None:
    command: Command = [PYTHON, HERE / "spectra.py", stores / "unplanned", "unplanned", "10"]
    assert "psi is a spectrum" in mpirun(command, machines, 64).stderr
    mpirun(command, (2, 1))


def test_a_spectrum_on_other_ranks_is_not_called_another_problem(tmp_path: Path) -> None:
    shutil.unpack_archive(HERE / "first_spectrum.tar.xz", tmp_path)
    command: Command = [PYTHON, HERE / "first_spectrum.py", tmp_path / "first", "10"]
    assert "psi has the size of a spectrum" in mpirun(command, (3,), 64).stderr
    assert "of step 5" in mpirun(command, (2,)).stderr
