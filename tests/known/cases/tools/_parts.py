"""Snapshots in parts, as all over 16 GB are."""
import json

from _jobs import wave


def shot(**settings):
    return wave(**{"steps": 100, "snapshot_every_steps": 50, "snapshot_file_limit_gb": 1e-9}
                | settings)


def missing(lists, *places):
    """How many of the parts that the lists name lie in none of the places, and of how many."""
    names = [part["file"] for file in lists for part in json.loads(file.read_text())["parts"]]
    return sum(not any((place / name).exists() for place in places) for name in names), len(names)
