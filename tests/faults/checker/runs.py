"""Splits the journal of a job of many runs into one for each, as if that run had been alone.

It assumes nothing of where a machine keeps a run. A start has one name in every store that it
claims and in its output folder, and that ties them together.
"""
import re
from collections import defaultdict
from dataclasses import dataclass, field

from tests.faults.checker.disks import Entry

# The folder that has the layout of a store, and the start that owns it, if the path names one.
IN_ROOT = re.compile(r"((?:stores|outs)/.*?)/(?:events\.jsonl$|(?:checkpoints|drafts)\b"
                     r"(?:/(i\d+-[0-9a-f]{16}))?)")
OUT_FOLDER = re.compile(r"outs/.*/([^/]+)/\.sbx")


@dataclass
class RunJournal:
    entries: list[Entry] = field(default_factory=list)
    stores: dict[str, str] = field(default_factory=dict)  # by `stores/MACHINE`, the run's own


def split_by_run(entries: list[Entry]) -> dict[str, RunJournal]:
    """By the last part of the output folder."""
    roots: dict[str, set[str]] = defaultdict(set)  # by start
    for entry in entries:
        if (match := IN_ROOT.match(entry.path)) and match[2] and entry.operation == "renamed":
            roots[match[2]].add(match[1])
    runs: dict[str, RunJournal] = defaultdict(RunJournal)
    owners = {root: out[1] for together in roots.values() for folder in together
              if (out := OUT_FOLDER.fullmatch(folder)) for root in together}
    # A store that has only seen a start which saved nothing is known by its peers in that start.
    for together in roots.values():
        for known in together & owners.keys():
            owners |= {root: owners[known] for root in together - owners.keys()}
    for entry in entries:
        if entry.operation == "died":
            for name in set(owners.values()):
                runs[name].entries.append(entry)
        elif (match := IN_ROOT.match(entry.path)) and match[1] in owners:
            root, run = match[1], runs[owners[match[1]]]
            if root.startswith("stores/"):
                machine = "/".join(root.split("/")[:2])
                run.stores[machine] = root
                run.entries.append(entry._replace(path=entry.path.replace(root, machine),
                                                  detail=entry.detail.replace(root, machine)))
    return runs
