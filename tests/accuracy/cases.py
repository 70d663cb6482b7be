"""Runs that try to break the error model, and the check that each must pass."""
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np

from bench.accuracy import Array, Errors, Medium, compare
from bench.workloads import RECEIVERS, as_toml, random_medium
from tests.wave.solver import Keys, solve, summary

GRID = (40, 32, 36)
SPACING_M = 20.0
ROUGH = random_medium(1500, 4500, 0)(GRID, 1)
SPONGE = {"kind": "sponge", "width_cells": 8, "g_max_per_s": 60.0}


def position_m(shares: tuple[float, ...]) -> list[float]:
    return [SPACING_M * int(share * n) for share, n in zip(shares, GRID)]


def shot(peak_hz: float = 10.0, periods: float = 1.5, amplitude: float = 1e9) -> Keys:
    return {"position_m": position_m((0.4, 0.5, 0.45)), "peak_hz": peak_hz,
            "delay_s": periods / peak_hz, "amplitude": amplitude}


def inclusion(inside: float, outside: float, where: tuple[slice, ...]) -> Array:
    speeds = np.full(GRID, outside)
    speeds[where] = inside
    return speeds


def chequered(diagonal: float, other: float) -> Array:
    """Two by two squares in x and z, like the blocks of a transpose between two ranks."""
    x, _, z = np.indices(GRID)
    return np.where((2 * x < GRID[0]) == (2 * z < GRID[2]), diagonal, other)


@dataclass(frozen=True)
class Case:
    speeds: Array = field(default_factory=lambda: ROUGH)
    keys: Keys = field(default_factory=dict)
    share_of_stable_step: float = 0.85
    ranks: tuple[int, ...] = (1, 1, 1)  # on each machine

    def write(self, folder: Path) -> Path:
        speeds = self.speeds.astype(np.float32)
        stable_dt_s = 2 * SPACING_M / (float(speeds.max()) * np.pi * 3**0.5)
        keys = {
            "grid": list(GRID), "spacing_m": [SPACING_M] * 3, "steps": 1000,
            "dt_s": self.share_of_stable_step * stable_dt_s, "precision": "float32",
            "model": {"file": "vp.npy"}, "boundary": {"kind": "periodic"}, "sources": [shot()],
            "receivers_m": [position_m(receiver) for receiver in RECEIVERS],
            "compress": "always", "checkpoint_every_s": 0, "snapshot_every_steps": 100,
            "memory_factor": 100,  # or so small a grid would keep no history
            **self.keys}
        np.save(folder / "vp.npy", speeds)
        run_file = folder / "run.toml"
        run_file.write_text("".join(f"{key} = {as_toml(value)}\n" for key, value in keys.items()))
        return run_file

    def measure(self, folder: Path) -> tuple[Errors, Keys]:
        """The errors against the same run uncompressed, and the run's own summary."""
        run_file = self.write(folder)
        out = solve(run_file, folder / "lossy", list(self.ranks))
        raw = solve(run_file, folder / "raw", [2], compress="off", checkpoint_copies=1)
        return compare(out, raw, Medium.of(run_file)), summary(out)


UNIFORM = np.full(GRID, 3000.0)
FAST_INCLUSION = inclusion(6000, 600, np.s_[12:20, 12:20, 12:20])

# In these the error is all there at the end, so the estimate must cover it, and be near it.
CLOSED = {
    "plain": Case(),
    "float64": Case(keys={"precision": "float64"}),
    "pencils": Case(keys={"layout": "pencils"}, ranks=(2, 2)),
    "loose": Case(keys={"tolerance": 0.1}),
    "uniform_at_the_stability_limit": Case(UNIFORM, share_of_stable_step=0.999),
    "nearly_uniform": Case(random_medium(2999, 3001, 0)(GRID, 1), {"sources": [shot(20)]}),
    "source_near_nyquist": Case(UNIFORM, {"sources": [shot(70)]}),
    "source_past_nyquist": Case(UNIFORM, {"sources": [shot(110)]}),
    "source_in_a_fast_inclusion": Case(FAST_INCLUSION, {"sources": [shot(30)], "receivers_m": []}),
    "silence_then_a_source": Case(keys={"sources": [shot(periods=9)]}),
    "energy_jumps_1e12": Case(keys={"sources": [shot(amplitude=1e3), shot(periods=8)]}),
    "faint": Case(keys={"sources": [shot(amplitude=1e-18)]}),
    "loud": Case(keys={"sources": [shot(amplitude=1e38)]}),
    "faint_float64": Case(keys={"sources": [shot(amplitude=1e-130)], "precision": "float64"}),
    "loud_float64": Case(keys={"sources": [shot(amplitude=1e140)], "precision": "float64"}),
    "past_the_budget": Case(keys={"budget_steps": 500, "steps": 2500, "snapshot_every_steps": 250}),
    "growing_offset": Case(keys={"sources": [shot(periods=0.22)]}),
    # An error that follows the field grows linearly, and here it would be twice the estimate.
    "tight_and_long": Case(random_medium(2999, 3001, 0)(GRID, 1), {
        "sources": [shot(20)], "precision": "float64", "tolerance": 1e-4, "steps": 5000,
        "budget_steps": 50_000, "snapshot_every_steps": 500}, ranks=(1, 1)),
}

