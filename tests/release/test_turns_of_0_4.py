"""Runs in turn that release 0.4 stopped resume. Their manifests have format 6, and ledgers 8.

v04/turns.py made them on two machines of one rank each. image.npy is of a start with no stop.
"""
import shutil
from pathlib import Path

import numpy as np

from tests.support.mpirun import BUILD, PYTHON, mpirun, needs_open_mpi, run
from tests.wave.solver import relative_error

HERE = Path(__file__).parent / "v04"
pytestmark = needs_open_mpi


def test_they_are_whole_and_give_the_image(tmp_path: Path) -> None:
    shutil.unpack_archive(HERE / "turns.tar.xz", tmp_path)
    out = tmp_path / "out"
    assert {path.read_bytes()[8] for path in out.glob("source/**/*.manifest")} == {6}
    run([BUILD / "bin/sbx", "verify", out])
    assert mpirun([PYTHON, HERE / "turns.py", out], (1, 1)).stdout.split() == ["36", "36"]
    assert relative_error(np.load(out / "image.npy"), np.load(tmp_path / "image.npy")) < 2e-3
