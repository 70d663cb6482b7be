"""Searches for a restart that adds more than its tolerance in the solver's own energy norm.

Usage: python3 -m tests.accuracy.restart_search FIRST_SEED COUNT, on two ranks that differ in
SBX_MACHINE. It prints a line of JSON for each seed, and ends with 1 if a restart broke its bound.

Each solver protects its arrays in a norm that differs from its energy's. Even seeds run at
`round_off`, and odd ones at `always`.

| Family | What the arrays' norm gets wrong |
| --- | --- |
| density | A `WavePair` knows no density, and a light layer has much of the energy |
| background | The weighted field has a constant part, which has no energy |
| weights | The weights are even, and the energy's are not |
| positive | The same, in a field that stays just over 0. Its energy refuses any other |
| float | The same as `positive`, and the energy is summed in float and then scaled |
| heavy | The weights are even, and a few nodes have most of an error's energy |
"""
import contextlib
import math
import signal
import sys
import tempfile
from pathlib import Path
from random import Random
from typing import Any

import numpy as np

import sbx
from tests.accuracy.one_mode_search import comm, log_uniform, search

FAMILIES = ("density", "background", "weights", "positive", "float", "heavy")
GRID, STEPS, STOP, TOLERANCE, COURANT2 = (64, 24, 32), 160, 100, 1e-4, 0.1


def judge(seed: int) -> dict[str, Any]:
    draw, family = Random(seed), FAMILIES[seed // 2 % len(FAMILIES)]
    level: Any = ("round_off", "always")[seed % 2]
    half = GRID[0] // 2
    box = sbx.Box((half * comm.rank, 0, 0), (half, *GRID[1:]))
    is_light = np.arange(GRID[2]) < draw.randint(2, 12)
    weight = np.where(is_light, 1 if family == "background" else log_uniform(draw, 30, 1e3), 1)
    if family == "heavy":
        weight = np.ones(box.extent)
        weight[5, 6, 7] = 1e7**comm.rank
    link = np.minimum(weight, np.roll(weight, -1, -1))
    background = log_uniform(draw, 10, 100) if family == "background" else 0
    noise = np.random.default_rng([seed, comm.rank]).normal(size=(2, *box.extent))
    # Each rank's part is a box of its own, with waves in the dense layer.
    first = (noise + np.roll(noise, 1, 2) + np.roll(noise, 1, 3)) / weight + background
    if family in ("positive", "float"):  # One plane is at rest, apart from the others.
        first += 60
        first[:, 0] = 0.1 if family == "positive" else 0.04
    kept: dict[int, Any] = {}

    def force(u: Any) -> Any:
        stress = link * (np.roll(u, -1, 2) - u)
        along_y = (np.roll(u, 1, 1) + np.roll(u, -1, 1) - 2 * u) * (family != "heavy")
        return COURANT2 * (stress - np.roll(stress, 1, 2) + weight * along_y)

    def energy(state: Any) -> float:
        u, before = np.asarray(state, float)
        return float(np.sum(weight * (u - before)**2 - before * force(u)))

    def own_energy(state: Any) -> float:
        if level == "round_off" and family == "positive":
            assert comm.allreduce(state.min() <= 0) == 0
        return 0.1 * float(np.float32(10 * energy(state))) if family == "float" else energy(state)

    def start(folder: Path) -> float:
        state = u, before = first.astype(np.float32)
        added = 0.0

        def advance(amplitudes: Any) -> None:
            if level == "round_off":  # Only a run with a lossy exchange rounds its checkpoints.
                laplacian.apply(u, np.empty_like(u))
            state[...] = np.array([2 * u - before + force(u) / weight, u])

        def after_step(step: int) -> None:
            kept[step] = state.copy()
            if step == STOP:
                signal.raise_signal(signal.SIGUSR1)

        def before_steps(step: int) -> None:
            nonlocal added
            if step > 0:
                added = comm.allreduce(energy(state - kept[step])) / comm.allreduce(energy(state))

        with sbx.Run(comm, steps=STEPS, compress=level, tolerance=1e-2, progress=False,
                     checkpoint_folder=folder, checkpoint_fingerprint=family) as run:
            if level == "round_off":
                laplacian = run.plan_fft(np.float32, GRID, (1, 1, 1), box).plan_laplacian()
            if family == "density":
                run.protect_wave_pair("u", u, before, np.full_like(u, COURANT2), GRID, box,
                                      (1, 1, 1), 1)
            for name, values in [("u", u), ("before", before)][:2 * (family != "density")]:
                run.protect_field(name, values, GRID, box, "energy", weights=np.ones(1, u.dtype))
            run.no_inputs()
            run.solve(advance=advance, energy=lambda: own_energy(state), after_step=after_step,
                      before_steps=before_steps)
        return math.sqrt(added)

    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(comm.bcast(scratch), "out")
        with contextlib.suppress(sbx.Error):
            start(folder)
        error = start(folder) / TOLERANCE
        comm.Barrier()
    return {"seed": seed, "family": family, "level": level, "error": error}


if __name__ == "__main__":
    sys.exit(search(judge, *map(int, sys.argv[1:])))