OTHERS = {
    # Noise costs nine times more in some blocks than in others, and only half the blocks get any.
    "fast_where_blocks_cross": Case(chequered(1500, 4500), {"layout": "slabs"}, ranks=(1, 1)),
    "fast_where_blocks_stay": Case(chequered(4500, 1500), {"layout": "slabs"}, ranks=(1, 1)),
    # Here the estimate is mostly its generous allowance for round-off.
    "source_in_a_slow_inclusion": Case(inclusion(300, 6000, np.s_[10:22, 10:22, 10:22]),
                                       {"sources": [shot(4)]}),
    "fades_by_many_orders": Case(keys={"boundary": SPONGE, "steps": 4000,
                                       "snapshot_every_steps": 400}),
    "fades_and_returns": Case(keys={"boundary": SPONGE,
                                    "sources": [shot(), shot(periods=10, amplitude=1e7)]}),
    "ends_as_the_source_fires": Case(keys={"steps": 110, "snapshot_every_steps": 10,
                                           "receivers_m": []}),
    "static_field": Case(keys={"boundary": SPONGE, "sources": [shot(0.01, periods=0)],
                               "precision": "float64"}),
    "offset_outgrows_the_waves": Case(keys={"sources": [shot(periods=0.22)], "steps": 12_000,
                                            "snapshot_every_steps": 1200}, ranks=(1, 1)),
    "tiny_step": Case(share_of_stable_step=0.02,
                      keys={"sources": [shot(periods=0.1)], "receivers_m": []}),
    "subnormal": Case(keys={"sources": [shot(amplitude=1e-29)]}),
    "just_above_round_off": Case(keys={"tolerance": 3e-5}),
    "round_off_of_one_fine_axis_at_the_stability_limit": Case(UNIFORM, {
        "spacing_m": [SPACING_M, 80.0, 80.0], "dt_s": 0.00396, "sources": [shot(4.7)],
        "steps": 3000, "snapshot_every_steps": 300, "tolerance": 4e-5}, ranks=(1, 1)),
    "round_off_of_a_flat_grid": Case(np.full((80, 1, 97), 3000.0), {
        "grid": [80, 1, 97], "sources": [{**shot(30, periods=0), "position_m": [0.0] * 3}],
        "receivers_m": [], "steps": 4000, "snapshot_every_steps": 400, "tolerance": 2.2e-5},
        share_of_stable_step=0.99, ranks=(1, 1)),
    # Round-off makes the box's mean drift, which every trace hears and the energy norm does not.
    "long_in_a_small_box": Case(np.full((12, 16, 16), 3000.0), {
        "grid": [12, 16, 16], "sources": [{**shot(20), "position_m": [0.0] * 3}],
        "receivers_m": [[100.0] * 3], "steps": 40_000, "snapshot_every_steps": 4000,
        "tolerance": 3e-4}, ranks=(1, 1)),
    # Groups that are sent by chance err along the field, which the guard took for a wrong model.
    "smooth_field": Case(random_medium(1500, 1800, 0)(GRID, 1), {
        "sources": [shot(2)], "steps": 1500, "budget_steps": 50_000}, ranks=(1, 1)),
    "below_round_off": Case(keys={"tolerance": 1e-5}),
}

# The ceiling for faint traces is absolute, so against a growing energy the error is worst early
# on, and the estimate is held against the error at the end.
FAINT = {
    "ends_before_the_waves_arrive": Case(keys={"steps": 110, "snapshot_every_steps": 10}),
    "ends_as_the_waves_arrive": Case(keys={"steps": 170, "snapshot_every_steps": 10}),
    "one_receiver_far_ahead_of_the_waves": Case(keys={
        "steps": 20, "snapshot_every_steps": 2, "precision": "float64",
        "sources": [shot(periods=0)], "receivers_m": [position_m((0.9, 0.1, 0.9))]}),
    "stops_long_before_its_budget": Case(keys={"steps": 100, "budget_steps": 1000,
                                               "snapshot_every_steps": 10}),
    "receiver_deep_in_a_hard_sponge": Case(UNIFORM, {
        "boundary": {"kind": "sponge", "width_cells": 14, "g_max_per_s": 3000.0},
        "sources": [shot(30)], "receivers_m": [position_m((0.98, 0.03, 0.98))]}),
    "waves_that_cannot_leave_their_rock": Case(FAST_INCLUSION, {"sources": [shot(30)]}),
}

# Straight lines say that the receiver is reached at once. But it lies in very slow rock, which
# the waves have hardly entered when the run ends.
SHADOW = Case(inclusion(500, 3000, np.s_[19:37, 7:25, 7:25]), {
    "sources": [shot(9)], "receivers_m": [position_m((0.7, 0.55, 0.45))],
    "precision": "float64", "steps": 150, "snapshot_every_steps": 15})
# That fails its audit if it is taken in 400 steps, and this one in 150.
DARK = Case(SHADOW.speeds, SHADOW.keys | {"receivers_m": [position_m((0.8, 0.6, 0.55))]})
