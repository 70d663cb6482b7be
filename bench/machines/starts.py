"""What each loss and each save cost, by the unpacked record of one machine that had ranks in all
starts.

    python3 -m bench.machines.starts UNPACKED/MACHINE TIME_OF_LOSS...
"""
import argparse
import json
from pathlib import Path

import numpy as np

from bench.machines.phases import json_lines
from bench.table import as_markdown

AROUND = 10  # A save is held against the median of this many steps on each side.


def table(home: Path, losses: list[float]) -> str:
    steps = json.loads((home / "steps.json").read_text())
    events = json_lines(home / "milestones.jsonl")
    ends = np.cumsum(steps["time_s"]) / 1e3
    saves = [event["time"] for event in events if event["event"] == "checkpoint_begun"]
    rows = [["First step", "From the loss to its end, s", "Steps logged", "Median step, ms",
             "Steps that save, in median steps"]]
    for start in np.split(np.arange(len(ends)), np.flatnonzero(steps["first"][1:]) + 1):
        times, first = ends[start], start[0]
        lasted = np.diff(times)
        since = [loss for loss in losses if (ends[first - 1] if first else 0) < loss < times[0]]
        # A step's line is written before its save, so the next line has the time of both.
        held = [int(np.searchsorted(times, save)) - 1 for save in saves
                if times[0] < save < times[-1]]
        ratios = [lasted[i] / np.median(lasted[max(i - AROUND, 0):i + AROUND + 1]) for i in held]
        rows.append([str(steps["step"][first]), f"{times[0] - since[-1]:.1f}" if since else "",
                     str(len(start)), f"{1e3 * np.median(lasted):.0f}" if len(lasted) else "",
                     "; ".join(f"{ratio:.1f}" for ratio in ratios)])
    return as_markdown(rows)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("home", type=Path)
    parser.add_argument("losses", type=float, nargs="*", help="in seconds since 1970")
    print(table(**vars(parser.parse_args())))
