"""Stops sbx-wave and client.py on their way, and packs what they leave as RELEASE.tar.xz.

    SBX_BUILD=THAT_RELEASE/build python3 -m tests.release.stopped.make RELEASE

Run it once for each release, and never change what it has written.
"""
import hashlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

from tests.support.mpirun import BUILD, MPI_ENVIRONMENT, PYTHON, Command, mpirun, run

HERE = Path(__file__).resolve().parent
SBX = BUILD / "bin/sbx"
WAVE_KEYS = {"steps": 300, "budget_steps": 300, "snapshot_every_steps": 50,
             "checkpoint_every_steps": 50}


def wave(root: Path, ranks: int) -> Command:
    keys = WAVE_KEYS | {"archive": f'"{root}/archive"'}
    return [SBX, "run", "--machines", "2", "--ranks", str(ranks), "--store", root / "stores", "--",
            BUILD / "bin/sbx-wave", root / "run.toml", "--out", root / "out",
            *(f"--set={key}={value}" for key, value in keys.items())]


def exported(root: Path, key: str) -> str:
    """A digest of the array STORES:ITEM."""
    stores, item = key.split(":")
    run([SBX, "export", root / stores, "--item", item, "-o", root / "array.npy"])
    array = np.load(root / "array.npy")
    (root / "array.npy").unlink()
    return f"{array.dtype} {array.shape} {hashlib.sha256(array.tobytes()).hexdigest()[:16]}"


def stop_wave(root: Path) -> None:
    root.mkdir()
    for name in "run.toml", "vp.npy":
        shutil.copy(HERE.parent / name, root)
    job = subprocess.Popen(wave(root, 3), env=os.environ | MPI_ENVIRONMENT)
    while job.poll() is None and not list(root.glob("out/state_*")):
        time.sleep(0.001)
    job.send_signal(signal.SIGUSR1)
    assert job.wait() == 75


def make(root: Path, release: str) -> None:
    stop_wave(root / "wave")
    (root / "client").mkdir()
    os.chdir(root / "client")
    shutil.copy(HERE / "client.py", ".")
    # Manifests have another format from 16 ranks on.
    mpirun([PYTHON, "client.py", release, "22"], [8, 8], 75)
    Path("client.py").unlink()
    items = ["u", "kept", *["frames"][:release != "0.1"], *["image"][:Path("out/log").exists()]]
    keys = [f"client/{stores}:{item}" for stores in ("out", "archive") for item in items]
    items = ["wave", "state_50_u", *["traces"][:release >= "0.3"]]
    keys += [f"wave/{stores}:{item}" for stores in ("stores", "archive") for item in items]
    (root / "exports.json").write_text(json.dumps({key: exported(root, key) for key in keys}))
    shutil.make_archive(str(HERE / release), "xztar", root)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        make(Path(scratch), sys.argv[1])
