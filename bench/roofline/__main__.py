"""Prints each stage of a step beside its floor, then the link's time, the work and the waits.

On separate machines, run sbx-wave with SBX_STAGES=FOLDER, and just before it run
`bench-bin/peaks RANKS_A_MACHINE > FOLDER/peaks-$(hostname).json` on each. `records` then takes
those folders, and the run's --out.
"""
import argparse
import json
import os
import subprocess
import sys
import tempfile
from dataclasses import replace
from pathlib import Path

from bench import workloads
from bench.rig import BUILD, RigError
from bench.roofline.floors import Peaks, Shape
from bench.roofline.records import Records, limit_table, stage_table
from bench.solver import SBX, Network
from bench.trial import Trial

LAB_SIDE, LAB_MESH = 6300, (64, 64)


def print_run(folders: list[Path], rate_mb_s: float, steps: int, peaks: Peaks) -> None:
    records = Records.read(folders, steps).plain_steps()
    summaries = [file for folder in folders for file in folder.rglob("summary.json")]
    if len(summaries) != 1:
        raise ValueError(f"found {len(summaries)} of summary.json; give the --out of one run")
    run = json.loads(summaries[0].read_text())
    if run["ranks"] != len(records.machines):
        raise ValueError(f"found the stages of {len(records.machines)} of {run['ranks']} ranks")
    machines = len(set(records.machines))
    shape = Shape(run["grid"], (run["slabs"], run["ranks"] // run["slabs"]),
                  run["ranks"] // machines, 8 if run["precision"] == "float64" else 4)
    print(f"{run['grid']} on a mesh of {shape.mesh}, on {machines} machines. {peaks}",
          stage_table(records, shape, peaks), limit_table(records, rate_mb_s), sep="\n\n")


def of_records(arguments: argparse.Namespace) -> int:
    files = [file for folder in arguments.folders for file in folder.rglob("peaks-*.json")]
    if not files:
        raise ValueError("found no peaks-*.json; see --help")
    print_run(arguments.folders, arguments.rate, arguments.steps, Peaks.median(files))
    return 0


def on_rig(arguments: argparse.Namespace) -> int:
    workload = workloads.ALL[arguments.workload]
    workload = replace(workload, laplacian=arguments.laplacian or workload.laplacian)
    with tempfile.TemporaryDirectory(prefix="sbx-roofline-") as scratch:
        folder = (arguments.keep or Path(scratch)) / workload.folder_name(seed=1)
        trial = Trial(workload, folder, seed=1, whole=False)
        peaks = Peaks.measure(workload.ranks)
        timing = trial.time(replace(SBX, clocks_stages=True), Network(arguments.rate))
        print_run([folder / "timed"], arguments.rate, arguments.steps, peaks)
    print(f"\n{timing.bits:.2f} bits a value, at {timing.errors.state / timing.limit:.2f} of the "
          "error's limit.", *timing.violations)
    return 1 if timing.violations else 0


def of_one_rank(arguments: argparse.Namespace) -> int:
    """The copies keep other cores busy, as the other ranks of a machine would."""
    shape = Shape((LAB_SIDE,) * 3, LAB_MESH)
    for symbol in "laplacian", "kspace":
        with tempfile.TemporaryDirectory(prefix="sbx-roofline-") as scratch:
            peaks = Peaks.measure(arguments.copies)
            copies = [subprocess.Popen(
                [BUILD / "bench-bin/one_rank", f"--side={LAB_SIDE}", "--mesh", *map(str, LAB_MESH),
                 f"--symbol={symbol}", f"--steps={arguments.steps + 2}"], stdout=subprocess.DEVNULL,
                env={**os.environ, "SBX_STAGES": f"{scratch}/{copy}"})
                for copy in range(arguments.copies)]
            if any([copy.wait() for copy in copies]):
                raise ValueError("one_rank failed")
            records = Records.read([Path(scratch)], arguments.steps).plain_steps()
        print(f"{symbol}: one rank of {LAB_MESH} on {LAB_SIDE}^3, with no codec. {peaks}",
              stage_table(records, shape, peaks), "", sep="\n\n")
    return 0


def main() -> int:
    parser = argparse.ArgumentParser("python3 -m bench.roofline", description=__doc__)
    commands = parser.add_subparsers(required=True)
    rig = commands.add_parser("rig", help="times a workload's late window on this host")
    rig.add_argument("workload", nargs="?", default="lab_pencils", choices=workloads.ALL)
    rig.add_argument("--laplacian", choices=["fft", "transposes", "edges"])
    rig.add_argument("--keep", type=Path, metavar="FOLDER", help="as for scripts/bench")
    rig.set_defaults(run=on_rig)
    records = commands.add_parser("records", help="reads a finished run's records")
    records.add_argument("folders", type=Path, nargs="+")
    records.set_defaults(run=of_records)
    for command in rig, records:
        command.add_argument("--rate", type=float, default=25, help="MB/s a rank; 0 is no cap")
        command.add_argument("--steps", type=int, default=50, help="how many late steps count")
    lab = commands.add_parser("lab", help="times one rank at the lab's shape, with no peers")
    lab.add_argument("--copies", type=int, default=1, help="that run at once, in 1 GB each")
    lab.add_argument("--steps", type=int, default=8)
    lab.set_defaults(run=of_one_rank)
    arguments = parser.parse_args()
    return int(arguments.run(arguments))


if __name__ == "__main__":
    try:
        sys.exit(main())
    except (RigError, ValueError) as error:
        sys.exit(str(error))
