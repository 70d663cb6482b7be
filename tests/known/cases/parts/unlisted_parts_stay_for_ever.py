"""A finished folder has no parts that no list names.

A start is killed after it has marked a snapshot's parts as whole, and before their list. The next
asks for other snapshots. In the control the kill comes just before that mark.
"""
import os
import subprocess
import tempfile
from pathlib import Path

from _site import CONTROL, MPIRUN, PREFIX, RUN_FILE, verdict


def start(*words, before=()):
    return subprocess.run([*MPIRUN, "-n", "1", "env", *before, PREFIX / "bin/sbx-wave", "run.toml",
                           "--out", "out", "--set", "checkpoint_copies=1", *words],
                          stdin=subprocess.DEVNULL, capture_output=True, timeout=100).returncode


source = Path(__file__).resolve().parents[3] / "wave/faulty_disk.c"
with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder)
    Path("run.toml").write_text(RUN_FILE)
    subprocess.check_call(["cc", "-shared", "-fPIC", source, "-o", "disk.so"])
    assert start(before=["LD_PRELOAD=./disk.so", "DISK_LOG=log", "DISK_LAST_SYNC=1",
                         "DISK_FILES=*.parts/" + ("*.npy" if CONTROL else "whole")]) != 0
    assert start("--set", "snapshot_every_steps=50") == 0
    left = [path for path in Path("out").glob("*.parts")
            if not Path("out", path.name.split(".")[0] + ".json").exists()]
verdict(not left, f"{len(left)} folders of parts have no list")
