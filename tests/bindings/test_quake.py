"""examples/quake.f90 compresses, and is extended on other ranks to the answer of an exact run."""
import re
from pathlib import Path

import numpy as np
import pytest

from tests.support.mpirun import BUILD, mpirun, needs_open_mpi


@needs_open_mpi
def test_it_resumes_to_the_exact_answer(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("OMP_NUM_THREADS", "1")

    def start(compress: str, steps: int, ranks: tuple[int, int]) -> str:
        (tmp_path / compress).mkdir(exist_ok=True)
        monkeypatch.chdir(tmp_path / compress)
        monkeypatch.setenv("SBX_COMPRESS", compress)
        return mpirun([BUILD / "examples/quake", str(steps)], ranks).stderr

    assert re.findall(r"ratio (\S+)", start("off", 200, (1, 1)))[-1] == "1.00"
    assert float(re.findall(r"ratio (\S+)", start("always", 150, (1, 1)))[-1]) > 3
    start("always", 200, (2, 1))
    exact, lossy = (np.fromfile(tmp_path / name / "p.bin") for name in ("off", "always"))
    assert np.linalg.norm(lossy - exact) < 1e-3 * np.linalg.norm(exact)
    exact, lossy = (np.loadtxt(tmp_path / name / "out/norms.txt") for name in ("off", "always"))
    assert len(exact) == 8 and lossy == pytest.approx(exact, rel=1e-3)
