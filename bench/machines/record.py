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

LATE_STEPS = 100
PACKED = ("log", "exit", "samples.jsonl", "late-stages.json", "store/events.jsonl", "history/*")
RESULTS = ("out/summary.json", "out/energy.csv", "out/traces.npy")


def sample(folder: Path, sbx: str | None, done: threading.Event) -> None:
    """The cores' ticks by kind, and with `sbx` the node's status."""
    with open(folder / "samples.jsonl", "w", buffering=1) as samples:
        while not done.wait(1 if sbx else 5):
            with open("/proc/stat") as stat:
                ticks = [int(word) for word in stat.readline().split()[1:9]]
            seen = {"time": round(time.time(), 2), "ticks": ticks}
            if sbx:
                status = subprocess.run([sbx, "status", folder / "store", "--json"],
                                        capture_output=True)
                for node in json.loads(status.stdout) if status.returncode == 0 else []:
                    seen |= {key: node.get(key) for key in ("state", "incarnation", "step")}
            print(json.dumps(seen), file=samples)


def late_stages(folder: Path) -> dict[str, dict[str, list[int]]]:
    """By rank and column, with times in units of 0.1 ms. The last step has the output in it."""
    ranks = {}
    for file in folder.glob("stages/stages-*.csv"):
        rows = list(csv.DictReader(file.read_text().splitlines()))[-LATE_STEPS - 1:-1]
        if rows:
            names = list(rows[0])
            scales = {"step": 1.0, "bytes_raw": 1e-3, "bytes_sent": 1e-3}
            scales |= dict.fromkeys(names[names.index("bytes_sent") + 1:], 1e4)
            ranks[file.stem.removeprefix("stages-")] = {
                name: [round(scale * float(row[name])) for row in rows]
                for name, scale in scales.items()}
    return ranks


def pack(folder: Path, patterns: tuple[str, ...], archive: Path) -> None:
    with tarfile.open(archive, "w:xz") as tar:
        for file in (file for pattern in patterns for file in sorted(folder.glob(pattern))):
            tar.add(file, file.relative_to(folder))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--watch", action="store_true",
                        help="note the step in every second; give it to a few machines")
    parser.add_argument("folder", type=Path)
    parser.add_argument("record", type=Path, help="the results go beside it, where there are any")
    parser.add_argument("command", nargs=argparse.REMAINDER)
    given = parser.parse_args()
    folder = given.folder
    folder.mkdir(parents=True)

    done = threading.Event()
    sampler = threading.Thread(target=sample, daemon=True,
                               args=(folder, given.command[0] if given.watch else None, done))
    sampler.start()
    with open(folder / "log", "w", buffering=1) as log, subprocess.Popen(
            given.command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, errors="replace",
            env={**os.environ, "SBX_STAGES": str(folder / "stages")}) as node:
        log.write(f"{time.time():.2f} begun\n")
        for line in node.stdout or ():
            log.write(f"{time.time():.2f} {line}")
    done.set()
    sampler.join()

    (folder / "exit").write_text(f"{node.returncode}\n")
    (folder / "late-stages.json").write_text(json.dumps(late_stages(folder)))
    if (folder / RESULTS[0]).exists():
        pack(folder, RESULTS, given.record.with_name(f"results-{given.record.name}"))
    pack(folder, PACKED, given.record)
    return node.returncode


if __name__ == "__main__":
    sys.exit(main())
