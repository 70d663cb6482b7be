"""Holds the machines' samples of each snapshot's parts against the run of one column."""
import json
from pathlib import Path

import numpy as np


def errors(unpacked: Path, out: Path, reference: Path) -> dict[int, float]:
    """The relative rms error of each listed snapshot that the reference has. A listed part that no
    machine has is a KeyError."""
    parts = {name: part for file in unpacked.glob("*/parts.json")
             for name, part in json.loads(file.read_text()).items()}
    found = {}
    for listed in out.glob("state_*.json"):
        if not (exact := reference / f"{listed.stem}.npy").exists():
            continue
        column = np.load(exact, mmap_mode="r")
        values, truths = [], []
        for entry in json.loads(listed.read_text())["parts"]:
            part = parts[entry["file"]]
            if not part["places"]:
                continue
            nodes = np.transpose(np.unravel_index(part["places"], part["shape"]))
            truths.append(column[tuple(((nodes + [0, *entry["origin"]]) % column.shape).T)])
            values.append(part["values"])
        error = np.linalg.norm(np.subtract(values, truths)) / np.linalg.norm(truths)
        found[int(listed.stem.removeprefix("state_"))] = float(error)
    return dict(sorted(found.items()))
