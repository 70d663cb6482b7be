"""The simulations that the scenarios run, and their uncompressed answers."""
import shutil
import subprocess
from collections.abc import Mapping
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np

from bench.accuracy import Medium
from bench.rig import BUILD
from bench.workloads import FOUR_SHOTS, Workload, as_toml, random_medium
from tests.accuracy.cases import SHADOW, Case, inclusion, shot

STEPS = 800
KEYS = {"budget_steps": STEPS, "snapshot_every_steps": 80, "checkpoint_every_steps": 20}
SMALL_GRID = (40, 32, 36)
# Each of 8 ranks has over 256 KiB for other machines, which a relay takes in two rounds, and its
# block is thick enough to travel as edge modes.
LARGE_GRID = (112, 80, 88)
TOLERANCE = 1e-3
# Two passes of the shadow count up to STEPS. Two snapshots between saves mean that none is skipped.
TURN = STEPS // 2
# At this tolerance even so short a run spends its whole budget, which the shadow cannot bear.
SHADOW_KEYS = {"budget_steps": TURN, "snapshot_every_steps": 40, "checkpoint_every_steps": 100,
               "tolerance": 1e-4}
SERIES_BOUND = 1e-3
FRAMES = "frames"  # in the reference: the true states of a series
HARD = {
    # Steel in water, one cell to each side of the cut at x = 0, which every rank count has.
    "plate": Case(np.roll(inclusion(5900, 1480, (np.s_[:2],)), -1, axis=0)),
    # The amplitude rises by 1e7 just after step 120, which is where most faults strike.
    "onset": Case(keys={"sources": [shot(amplitude=1e2), shot(30, periods=6.5)]}),
}


@dataclass(frozen=True)
class Problem:
    run_file: Path
    reference: Path
    medium: Medium
    steps: int
    keys: Mapping[str, object]
    laplacian: str

    @staticmethod
    def solve(folder: Path, seed: int, laplacian: str = "transposes",
              grid: tuple[int, int, int] = SMALL_GRID, precision: str = "float32",
              **keys: object) -> "Problem":
        """A closed box keeps every error, and the seed draws its medium."""
        workload = Workload("box", grid, random_medium(1500, 4500, 0), FOUR_SHOTS, 1, 1,
                            steps=STEPS, precision=precision)
        return Problem.solved(workload.write(folder, seed), STEPS, {**KEYS, **keys}, laplacian)

    @staticmethod
    def series(folder: Path, seed: int, laplacian: str) -> "Problem":
        """Several frames come between two saves, and only the last is also a file."""
        problem = Problem.solve(folder, seed, laplacian, snapshot_every_steps=4)
        (frames := problem.reference / FRAMES).mkdir()
        for path in list(problem.reference.glob("state_*.npy")):
            path.rename(frames / path.name)
        shutil.copy(frames / f"state_{STEPS}.npy", problem.reference)
        return replace(problem, keys={**problem.keys, "snapshot_bound": SERIES_BOUND})

    @staticmethod
    def shadow(folder: Path, laplacian: str) -> "Problem":
        """Its trace fails the audit at step TURN, so a lossy run starts over."""
        folder.mkdir()
        step = SHADOW.share_of_stable_step * SHADOW.keys["steps"] / TURN
        case = replace(SHADOW, keys=SHADOW.keys | {"steps": TURN}, share_of_stable_step=step)
        return Problem.solved(case.write(folder), TURN, SHADOW_KEYS, laplacian)

    @staticmethod
    def hard(folder: Path, case: str, laplacian: str) -> "Problem":
        folder.mkdir()
        return Problem.solved(HARD[case].write(folder), STEPS, {**KEYS, "steps": STEPS}, laplacian)

    @staticmethod
    def solved(run_file: Path, steps: int, keys: Mapping[str, object],
               laplacian: str) -> "Problem":
        folder = run_file.parent
        problem = Problem(run_file, folder / "reference", Medium.of(run_file), steps, keys,
                          laplacian)
        raw = {"compress": "off", "checkpoint_every_steps": 0, "checkpoint_every_s": 0,
               "checkpoint_copies": 1}
        subprocess.run([BUILD / "bin/sbx", "run", "--machines=1", "--ranks=1", "--store",
                        folder / "store", "--", *problem.command(problem.reference, raw)],
                       check=True, capture_output=True)
        shutil.rmtree(folder / "store")
        return problem

    @property
    def tolerance(self) -> float:
        return float(str(self.keys.get("tolerance", TOLERANCE)))

    def command(self, out: Path, keys: dict[str, object]) -> list[str]:
        keys = {**self.keys, "laplacian": self.laplacian, **keys}
        return [str(BUILD / "bin/sbx-wave"), str(self.run_file), "--out", str(out),
                *(f"--set={key}={as_toml(value)}" for key, value in keys.items())]
