"""Runs one machine's `sbx node`, and packs a record of it that is small enough to gather.

    python3 -m bench.machines.record FOLDER RECORD.tar.xz \\
        sbx node ... --store FOLDER/store -- sbx-wave ... --out FOLDER/out

It needs only Python's own library.
"""
import argparse
import csv
import json
import os
import subprocess
import sys
import tarfile
import threading
import time
from pathlib import Path

from bench.machines.counters import Counters

SAMPLE_S = 0.5
MOST_STEPS = 400
PACKED = ("log", "exit", "counters.json", "steps.json", "milestones.jsonl")
FOR_THE_CHECKER = ("history/*", "store/events.jsonl")
RESULTS = ("out/summary.json", "out/energy.csv", "out/traces.npy", "store/events.jsonl")
LONG_EVENTS = ("progress", "traces_audited", "machines_timed")


def sample(program: str, done: threading.Event, changes: dict[str, list[int]]) -> None:
    """Differences pack far better than the counts do. Those of the time sum to the true time."""
    counters = Counters(program)
    last = counters.read() | {"time": 0}
    while not done.wait(SAMPLE_S):
        now = counters.read()
        for name, count in now.items():
            changes.setdefault(name, []).append(count - last[name])
        last = now


def last_steps(folder: Path) -> dict[str, list[int]]:
    """The newest start's last steps, summed over the machine's ranks, in ms and kB.

    `time_s` and `cpu_s` become differences. Ranks that only an earlier start had are left out.
    """
    files = [list(csv.DictReader(file.read_text().split("\n")[:-1]))
             for file in folder.glob("stages/stages-*.csv")]
    newest = max((float(rows[0]["time_s"]) for rows in files if rows), default=0)
    ranks = [rows for rows in files if rows and float(rows[-1]["time_s"]) >= newest]
    steps = list(zip(*ranks))[-MOST_STEPS:]
    if not steps:
        return {}

    def column(name: str, scale: float) -> list[int]:
        return [round(scale * sum(float(row[name]) for row in rows)) for rows in steps]

    scales = {"step": 1 / len(ranks), "time_s": 1e3 / len(ranks), "bytes_raw": 1e-3,
              "bytes_sent": 1e-3}
    columns = {name: column(name, scales.get(name, 1e3)) for name in ranks[0][0]
               if name != "machine"}
    for name in "time_s", "cpu_s":
        columns[name] = [now - last for last, now in zip([0, *columns[name]], columns[name])]
    return columns | {"ranks": [len(ranks)] * len(steps)}


def short_events(folder: Path) -> str:
    lines = (line for file in folder.glob("store/**/events.jsonl")
             for line in file.read_text().split("\n")[:-1])
    return "".join(json.dumps({"time": round(event["time"], 2),
                               **{key: event[key] for key in ("event", "step", "incarnation")}})
                   + "\n" for event in map(json.loads, lines) if event["event"] not in LONG_EVENTS)


def pack(folder: Path, patterns: tuple[str, ...], archive: Path) -> None:
    with tarfile.open(archive, "w:xz") as tar:
        for file in (file for pattern in patterns for file in sorted(folder.glob(pattern))):
            tar.add(file, file.relative_to(folder))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("record", type=Path, help="the results go beside it, where there are any")
    parser.add_argument("command", nargs=argparse.REMAINDER)
    given = parser.parse_args()
    folder = given.folder
    folder.mkdir(parents=True)

    done = threading.Event()
    changes: dict[str, list[int]] = {}
    program = given.command[given.command.index("--") + 1]
    sampler = threading.Thread(target=sample, daemon=True, args=(program, done, changes))
    sampler.start()
    with open(folder / "log", "w", buffering=1) as log, subprocess.Popen(
            given.command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, errors="replace",
            env={**os.environ, "SBX_STAGES": str(folder / "stages")}) as node:
        log.write(f"{time.time():.2f} begun\n")
        for line in node.stdout or ():
            log.write(f"{time.time():.2f} {line}")
        log.write(f"{time.time():.2f} ended\n")
    done.set()
    sampler.join()

    (folder / "exit").write_text(f"{node.returncode}\n")
    (folder / "counters.json").write_text(json.dumps(changes))
    (folder / "steps.json").write_text(json.dumps(last_steps(folder)))
    (folder / "milestones.jsonl").write_text(short_events(folder))
    if (folder / RESULTS[0]).exists():
        pack(folder, RESULTS, given.record.with_name(f"results-{given.record.name}"))
    pack(folder, PACKED + (FOR_THE_CHECKER if (folder / "history").exists() else ()), given.record)
    return node.returncode


if __name__ == "__main__":
    sys.exit(main())
