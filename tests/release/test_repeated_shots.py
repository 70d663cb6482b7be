"""A shot that is repeated after an upgrade is this release's."""
import shutil
from pathlib import Path

import numpy as np
import pytest

from tests.release.stopped.make import HERE, wave
from tests.support.mpirun import BUILD, declared, needs_open_mpi, run

pytestmark = needs_open_mpi


def test_a_removed_folder_of_0_5_gets_exact_positions(tmp_path: Path) -> None:
    shutil.unpack_archive(HERE / "0.5.tar.xz", tmp_path)
    with declared(SBX_FOLDER="moved"):
        assert "nearest" in run(wave(tmp_path / "wave", 2)).stdout
    for name in "out", "archive":
        shutil.rmtree(tmp_path / "wave" / name)
    assert "nearest" not in run(wave(tmp_path / "wave", 2)).stdout


@declared(SBX_FOLDER="moved")
def test_a_new_folder_goes_on_from_a_stopped_run_with_nearest_nodes(tmp_path: Path) -> None:
    shutil.unpack_archive(HERE / "0.5.tar.xz", tmp_path)
    root = tmp_path / "wave"
    result = run([root / "new" if word == root / "out" else word for word in wave(root, 2)])
    assert "resuming from the checkpoint of step 60" in result.stderr and "nearest" in result.stdout


@declared(SBX_FOLDER="moved")
def test_a_new_folder_goes_on_from_an_exact_run_of_0_3(tmp_path: Path) -> None:
    """That release took the first 100 steps of exact.toml."""
    shutil.unpack_archive(HERE.parent / "exact-0.3.tar.xz", tmp_path)
    result = run([BUILD / "bin/sbx", "run", "--machines", "2", "--ranks", "2", "--store",
                  tmp_path / "stores", "--", BUILD / "bin/sbx-wave", HERE.parent / "exact.toml",
                  "--out", tmp_path / "new"])
    assert "resuming from the checkpoint of step 100" in result.stdout + result.stderr


@pytest.mark.parametrize("release, word, last, steps", [
    ("0.2", "moved", 300, 200), ("0.2", "copied", 200, 200), ("0.4", "moved", 600, 300),
    ("0.4", "moved", 300, 300), ("0.4", "", 600, 0), ("0.4", "new", 600, 0)])
def test_a_new_folder_goes_on_with_a_finished_run_if_it_is_told_to(
        tmp_path: Path, release: str, word: str, last: int, steps: int) -> None:
    """That of 0.2 has snapshots, and that of 0.4 has ended short of its budget."""
    shutil.unpack_archive(HERE.parent / f"extended-{release}.tar.xz", tmp_path)
    machines = str(len(list((tmp_path / "stores").iterdir())))
    with declared(SBX_FOLDER=word):
        result = run([BUILD / "bin/sbx", "run", "--machines", machines, "--ranks", machines,
                      "--store", tmp_path / "stores", "--", BUILD / "bin/sbx-wave",
                      tmp_path / "run.toml", "--out", tmp_path / "new", "--set", f"steps={last}"])
    assert (f"checkpoint of step {steps}" if steps else "fresh start") in result.stderr


def test_a_finished_run_of_0_5_gets_its_near_field_into_the_store(tmp_path: Path) -> None:
    shutil.unpack_archive(HERE.parent / "shallow-0.5.tar.xz", tmp_path)
    out, exported = tmp_path / "out", tmp_path / "exported.npy"
    manifests = []
    refused = run([BUILD / "bin/sbx", "export", out, "--item", "traces", "-o", exported], 64)
    assert "without the correction" in refused.stderr
    for _ in range(2):
        result = run(["env", "SBX_MACHINE=m0", BUILD / "bin/sbx-wave",
                      HERE.parent / "shallow.toml", "--out", out, "--set", "steps=25"])
        assert "resuming from the checkpoint of step 25" in result.stderr
        run([BUILD / "bin/sbx", "export", out, "--item", "traces", "-o", exported])
        written = np.load(out / "traces.npy")
        assert np.linalg.norm(np.load(exported) - written) < 1e-6 * np.linalg.norm(written)
        manifests.append({path.name for path in out.rglob("*.manifest")})
    assert manifests[1] <= manifests[0]
