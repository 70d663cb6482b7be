"""Other programs than sbx-wave, each with the judge of its own results."""
import json
import shutil
import subprocess
from pathlib import Path

import numpy as np

from bench.accuracy import Array
from bench.rig import BUILD
from tests.accuracy import acoustic
from tests.faults.checker.verdict import Verdict
from tests.faults.harness.probe import LIBRARY as PROBE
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
        for path in self.reference.glob("*.f[36][24]") if lossless else []:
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
    """Nine fields, with its own FFTs. It measures its last state itself."""

    program = [str(BUILD / "bench-bin/elastic"), "--side=16"]
    ranks = 4

    def command(self, out: Path, keys: dict[str, object]) -> list[str]:
        against = {} if keys["compress"] == "off" else {"against": self.reference}
        return super().command(out, keys | against)

    def _check_errors(self, results: Path, verdict: Verdict) -> None:
        error = json.loads((results / "summary.json").read_text())["error"]
        verdict.counts["states"] += 1
        verdict.measure("state error", error)
        verdict.require(error <= TOLERANCE, "promise 5", f"the state error is {error:.2e}")


class Strings(Client):
    """strings.c, in float64 and with no fingerprint. It reads its states back from two series."""

    program = [str(BUILD / "test-bin/fault_strings_c")]
    loop, transposes, fingerprint = "solve", "plans", ""
    # Of all strings and of one, by the verdict that they lead to.
    DAMPINGS = {"balanced": (0, 0), "coda": (0.02, 0.02), "twin": (1e-4, 1e-4),
                "failed": (0.01, -0.008)}

    def __init__(self, folder: Path, tier: str = "balanced") -> None:
        self.tier = tier
        super().__init__(folder)

    def command(self, out: Path, keys: dict[str, object]) -> list[str]:
        compress = ["auto", "always", "lossless", "off"].index(str(keys["compress"]))
        return [*self.program, *map(str, [
            out / FOLDER, compress, keys.get("checkpoint_every_steps", 20),
            keys.get("checkpoint_copies", 2), *self.DAMPINGS[self.tier], self.loop,
            self.transposes, self.fingerprint])]

    def _check_errors(self, results: Path, verdict: Verdict) -> None:
        found, true = (np.fromfile(folder / "states.f64").reshape(-1, 2, 32, 32 * 32)
                       for folder in (results, self.reference))
        verdict.require(found.shape == true.shape, "promise 5", f"there are {len(found)} states")
        for state, truth, peak in zip(found, true, np.maximum.accumulate(self._energies(true))):
            error, energy, true_energy = self._energies(np.array([state - truth, state, truth]))
            verdict.counts["states"] += 1
            verdict.measure("state error", share := float(np.sqrt(error / peak)))
            verdict.require(share <= TOLERANCE and abs(energy - true_energy) <= TOLERANCE * peak,
                            "promise 5", f"the state error is {share:.2e}, and the energy "
                                         f"{energy:.6g} for {true_energy:.6g}")

    @staticmethod
    def _energies(states: Array) -> Array:
        u, v = states[:, 0], states[:, 1]
        force = 0.25 * (np.roll(u, 1, 1) + np.roll(u, -1, 1)) - 0.51 * u
        return np.asarray((v * v - (u - v) * force).sum((1, 2)) / 2)


class Numbered(Strings):
    loop = "numbered"


class Held(Strings):
    """It holds the loop, and asks for tasks."""

    loop = "held"


class OwnLoop(Strings):
    """Its loop of tasks has no test steps."""

    loop = "own"


class Fftw(Strings):
    """The preload library takes its transposes, which are all-to-all calls."""

    program = ["env", f"LD_PRELOAD={PROBE}:{BUILD}/lib/libsbx_preload.so", *Strings.program]
    transposes = "fftw"


class FftwInPlace(Fftw):
    """These are calls of MPI_Sendrecv."""

    transposes = "fftw_in_place"


class Fortran(Strings):
    program = [str(BUILD / "test-bin/fault_strings_fortran")]
