"""Frames that were saved stay saved: across formats, and while their machines are away.

released_series.tar.gz is what `counting_series.py out 20 erase` left under 0.2, on 3 machines.
"""
import shutil
import sys
from pathlib import Path

import numpy as np
import pytest

from tests.checkpoint.counting_series import frame
from tests.support.mpirun import BUILD, PYTHON, mpirun, run
from tests.wave import solver

sys.path.insert(0, str(BUILD / "python"))
import sbx  # noqa: E402

HERE = Path(__file__).parent
CLIENT = HERE / "counting_series.py"


@pytest.fixture(autouse=True)
def short_waits(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("SBX_HOLDER_WAIT_S", "0.1")


def assert_whole(out: Path, steps: int) -> None:
    assert np.array_equal(sbx.open(out)["kept"], [frame(step) for step in range(steps)])
    run([BUILD / "bin/sbx", "verify", out])


def test_a_series_of_format_2_opens_and_resumes_with_a_disk_wiped(tmp_path: Path) -> None:
    shutil.unpack_archive(HERE / "released_series.tar.gz", tmp_path)
    assert_whole(tmp_path, 20)
    shutil.rmtree(tmp_path / "store-m1")
    for steps, ranks in ((20, [1, 1, 1]), (32, [2, 1, 2]), (40, [1, 1, 1])):
        mpirun([PYTHON, CLIENT, tmp_path, str(steps)], ranks)
        assert_whole(tmp_path, steps)


@pytest.mark.parametrize("log, is_lost", [("", True), ("run_finished", True),
                                          ("run_finished store_claimed files_deleted", True),
                                          ("run_finished files_deleted", False)])
def test_old_frames_of_format_2_with_no_files_are_lost_unless_a_log_says_erased(
        tmp_path: Path, log: str, is_lost: bool) -> None:
    shutil.unpack_archive(HERE / "released_series.tar.gz", tmp_path)
    for piece in tmp_path.rglob("*-n000001-*.piece"):
        piece.unlink()
    lines = [f'{{"event": "{event}", "step": 20}}\n' for event in log.split()]
    (tmp_path / "store-m1/events.jsonl").write_text("".join(lines))
    run([BUILD / "bin/sbx", "verify", tmp_path], int(is_lost))
    mpirun([PYTHON, CLIENT, tmp_path, "20"], [1, 1, 1], code=solver.BAD_INPUT if is_lost else 0)


def test_frames_erased_after_the_end_are_gone_for_readers(tmp_path: Path) -> None:
    mpirun([PYTHON, CLIENT, tmp_path, "12", "erase"])
    mpirun([PYTHON, CLIENT, tmp_path, "12"])
    assert_whole(tmp_path, 12)
    scratch = sbx.open(tmp_path)["scratch"]
    assert scratch.steps == []
    with pytest.raises(sbx.Error, match="no frame"):
        scratch.at(3)


def test_sbx_wave_does_not_end_well_until_the_holders_are_back(tmp_path: Path) -> None:
    keys = solver.small_shot(checkpoint_every_steps=10, checkpoint_copies=2, snapshot_every_steps=5,
                             snapshot_bound=1e-3)
    run_file, out, machines = solver.write_run(tmp_path, keys), tmp_path / "out", [1, 1, 1, 1]
    solver.solve(run_file, out, machines, steps=40)
    first_frame = sbx.open(out)["u"].at(5)
    piece = min(path.name for path in out.rglob("*-step10-rank1.piece"))
    copies = {path.parts[-4]: path.read_bytes() for path in out.rglob(piece)}
    assert len(copies) == 3
    for path in list(out.rglob(piece)):
        path.unlink()

    said = solver.refusal(solver.start(run_file, out, machines, steps=80))
    assert "2 frames of u, from step 5 to 10, cannot be read" in said
    assert not (out / "summary.json").exists()
    run([BUILD / "bin/sbx", "verify", out], 1)

    store, data = copies.popitem()
    (next((out / store / "checkpoints").iterdir()) / piece).write_bytes(data)
    solver.solve(run_file, out, machines, steps=80)
    assert np.array_equal(sbx.open(out)["u"].at(5), first_frame)
    assert len(list(out.rglob(piece))) == 3
