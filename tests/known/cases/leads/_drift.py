"""Starts `_drift_client.py` under `sbx node`, and holds its result to NumPy's."""
import json
import sys
from pathlib import Path

import numpy as np
from nodes import Job, log, verdict, work  # noqa: F401

CONTROL = "control" in sys.argv[1:]


def run(machines, ranks, spares, words):
    """Returns the exit code, and the last state's largest error, if it has one."""
    client = Path(__file__).with_name("_drift_client.py")
    code = Job(machines, ranks, spares, sys.executable, client, work / "out", json.dumps(words)).end()
    print(*(line[:200] for line in log() if any(word in line for word in ("FLIP", "incarnation", "itself"))), sep="\n")
    if code != 0:
        return code, None
    grid = words["grid"]
    right = np.zeros(grid) + 0.3 + 0.1 * np.sin(2 * np.pi * np.arange(grid[1]) / grid[1])[:, None]
    for step, plane, size in words.get("releases", []):
        right[(plane + words["steps"] - step) % grid[0], 3, 3] += size
    return code, float(np.linalg.norm(np.load(work / "u.npy") - right) / np.linalg.norm(right))
