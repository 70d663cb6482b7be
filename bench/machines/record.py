"""Runs one machine's `sbx node`, and packs a record of it that is small enough to gather.

    python3 -m bench.machines.record FOLDER RECORD.tar.xz \\
        sbx node ... --store FOLDER/store -- sbx-wave ... --out FOLDER/out

It needs only Python's own library. A resume with the same FOLDER adds to the record.
"""
import argparse
import ast
import csv
import json
import math
import os
import random
import struct
import subprocess
import sys
import tarfile
import threading
import time
from pathlib import Path

from bench.machines.counters import Counters

SAMPLE_S = 0.5
MOST_STEPS = 1000
OWN_STAGES = ["sh", "-c", 'SBX_STAGES=$SBX_STAGES/$SBX_JOB-$SBX_INCARNATION exec "$@"', "sh"]
PACKED = ("log", "exit", "counters.json", "steps.json", "milestones.jsonl", "parts.json")
FOR_THE_CHECKER = ("history/*", "store/events.jsonl")
RESULTS = ("out/summary.json", "out/energy.csv", "out/traces.npy", "out/state_*.json",
           "store/events.jsonl")
SAMPLES_OF_A_PART = 16
LONG_EVENTS = ("progress", "traces_audited", "machines_timed")


def sample(program: str, done: threading.Event, changes: dict[str, list[int]]) -> None:
    """Differences pack far better than the counts do. Those of the time sum to the true time."""
    counters = Counters(program)
    last = counters.read() | {"time": sum(changes.get("time", ()))}
    while not done.wait(SAMPLE_S):
        now = counters.read()
        for name, count in now.items():
            changes.setdefault(name, []).append(count - last[name])
        last = now


def last_steps(folder: Path) -> dict[str, list[int]]:
    """The last steps, summed over the machine's ranks, in ms and kB, with `time_s` as differences.

    A start that was killed lacks the 50 steps or so that its ranks had not yet written.
    """
    columns: dict[str, list[int]] = {}
    for start in sorted(folder.glob("stages/*"), key=lambda start: start.stat().st_mtime):
        ranks = [list(csv.DictReader(file.read_text().split("\n")[:-1]))
                 for file in start.glob("stages-*.csv")]
        steps = list(zip(*ranks))
        if not steps:
            continue
        scales = {"step": 1 / len(ranks), "time_s": 1e3 / len(ranks), "bytes_raw": 1e-3,
                  "bytes_sent": 1e-3}
        own = {name: [round(scales.get(name, 1e3) * sum(float(row[name]) for row in rows))
                      for rows in steps] for name in ranks[0][0] if name != "machine"}
        own |= {"cpu_s": differences(own["cpu_s"]), "ranks": [len(ranks)] * len(steps),
                "first": [1] + [0] * (len(steps) - 1)}
        for name, column in own.items():
            columns[name] = (columns.get(name, []) + column)[-MOST_STEPS:]
    return columns and columns | {"time_s": differences(columns["time_s"])}


def differences(counts: list[int]) -> list[int]:
    return [now - last for last, now in zip([0, *counts], counts)]


def short_events(folder: Path) -> str:
    lines = (line.rpartition("\0")[2] for file in folder.glob("store/**/events.jsonl")
             for line in file.read_text().split("\n")[:-1] if not line.endswith("\0"))
    return "".join(json.dumps({"time": round(event["time"], 2),
                               **{key: event[key] for key in ("event", "step", "incarnation")}})
                   + "\n" for event in map(json.loads, lines) if event["event"] not in LONG_EVENTS)


def sample_part(file: Path) -> dict[str, object]:
    with open(file, "rb") as npy:
        (length,) = struct.unpack("<8xH", npy.read(10))
        header = ast.literal_eval(npy.read(length).decode())
        value = struct.Struct({"<f4": "<f", "<f8": "<d"}[header["descr"]])
        size = math.prod(header["shape"])  # A rank may have no box.
        places = random.Random(file.name).choices(range(size), k=min(SAMPLES_OF_A_PART, size))
        values = [value.unpack(os.pread(npy.fileno(), value.size, 10 + length + value.size * at))[0]
                  for at in places]
    return {"shape": header["shape"], "places": places, "values": values}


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
    folder.mkdir(parents=True, exist_ok=True)

    done = threading.Event()
    counted = folder / "counters.json"
    changes: dict[str, list[int]] = json.loads(counted.read_text()) if counted.exists() else {}
    at = given.command.index("--") + 1
    program, command = given.command[at], [*given.command[:at], *OWN_STAGES, *given.command[at:]]
    sampler = threading.Thread(target=sample, daemon=True, args=(program, done, changes))
    sampler.start()
    with open(folder / "log", "a", buffering=1) as log, subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, errors="replace",
            env={**os.environ, "SBX_STAGES": str(folder / "stages")}) as node:
        log.write(f"{time.time():.2f} begun\n")
        for line in node.stdout or ():
            log.write(f"{time.time():.2f} {line}")
        log.write(f"{time.time():.2f} ended\n")
    done.set()
    sampler.join()

    (folder / "exit").write_text(f"{node.returncode}\n")
    counted.write_text(json.dumps(changes))
    (folder / "steps.json").write_text(json.dumps(last_steps(folder)))
    (folder / "milestones.jsonl").write_text(short_events(folder))
    (folder / "parts.json").write_text(json.dumps(
        {f"{file.parent.name}/{file.name}": sample_part(file)
         for file in folder.glob("out/state_*.parts/*.npy")}))
    if (folder / RESULTS[0]).exists():
        pack(folder, RESULTS, given.record.with_name(f"results-{given.record.name}"))
    pack(folder, PACKED + (FOR_THE_CHECKER if (folder / "history").exists() else ()), given.record)
    return node.returncode


if __name__ == "__main__":
    sys.exit(main())
