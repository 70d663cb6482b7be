"""Measures a run's output folder against that of the same run uncompressed.

It shares no code with the solver, so it is also the tests' judge of the promise on whole runs.
"""
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import scipy.fft
from numpy.typing import NDArray

Array = NDArray[Any]


@dataclass(frozen=True)
class Medium:
    """What the energy norm depends on."""

    speeds: Array
    spacing_m: tuple[float, ...]
    dt_s: float

    @staticmethod
    def of(run_file: Path) -> "Medium":
        """The medium of a run file whose model is a .npy file."""
        keys = tomllib.loads(run_file.read_text())
        speeds = np.load(run_file.parent / keys["model"]["file"], mmap_mode="r")
        return Medium(speeds, tuple(keys["spacing_m"]), keys["dt_s"])

    def energy(self, state: Array) -> float:
        """The energy that leapfrog conserves, of a state [u, u_previous]."""
        u, u_previous = np.asarray(state, np.float64)
        v = (u - u_previous) / self.dt_s
        with ThreadPoolExecutor() as pool:
            of_mean, of_v = (pool.submit(self._stiffness, f) for f in ((u + u_previous) / 2, v))
            kinetic = float(np.sum((v / self.speeds) ** 2))
        potential = of_mean.result() - self.dt_s**2 / 4 * of_v.result()
        return float(np.prod(self.spacing_m)) / 2 * (kinetic + potential)

    def _stiffness(self, field: Array) -> float:
        """sum(field * -laplacian(field)), by Parseval's theorem, one axis at a time."""
        total = 0.0
        for axis, (n, spacing) in enumerate(zip(field.shape, self.spacing_m)):
            modes = np.moveaxis(scipy.fft.rfft(field, axis=axis, workers=-1), axis, 0)
            power = sum(np.einsum("kij,kij->k", part, part) for part in (modes.real, modes.imag))
            k = 2 * np.pi * np.fft.rfftfreq(n, spacing)
            mirrored = 2 * np.arange(k.size) < n
            total += float(np.sum(np.where(mirrored, 2, 1) * k**2 * power)) / n
        return total


@dataclass(frozen=True)
class Errors:
    """Each is the worst over the steps that both runs wrote."""

    state: float        # energy norm, against the highest energy so far
    state_now: float    # energy norm, against the energy at that step
    energy: float       # against the highest energy so far
    traces: float       # L2, all together
    worst_trace: float  # L2, of those whose norm is over 1e-3 of the largest
    snapshots: int      # how many states were compared

    def violations(self, tolerance: float = 1e-3, share_of_budget: float = 1.0) -> list[str]:
        """The broken limits. A run of `share_of_budget` = steps / budget_steps gets less."""
        limits = {
            "state": tolerance * share_of_budget**0.5,
            "energy": tolerance,
            "traces": 2 * tolerance,
            "worst_trace": 10 * tolerance,
        }
        return [f"{name} error {getattr(self, name):.2e} is over {limit:.2e}"
                for name, limit in limits.items() if not getattr(self, name) <= limit]


def compare(out: Path, reference: Path, medium: Medium, last_step: int | None = None) -> Errors:
    """The errors of `out`, which ends with the reference or else at `last_step`.

    Raises ValueError if it has other steps, or if no snapshot is in both.
    """
    steps, energy = _read_energy(out, last_step)
    true_steps, true_energy = _read_energy(reference, last_step)
    if not np.array_equal(steps, true_steps):
        raise ValueError(f"energy.csv has other steps in {out} than in {reference}")
    peak_so_far = np.maximum.accumulate(true_energy)

    against_peak, against_now = [], []
    for path in out.glob("state_*.npy"):
        if (reference / path.name).exists():
            true_state = np.load(reference / path.name).astype(np.float64)
            with ThreadPoolExecutor() as pool:
                error, now = pool.map(medium.energy, (np.load(path) - true_state, true_state))
            earlier = true_energy[steps <= int(path.stem.removeprefix("state_"))]
            against_peak.append(_ratio(error, earlier.max(initial=now)))
            against_now.append(_ratio(error, now))
    if not against_peak:
        raise ValueError(f"{out} and {reference} share no snapshot; set snapshot_every_steps")

    traces, worst_trace = trace_errors(np.load(out / "traces.npy"),
                                       np.load(reference / "traces.npy")[:last_step])
    return Errors(state=float(np.sqrt(np.max(against_peak))),
                  state_now=float(np.sqrt(np.max(against_now))),
                  energy=float(np.max(_ratio(abs(energy - true_energy), peak_so_far))),
                  traces=traces, worst_trace=worst_trace, snapshots=len(against_peak))


def trace_errors(traces: Array, reference: Array) -> tuple[float, float]:
    """The relative L2 error of all traces together, and of the worst one that is not faint."""
    if traces.shape != reference.shape:
        raise ValueError(f"traces have shape {traces.shape}, not {reference.shape}")
    errors = np.linalg.norm(traces.astype(np.float64) - reference, axis=0)
    norms = np.linalg.norm(reference.astype(np.float64), axis=0)
    loud = norms > 1e-3 * norms.max(initial=0)
    return (float(_ratio(np.linalg.norm(errors), np.linalg.norm(norms))),
            float(_ratio(errors[loud], norms[loud]).max(initial=0)))


def _read_energy(out: Path, last_step: int | None) -> tuple[Array, Array]:
    table = np.loadtxt(out / "energy.csv", delimiter=",", skiprows=1, ndmin=2)
    if last_step is not None:
        table = table[table[:, 0] < last_step]
    return table[:, 0], table[:, 1]


def _ratio(error: Any, scale: Any) -> Array:
    """error / scale, where no error is 0 even against a scale of 0. NaN stays NaN."""
    with np.errstate(divide="ignore", invalid="ignore"):
        return np.where(error == 0, 0.0, np.divide(error, scale))
