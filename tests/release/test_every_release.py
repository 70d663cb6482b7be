"""What each release left of a stopped job exports to the same bits, and resumes to the answer.

sbx-wave has its stores under a launcher, and the client in its folder. See stopped/make.py.
"""
import json
import shutil
from pathlib import Path

import numpy as np
import pytest

from bench.accuracy import Medium, compare
from tests.release.stopped.make import HERE, SBX, WAVE_KEYS, exported, wave
from tests.support.mpirun import PYTHON, mpirun, needs_open_mpi, run
from tests.wave.solver import relative_error, solve, summary

RUN = HERE.parent / "run.toml"
RELEASES = sorted(path.name.removesuffix(".tar.xz") for path in HERE.glob("*.tar.xz"))
pytestmark = [needs_open_mpi, pytest.mark.parametrize("release", RELEASES)]
from_either = pytest.mark.parametrize("source", ["stores", "archive"])


@pytest.fixture
def root(release: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    monkeypatch.setenv("SBX_HOLDER_WAIT_S", "0.1")
    monkeypatch.setenv("SBX_FOLDER", "moved")
    shutil.unpack_archive(HERE / f"{release}.tar.xz", tmp_path)
    return tmp_path


@pytest.fixture(scope="module")
def raws(tmp_path_factory: pytest.TempPathFactory) -> dict[str, Path]:
    return {positions: solve(RUN, tmp_path_factory.mktemp("raw"), [1, 1], None, compress="off",
                             positions=positions, **WAVE_KEYS)
            for positions in ("nearest", "exact")}


def test_its_stores_and_archives_export_whole(release: str, root: Path,
                                              monkeypatch: pytest.MonkeyPatch) -> None:
    if release == "0.5":
        monkeypatch.setenv("SBX_RAW_TRACES", "1")  # Its positions are at their nearest nodes.
    expected = json.loads((root / "exports.json").read_text())
    assert {key: exported(root, key) for key in expected} == expected
    for stores in {key.split(":")[0] for key in expected}:
        run([SBX, "verify", root / stores])


@from_either
def test_sbx_wave_resumes(release: str, root: Path, raws: dict[str, Path], source: str) -> None:
    raw = raws["exact" if release >= "0.6" else "nearest"]
    shutil.rmtree(root / "wave" / ("archive" if source == "stores" else "stores"))
    run(wave(root / "wave", 2))
    out = root / "wave/out"
    assert summary(out)["first_step"] >= 50 and summary(out)["steps_given_up"] == 0
    assert summary(out)["snapshot_steps"] == summary(raw)["snapshot_steps"]
    assert compare(out, raw, Medium.of(RUN)).violations() == []


@from_either
def test_a_client_resumes(release: str, root: Path, source: str,
                          monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(root / "client")
    for lost in Path().glob("archive" if source == "stores" else "out/store-*"):
        shutil.rmtree(lost)
    has_stream = Path("out/log").exists()
    said = mpirun([PYTHON, HERE / "client.py", release], [1, 1]).stderr
    assert "resuming from" in said and "starts over" not in said
    result = np.load("result.npz")
    start = np.cos(np.arange(512) / 7).reshape(16, 16, 2)
    for name, step in ("u", 60), ("kept", 10), ("frame", 60 if release == "0.1" else 20):
        assert relative_error(result[name], np.roll(start, step, 0)) < 1e-3
    if has_stream:
        assert Path("out/log").read_text() == "".join(f"{n}," for n in range(1, 61))
        assert (result["image"] == sum(range(61))).all()
