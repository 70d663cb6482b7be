"""Runs sbx-wave under mpirun for the tests, and solves the same problem with NumPy."""
import json
import os
import subprocess
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from bench.accuracy import Medium
from bench.workloads import as_toml
from tests.support.mpirun import MPI_ENVIRONMENT, MPIEXEC
from tests.support.stores import lose_the_result

Array = NDArray[Any]
Keys = dict[str, Any]

SHARED_DATA = Path(__file__).resolve().parents[3] / "shared/data"
BAD_INPUT = 64
ENVIRONMENT = {
    **MPI_ENVIRONMENT, "OMPI_MCA_btl": "self,vader",
    "OMPI_MCA_btl_vader_single_copy_mechanism": "none", "OMPI_MCA_odls_base_sigkill_timeout": "0",
}


def small_shot(**changes: object) -> Keys:
    """A run of a fraction of a second, on a grid with a prime, an odd and an even side."""
    return {
        "grid": [17, 15, 20], "spacing_m": [20.0, 25.0, 15.0], "dt_s": 0.0015, "steps": 130,
        "precision": "float32", "model": {"file": "vp.npy"},
        "boundary": {"kind": "sponge", "width_cells": 3, "g_max_per_s": 30.0},
        "sources": [{"position_m": [100.0, 150.0, 90.0], "peak_hz": 15.0, "delay_s": 0.09,
                     "amplitude": 1e9}],
        "receivers_m": [[300.0, 50.0, 30.0], [0.0, 0.0, 0.0], [100.0, 150.0, 90.0],
                        [160.0, 350.0, 285.0]],
        "compress": "off", "checkpoint_every_s": 0, "checkpoint_copies": 1, **changes}


def rough_speeds(grid: list[int]) -> Array:
    """Whole numbers, so that every file format holds them exactly."""
    return np.random.RandomState(1).randint(1500, 4000, grid).astype(np.float32)


def write_run(folder: Path, keys: Keys) -> Path:
    """Writes the run file, and a model beside it."""
    np.save(folder / "vp.npy", rough_speeds(keys["grid"]))
    path = folder / "run.toml"
    path.write_text("".join(f"{key} = {as_toml(value)}\n" for key, value in keys.items()))
    return path


def launch(arguments: list[str]) -> subprocess.Popen[str]:
    return subprocess.Popen([MPIEXEC, *arguments], env={**os.environ, **ENVIRONMENT}, text=True,
                            stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                            stderr=subprocess.PIPE)


def start(run_file: Path, out: Path, ranks: list[int], stores: list[Path] | None = None,
          **overrides: object) -> subprocess.Popen[str]:
    """`ranks` has each machine's rank count. A machine is named after its store."""
    command: list[str] = []
    for machine, count in enumerate(ranks):
        names = ([f"SBX_MACHINE={stores[machine].name}", f"SBX_STORE={stores[machine]}"]
                 if stores else [f"SBX_MACHINE=m{machine}"])
        command += ["-n", str(count), "env", *names, "sbx-wave", str(run_file), "--out", str(out),
                    *(f"--set={key}={as_toml(value)}" for key, value in overrides.items()), ":"]
    return launch(command[:-1])


def wait(process: subprocess.Popen[str], code: int = 0) -> str:
    """What the program wrote to stderr, once it has ended with `code`."""
    try:
        errors = process.communicate(timeout=300)[1]
    finally:
        process.terminate()
    assert process.returncode == code, errors
    return errors


def solve(run_file: Path, out: Path, ranks: list[int], stores: list[Path] | None = None,
          **overrides: object) -> Path:
    wait(start(run_file, out, ranks, stores, **overrides))
    return out


def solve_in_parts(run_file: Path, out: Path, ranks: list[int], stops: Sequence[int],
                   **overrides: object) -> Path:
    """Each later start goes on from a rounded checkpoint."""
    for steps in stops[:-1]:
        solve(run_file, out, ranks, None, steps=steps, checkpoint_every_steps=steps - 1,
              **overrides)
        lose_the_result(out)
    solve(run_file, out, ranks, None, steps=stops[-1], checkpoint_every_s=600, **overrides)
    log = next(out.glob("store-*/events.jsonl")).read_text().splitlines()
    restores = [event for event in map(json.loads, log) if event["event"] == "restored"]
    assert len(restores) == len(stops) - 1 and any(event["error_energy"] for event in restores)
    return out


def refusal(process: subprocess.Popen[str], code: int = BAD_INPUT) -> str:
    """The one message of a run that fails."""
    [message] = [line for line in wait(process, code).splitlines() if line.startswith("sbx-wave:")]
    return message


def summary(out: Path) -> Keys:
    return dict(json.loads((out / "summary.json").read_text()))


def energies(path: Path) -> Array:
    return np.loadtxt(path, delimiter=",", skiprows=1, ndmin=2)


def exact_outputs(out: Path) -> Mapping[str, bytes]:
    """The files whose bits do not depend on the rank count."""
    return {path.name: path.read_bytes() for path in (*out.glob("*.npy"), out / "traces.sgy")}


def relative_error(values: Array, truth: Array) -> float:
    assert values.shape == truth.shape
    return float(np.linalg.norm(values - truth) / np.linalg.norm(truth))


def reference(keys: Keys) -> tuple[Array, Array, float]:
    """The traces, the last state and its energy, straight from the equations in float64."""
    grid, spacing, dt = keys["grid"], np.array(keys["spacing_m"]), keys["dt_s"]
    c = rough_speeds(grid).astype(np.float64)
    k2 = sum((2 * np.pi * f)**2 for f in np.ix_(*map(np.fft.fftfreq, grid, spacing)))
    width = keys["boundary"].get("width_cells", 1)
    depths = (np.maximum(width - np.minimum(np.arange(n), np.arange(n)[::-1]), 0) * (n > 1)
              for n in grid)
    g = keys["boundary"].get("g_max_per_s", 0) * sum((d / width)**2 for d in np.ix_(*depths))

    def node(position_m: list[float]) -> tuple[int, ...]:
        return tuple(np.rint(position_m / spacing).astype(int))

    u, previous, traces = np.zeros(grid), np.zeros(grid), []
    for n in range(keys["steps"]):
        a = c**2 * np.fft.ifftn(-k2 * np.fft.fftn(u)).real
        for source in keys["sources"]:
            q = (np.pi * source["peak_hz"] * (n * dt - source["delay_s"]))**2
            a[node(source["position_m"])] += (source["amplitude"] * (1 - 2 * q) * np.exp(-q)
                                              / spacing.prod())
        u, previous = u + ((1 - g * dt) * (u - previous) + dt**2 * a) / (1 + g * dt), u
        traces.append([u[node(receiver)] for receiver in keys["receivers_m"]])
    state = np.array([u, previous])
    return np.array(traces), state, Medium(c, tuple(spacing), dt).energy(state)
