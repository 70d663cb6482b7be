"""Other programs than sbx-wave, each with the judge of its own results."""
import json
import shutil
import subprocess
from pathlib import Path

from bench.rig import BUILD
from tests.accuracy import acoustic
from tests.faults.checker.verdict import Verdict
from tests.faults.harness.problem import STEPS, TOLERANCE

# They write their results in place, which the checker allows only below --out.
FOLDER = "results"


class Client:
    """Making one runs it uncompressed."""

    program: list[str]
    ranks = 0  # if its results depend on their number

    def __init__(self, folder: Path) -> None:
        self.reference = folder / FOLDER
        raw = {"compress": "off", "checkpoint_every_steps": 0, "checkpoint_copies": 1}
        subprocess.run([BUILD / "bin/sbx", "run", "--machines=1", f"--ranks={self.ranks or 1}",
                        "--store", folder / "store", "--", *self.command(folder, raw)],
                       check=True, capture_output=True)
        shutil.rmtree(folder / "store")

    def command(self, out: Path, keys: dict[str, object]) -> list[str]:
        keys = {"out": out / FOLDER, "steps": STEPS, "budget_steps": STEPS,
                "checkpoint_every_steps": 20, **keys}
        return [*self.program, *(f"--{key.replace('_', '-')}={keys[key]}" for key in keys)]

    def check(self, out: Path, verdict: Verdict, lossless: bool) -> None:
        self._check_errors(out / FOLDER, verdict)
        for path in self.reference.glob("*.f32") if lossless else []:
            verdict.require((out / FOLDER / path.name).read_bytes() == path.read_bytes(),
                            "promise 5", f"{path.name} has other bits")

    def _check_errors(self, results: Path, verdict: Verdict) -> None:
        raise NotImplementedError


class Acoustic(Client):
    """Four fields and traces, on sbx::Fft and Run::solve."""

    program = [str(BUILD / "bin/sbx-acoustic"), "--side=32", "--snapshot-every=80"]

    def _check_errors(self, results: Path, verdict: Verdict) -> None:
        errors = acoustic.compare(results, self.reference)
        verdict.counts["states"] += errors.snapshots
        verdict.measure("state error", errors.state)
        for problem in errors.violations(TOLERANCE):
            verdict.require(False, "promise 5", problem)


class Elastic(Client):
    """Nine fields, with its own FFTs and its own loop. It measures its last state itself."""

    program = [str(BUILD / "bench-bin/elastic"), "--side=16", "--own-loop"]
    ranks = 4

    def command(self, out: Path, keys: dict[str, object]) -> list[str]:
        against = {} if keys["compress"] == "off" else {"against": self.reference}
        return super().command(out, keys | against)

    def _check_errors(self, results: Path, verdict: Verdict) -> None:
        error = json.loads((results / "summary.json").read_text())["error"]
        verdict.counts["states"] += 1
        verdict.measure("state error", error)
        verdict.require(error <= TOLERANCE, "promise 5", f"the state error is {error:.2e}")
