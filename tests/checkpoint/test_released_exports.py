"""Every array in stores that sbx 0.1 wrote still exports to the bits that 0.1 exported.

`wave` is sbx-wave's. `fields` and its `archive` are a Python client's, with a field under each norm
and kept arrays; it was resumed once, on fewer ranks. Never change these files.
"""
import hashlib
import json
import shutil
import subprocess
from pathlib import Path

import numpy as np

HERE = Path(__file__).parent


def test_they_export_whole(tmp_path: Path) -> None:
    shutil.unpack_archive(HERE.parent / "release/stores.tar.gz", tmp_path / "wave")
    shutil.unpack_archive(HERE / "released_fields.tar.gz", tmp_path)
    expected = json.loads((HERE / "released_exports.json").read_text())
    found = {}
    for key in expected:
        store, step, item = key.split("/")
        subprocess.run(["sbx", "export", store, "--step", step, "--item", item, "-o", "array.npy"],
                       cwd=tmp_path, check=True)
        array = np.load(tmp_path / "array.npy")
        digest = hashlib.sha256(array.tobytes()).hexdigest()[:16]
        found[key] = f"{array.dtype} {list(array.shape)} {digest}"
    assert found == expected
    for store in ("wave", "fields", "archive"):
        subprocess.run(["sbx", "verify", store], cwd=tmp_path, check=True)
