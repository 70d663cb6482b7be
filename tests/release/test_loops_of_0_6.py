"""What the loops that 0.7 has dropped left in their stores goes on under solve, bit for bit.

Release 0.6 stopped each run of v06/loops.tar.xz on two machines, by the program in that archive.
`held` had a loop on `step`, and `own` took its steps itself. `leader_sums` and `partner` took
turns.
"""
import shutil
from pathlib import Path

import numpy as np
import pytest

from tests.support.mpirun import BUILD, PYTHON, mpirun, needs_open_mpi, run

HERE = Path(__file__).parent / "v06"
GROUP_STEPS = 23
pytestmark = needs_open_mpi


@pytest.fixture(scope="module")
def unbroken(tmp_path_factory: pytest.TempPathFactory) -> Path:
    root = tmp_path_factory.mktemp("unbroken")
    for name in "plain", "sums":
        mpirun([PYTHON, HERE / "loops.py", root / name], (1, 1))
    return root


@pytest.fixture
def stores(tmp_path: Path) -> Path:
    shutil.unpack_archive(HERE / "loops.tar.xz", tmp_path)
    return tmp_path


@pytest.mark.parametrize("name, words", [
    ("held", []), ("held_sums", []), ("own", []), ("own_sums", []), ("own_sums", ["untested"])])
def test_it_resumes(stores: Path, unbroken: Path, name: str, words: list[str]) -> None:
    result = mpirun([PYTHON, HERE / "loops.py", stores / name, *words], (2, 1))
    assert result.stdout.split() == ["36"]
    has_sums = name.endswith("sums")
    found = np.load(stores / f"{name}.npz")
    right = np.load(unbroken / ("sums.npz" if has_sums else "plain.npz"))
    for key in "arrays", "traces":
        assert np.array_equal(found[key], right[key])
    if has_sums:
        assert (stores / name / "log").read_text() == "".join(f"{n}," for n in range(1, 61))


def test_an_unfinished_group_exports_whole(stores: Path, unbroken: Path) -> None:
    def exported(name: str, item: str) -> "np.typing.NDArray[np.float64]":
        run([BUILD / "bin/sbx", "export", stores / name, "--item", item, "-o", stores / "item.npy"])
        return np.asarray(np.load(stores / "item.npy"))

    for name in "leader_sums", "partner":
        run([BUILD / "bin/sbx", "verify", stores / name])
    right = np.load(unbroken / "sums.npz")
    frames = right["arrays"][3:][:GROUP_STEPS]
    assert (exported("partner", "count") == GROUP_STEPS).all()
    assert np.array_equal(exported("leader_sums", "u"), frames[-1])
    assert np.array_equal(exported("leader_sums", "frames"), frames)
    assert np.array_equal(exported("leader_sums", "image"), sum(frames * frames))
    assert np.array_equal(exported("leader_sums", "traces"), right["traces"][:GROUP_STEPS])


def test_an_unfinished_group_is_refused_with_its_way_on(stores: Path) -> None:
    def pieces() -> set[tuple[str, bytes]]:
        return {(path.name, path.read_bytes())
                for path in stores.glob("leader_sums/**/checkpoints/*/*")
                if path.suffix in (".piece", ".manifest")}

    before = pieces()
    said = mpirun([PYTHON, HERE / "loops.py", stores / "leader_sums"], (1, 1), 64).stderr
    assert "Finish that job with the release that began it" in said
    assert before and pieces() == before


def test_an_outer_run_gives_its_result_but_lacks_what_a_port_needs(tmp_path: Path) -> None:
    shutil.unpack_archive(HERE / "inner.tar.xz", tmp_path)
    command: list[str | Path] = [PYTHON, HERE / "inner.py", tmp_path / "job"]
    for steps in "2", "3":
        assert "solved others" in mpirun([*command, steps, "series"], [1], 64).stderr
    assert mpirun([*command, "2", "inside"], [1]).stdout.split() == ["2.0"]
