"""Runs that took turns before 0.6 are whole, and export the step that they were stopped at.

Each had two machines of one rank. Release 0.4 made turns.tar.xz and partners.tar.xz, and
partners10.tar.xz has ledgers 10. In those two, the `u` of `long` counts its steps.
"""
import json
import shutil
from pathlib import Path

import numpy as np
import pytest

from tests.support.mpirun import BUILD, run

HERE = Path(__file__).parent / "v04"
SBX = BUILD / "bin/sbx"


@pytest.mark.parametrize("archive, store, step", [
    ("partners", "rates", 23), ("partners", "in_window", 59), ("partners", "between_windows", 79),
    ("partners10", "rates", 23), ("partners10", "in_window", 60),
    ("partners10", "between_windows", 80)])
def test_uneven_turns(tmp_path: Path, archive: str, store: str, step: int) -> None:
    shutil.unpack_archive(HERE / f"{archive}.tar.xz", tmp_path)
    run([SBX, "verify", tmp_path / store / "long"])
    run([SBX, "export", tmp_path / store / "long", "--item=u", "-o", tmp_path / "u.npy"])
    assert (np.load(tmp_path / "u.npy") == step).all()


def test_lossy_runs_with_manifests_of_format_6(tmp_path: Path) -> None:
    shutil.unpack_archive(HERE / "turns.tar.xz", tmp_path)
    out = tmp_path / "out"
    assert {path.read_bytes()[8] for path in out.glob("source/**/*.manifest")} == {6}
    run([SBX, "verify", out])
    for name in "source", "receiver":
        said = run([SBX, "export", out / name, "--item=u", "-o", tmp_path / "u.npy", "--json"])
        assert json.loads(said.stdout)["step"] == 36
