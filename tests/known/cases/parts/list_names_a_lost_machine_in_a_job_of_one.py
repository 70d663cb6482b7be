"""After exit code 0, each part of a snapshot is on the machine that its list names.

`--out` is on local disks. Machine b is lost, and a job under c writes its parts again, on a. Then a
runs alone, and its list is the first job's. In the control, d runs beside it.
"""
import json
import os
import shutil
import tempfile
from pathlib import Path

from _site import CONTROL, run, verdict

os.environ["SBX_FORCE_START"] = "1"  # One of two machines is no majority.
with tempfile.TemporaryDirectory() as folder:
    work = Path(folder)
    assert run(work, "ab") == 0
    shutil.rmtree(work / "b")
    assert run(work, "ca") == 0
    assert run(work, "ad" if CONTROL else "a", "--set", "checkpoint_copies=1") == 0
    parts = [part for file in (work / "a/out").glob("state_*.json")
             for part in json.loads(file.read_text())["parts"]]
    gone = [part for part in parts if not (work / part["machine"] / "out" / part["file"]).exists()]
    verdict(parts and not gone, f"{len(gone)} of {len(parts)} parts are not where the lists say")
