"""Holds runs of sbx-wave in float32, raw and at round-off, against the same run in float64.

The `shadow` has two slow walls across x, and half its receivers lie behind them.
"""
import argparse
import sys
import tempfile
from dataclasses import replace
from pathlib import Path

import numpy as np

from bench import accuracy
from bench.rig import RigError
from bench.solver import RAW, SBX, solve
from bench.workloads import FOUR_SHOTS, Workload, random_medium

BOX = Workload("box", (96, 96, 16), random_medium(1500, 4500, 4), FOUR_SHOTS, 4, 4,
               layout="pencils", steps=50_000, laplacian="fft")
SHADOW = replace(BOX, name="shadow", shots=[(0.2, 0.3, 0.4)], steps=4000,
                 receivers=[(x, y, 0.5) for x in (0.15, 0.3, 0.65, 0.8) for y in (0.2, 0.5, 0.8)])
WALL_M_S = 15


def compare(workload: Workload, methods: list[str], folder: Path) -> None:
    run_file = workload.write(folder)
    if workload.name == "shadow":
        speeds = np.load(folder / "shadow.npy")
        speeds[np.r_[42:54, 84:96]] = WALL_M_S
        np.save(folder / "shadow.npy", speeds)
    keys = {"snapshot_every_steps": workload.steps // 5, "budget_steps": workload.steps}
    alone = replace(workload, ranks=1, machines=1)
    right = solve(alone, run_file, folder / "float64",
                  RAW.setting(precision="float64", checkpoint_copies=1, **keys)).out
    sides = [RAW.setting(checkpoint_copies=1),
             *(SBX.setting(compress="round_off", laplacian=method) for method in methods)]
    for side in sides:
        run = solve(workload if side.name == "sbx" else alone, run_file, folder / "float32",
                    side.setting(**keys))
        errors = accuracy.compare(run.out, right, accuracy.Medium.of(run_file))
        traces, truth = (np.load(out / "traces.npy") for out in (run.out, right))
        each = np.linalg.norm(traces - truth, axis=0) / np.linalg.norm(truth, axis=0)
        ratio = run.summary["bytes_raw"] / max(run.summary["bytes_sent"], 1)
        print(f"{workload.name}, {side.keys.get('laplacian', 'raw')}: state {errors.state:.2e},"
              f" energy {errors.energy:.1e}, traces {errors.traces:.2e}, worst {each.max():.2e},"
              f" ratio {ratio:.1f}", flush=True)


def main() -> None:
    workloads = {"box": BOX, "shadow": SHADOW}
    parser = argparse.ArgumentParser("python3 -m bench.round_off", description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("workload", choices=workloads)
    parser.add_argument("--methods", nargs="+", default=["fft", "transposes", "edges"])
    parser.add_argument("--steps", type=int, help="in place of the workload's")
    given = parser.parse_args()
    workload = workloads[given.workload]
    with tempfile.TemporaryDirectory(prefix="sbx-round-off-") as scratch:
        compare(replace(workload, steps=given.steps or workload.steps), given.methods,
                Path(scratch))


if __name__ == "__main__":
    try:
        main()
    except RigError as error:
        sys.exit(str(error))
