"""What a machine that turns slow costs a run that has a spare: python3 -m bench.slow_machine

Four machines and a spare, on the rig. The healthy run and the sick one are side by side, so they
share the host's noise.
"""
import argparse
import contextlib
import json
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.rig import BUILD, Command, Job, Rig
from bench.workloads import FOUR_SHOTS, Workload, random_medium

MACHINES = 4
VICTIM = 2
FAULTS = ["none", "processor", "loss", "link"]


def run(fault: str, run_file: Path, rate: float, after_s: float) -> str:
    folder = run_file.parent / fault
    with Rig(MACHINES + 1, rate) as rig, contextlib.ExitStack() as faults:
        began = time.monotonic()
        program: Command = [BUILD / "bin/sbx-wave", run_file, "--out", folder / "out"]
        job = Job(rig, folder, MACHINES, program, ["--spares", "1"])
        time.sleep(after_s)
        struck = time.time()
        if fault == "processor":
            faults.enter_context(rig.slowed(VICTIM, 3))
        elif fault == "loss":
            rig.lose(VICTIM, 10)
        elif fault == "link":
            rig.set_rate(rate / 70, [VICTIM])
        job.wait(3600)
        line = f"{fault}: {time.monotonic() - began:.0f} s"
    for event in map(json.loads, (folder / "store0/events.jsonl").read_text().splitlines()):
        if event["event"] in ("machine_slow", "restored"):
            line += (f"; {event['time'] - struck:.0f} s after the fault, "
                     f"{event.get('reason', 'restored')} at step {event['step']}")
    return line


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=FAULTS[:2])
    parser.add_argument("--steps", type=int, default=30_000)
    parser.add_argument("--rate", type=float, default=200e6, help="bytes a second a machine")
    parser.add_argument("--after", type=float, default=120, help="seconds until the fault")
    given = parser.parse_args()
    workload = Workload("box", (128, 128, 128), random_medium(1500, 4500, 0), FOUR_SHOTS,
                        MACHINES, MACHINES, steps=given.steps)
    with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor() as pool:
        run_file = workload.write(Path(folder))
        for line in pool.map(lambda fault: run(fault, run_file, given.rate, given.after),
                             given.faults):
            print(line)


if __name__ == "__main__":
    main()
