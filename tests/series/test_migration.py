"""examples/migration.py gives the image of an exact run, also through a lost machine."""

import contextlib
import shutil
from pathlib import Path

import numpy as np
import pytest

from tests.launch.nodes import Nodes, wait_for
from tests.support.mpirun import BUILD, PYTHON, ROOT, mpirun, needs_open_mpi

pytestmark = needs_open_mpi
EXAMPLE = ROOT / "examples/migration.py"
SIZE = "--nodes", "16"
HOLD = """    def add_term(steps_done: int) -> None:
        import time
        hold = given.out.with_name(f"hold{number}")
        if steps_done == STEPS // 3:
            run.save_next()
        while steps_done == STEPS // 2 and hold.exists():
            hold.with_suffix(".reached").touch()
            run.still_working()
            time.sleep(0.05)
"""


def expect_the_exact_image(folder: Path) -> None:
    options = "--bound 0 --compress off --copies 1".split()
    mpirun([PYTHON, EXAMPLE, folder / "exact", *SIZE, *options], [1])
    exact, lossy = (np.load(folder / name / "image.npy") for name in ("exact", "lossy"))
    assert 0 < np.linalg.norm(lossy - exact) < 1e-3 * np.linalg.norm(exact)


def test_every_run_is_lossy_and_needs_no_twin(tmp_path: Path) -> None:
    log = mpirun([PYTHON, EXAMPLE, tmp_path / "lossy", *SIZE, "--compress=always"], [1, 1]).stderr
    assert "exact" not in log and log.count("verdict: balanced") == 12
    expect_the_exact_image(tmp_path)


def test_a_lost_machine_and_other_ranks(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("PYTHONPATH", str(BUILD / "python"))
    held = tmp_path / "held.py"
    held.write_text(EXAMPLE.read_text().replace(HOLD.partition("\n")[0] + "\n", HOLD).replace(
        "def main() -> None:", "def main() -> None:\n    global number"))
    first, second = tmp_path / "hold2", tmp_path / "hold4"
    first.touch()
    second.touch()
    with contextlib.closing(Nodes(tmp_path, 3)) as nodes:
        nodes.program = [PYTHON, held, tmp_path / "lossy", *SIZE, "--compress", "always"]
        nodes.start()
        wait_for(first.with_suffix(".reached").exists)
        nodes.kill(0)
        shutil.rmtree(nodes.store(0))
        wait_for(lambda: "resuming" in nodes.log(1) + nodes.log(2))
        first.unlink()
        wait_for(second.with_suffix(".reached").exists)
        nodes.kill(1, 2)
        second.unlink()
        nodes.options = ["--ranks", 4]
        nodes.start()
        assert nodes.wait() == [0, 0, 0]
        assert "starts over" not in "".join(map(nodes.log, range(3)))
    expect_the_exact_image(tmp_path)
