"""Reads the records of one run: its answer, its late step, its stages and its phases.

    python3 -m bench.machines GATHERED RECORD.tar.xz UNPACKED --reference SMALL

GATHERED has a folder for each machine. Give UNPACKED to the history checker afterwards.
"""
import argparse
import collections
import json
import sys
import tarfile
from pathlib import Path

import numpy as np

from bench import scaling
from bench.accuracy import Array
from bench.machines import phases, snapshots
from bench.roofline.records import WAITS
from bench.table import as_markdown

LATE_STEPS = 100
MILESTONES = ("run_started", "restored", "checked", "checkpoint_begun", "checkpoint_saved",
              "machine_slow", "judged", "run_finished")


def unpack(gathered: Path, name: str, into: Path) -> None:
    for archive in [*gathered.glob(f"*/{name}"), *gathered.glob(f"*/results-{name}")]:
        with tarfile.open(archive) as tar:
            tar.extractall(into / archive.parent.name)


def timeline(folder: Path) -> list[str]:
    """Each event and each message once."""
    first: dict[str, float] = {}

    def note(text: str, when: float) -> None:
        first[text] = min(first.get(text, when), when)

    for event in (e for file in folder.glob("*/milestones.jsonl") for e in phases.json_lines(file)):
        if event["event"] in MILESTONES:
            note(f"start {event['incarnation']}: {event['event']} at step {event['step']}",
                 event["time"])
    for line in (line for file in folder.glob("*/log") for line in file.read_text().splitlines()):
        when, _, text = line.partition(" ")
        note(text, float(when))
    zero = first["begun"]
    return [f"began at {zero:.1f}", *(f"{first[text] - zero:7.1f} {text}"
                                      for text in sorted(first, key=first.__getitem__))]


def stage_table(steps: dict[str, Array], rate_mb_s: float) -> str:
    """Ranks that share a core also count each other's turns, so their sum is an upper limit."""
    columns = {name: column[:, -LATE_STEPS - 1:-1].mean(axis=1) for name, column in steps.items()
               if name not in ("step", "time_s", "ranks", "first")}
    others = {"CPU time": columns.pop("cpu_s")}
    for name in "bytes_sent", "bytes_raw":
        others[f"{name} on the link"] = columns.pop(name) / rate_mb_s
    times = {name: column for name, column in columns.items() if column.any()}
    own = np.sum([column for name, column in times.items() if name not in WAITS], axis=0)
    return as_markdown([
        [f"ms a step, summed over the ranks of each of {len(own)} machines", "Least", "Median",
         "Most"],
        *([name, *(f"{ms:.1f}" for ms in np.quantile(column, [0, 0.5, 1]))]
          for name, column in (times | {"**Work and transport**": own} | others).items())])


def main() -> int:
    parser = argparse.ArgumentParser("python3 -m bench.machines", description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("gathered", type=Path)
    parser.add_argument("record")
    parser.add_argument("unpacked", type=Path)
    parser.add_argument("--reference", type=Path, required=True, help="as for bench.scaling check")
    parser.add_argument("--rate", type=float, default=25, help="MB/s a machine")
    parser.add_argument("--faults", type=float, nargs="*", default=[], metavar="TIME",
                        help="when you caused each, in seconds since 1970")
    given = parser.parse_args()
    folder = given.unpacked
    unpack(given.gathered, given.record, folder)

    codes = collections.Counter(file.read_text().strip() for file in folder.glob("*/exit"))
    print(*timeline(folder), f"machines by exit code: {dict(codes)}", sep="\n")
    outs = [file.parent for file in folder.glob("*/out/summary.json")]
    if len(outs) != 1:
        sys.exit(f"{len(outs)} machines have results")
    run = json.loads((outs[0] / "summary.json").read_text())
    late = 1e3 * np.array(run["step_s"][run["steps"] * 3 // 4:])
    print({key: run[key] for key in ("grid", "machines", "ranks", "slabs", "restarts", "wall_s",
                                     "checks_s", "finish_s", "stepping_rss_bytes")})
    print(f"last quarter, ms a step: mean {late.mean():.0f}, median {np.median(late):.0f},",
          f"p99 {np.quantile(late, 0.99):.0f}, most {late.max():.0f}")
    machines = phases.Machines(folder, given.rate)
    print(stage_table(machines.steps, given.rate), *phases.tables(machines, given.faults),
          sep="\n\n")
    errors, limits = scaling.check(outs[0], given.reference), scaling.limits(outs[0])
    for step, error in snapshots.errors(folder, outs[0], given.reference).items():
        errors[f"state {step}"], limits[f"state {step}"] = error, limits["energy"]
    print("errors over their limits:",
          ", ".join(f"{name} {errors[name] / limit:.3f}" for name, limit in limits.items()))
    return 0 if all(errors[name] <= limit for name, limit in limits.items()) else 1


if __name__ == "__main__":
    sys.exit(main())
