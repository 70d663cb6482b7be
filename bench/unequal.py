"""What fitted boxes and spares gain on unequal machines: python3 -m bench.unequal

Each machine of the rig is pinned to one core, so those that share a core are slow.
"""
import argparse
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path

from bench import scaling
from bench.rig import BUILD, Command, Job, Rig


def run(side: str, folder: Path, given: argparse.Namespace) -> None:
    allowed = sorted(os.sched_getaffinity(0))

    class Pinned(Job):
        def start_node(self, machine: int) -> None:
            os.sched_setaffinity(0, {allowed[given.cores[machine]]})
            super().start_node(machine)
            os.sched_setaffinity(0, allowed)

    spares = given.spares if side in ("spares", "both") else 0
    machines = len(given.cores) - given.spares
    layout = "auto" if side in ("cuts", "both") else "even"
    out = folder / side / "out"
    program: Command = [BUILD / "bin/sbx-wave", folder / "box.toml", "--out", out,
                        "--set", f"steps={given.steps}", "--set", f"layout={layout}",
                        "--set", "laplacian=fft"]
    with Rig(machines + spares, given.rate) as rig:
        began = time.monotonic()
        job = Pinned(rig, folder / side, machines * given.ranks, program, ["--spares", str(spares)])
        job.wait(3600)
        print(f"{side}: {time.monotonic() - began:.1f} s")
    summary = json.loads((out / "summary.json").read_text())
    print(f"  the last start's checks took {summary['checks_s']:.1f} s, and its median step "
          f"{1e3 * summary['step_s_p50']:.1f} ms")
    errors, limits = scaling.check(out, folder / "period"), scaling.limits(out)
    worst = max(errors[key] / limits[key] for key in limits)
    print(f"  the worst error is {worst:.2f} of its limit")
    for line in job.log(0).read_text().splitlines():
        if "the machines take" in line or "starting incarnation" in line:
            print(" ", line)
    for event in map(json.loads, (folder / side / "store0/events.jsonl").read_text().splitlines()):
        if event["event"] == "machines_timed":
            step, median, slowest = (1e3 * event[f"{k}_s"] for k in ("step", "median", "slowest"))
            print(f"  step {event['step']}: {step:.1f} ms, of which the median machine works "
                  f"{median:.1f} and the slowest {slowest:.1f}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sides", nargs="+", choices=["even", "cuts", "spares", "both"],
                        default=["even", "cuts"])
    parser.add_argument("--cores", type=int, nargs="+", default=[0, 1, 2, 3, 4, 5, 2, 6, 7],
                        help="of each machine, the spares last")
    parser.add_argument("--spares", type=int, default=1)
    parser.add_argument("--ranks", type=int, default=1, help="on each machine")
    parser.add_argument("--periods", type=int, nargs=3, default=[5, 2, 1])
    parser.add_argument("--steps", type=int, default=1500)
    parser.add_argument("--rate", type=float, default=100e6, help="bytes a second a machine")
    given = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        (folder / "box.toml").write_text(scaling.box(given.periods))
        (folder / "period.toml").write_text(scaling.box([1, 1, 1]))
        subprocess.run([BUILD / "bin/sbx-wave", folder / "period.toml", "--out", folder / "period",
                        "--set", f"steps={given.steps}", "--set", "compress=off", "--set",
                        "checkpoint_copies=1"], check=True, stdout=subprocess.DEVNULL)
        for side in given.sides:
            run(side, folder, given)


if __name__ == "__main__":
    main()
