"""A source is the same, however many others a run has."""
from pathlib import Path

import numpy as np
import pytest

from tests.wave.solver import (Array, Keys, energies, exact_outputs, relative_error, small_shot,
                               solve, summary, write_run)

SETTINGS: dict[str, Keys] = {
    "periodic": {"boundary": {"kind": "periodic"}},
    "under a free surface": {"free_surface": True, "receivers_m": [[300.0, 50.0, 9.0]]},
    "a section": {"grid": [17, 1, 20], "receivers_m": [[300.0, 0.0, 30.0]]}}


def shot(count: int, **changes: object) -> Keys:
    """Every third source is on a node, and those lie in rows. It ends while they fire."""
    keys = small_shot(steps=60, precision="float64", snapshot_every_steps=60) | changes
    random = np.random.RandomState(3)
    cells = random.rand(count, 3) * (np.array(keys["grid"]) - 1)
    cells[::3] = np.rint(cells[::3] / 4).clip(0, 3) * 4
    cells[:, 2] = cells[:, 2].clip(0.3)
    return keys | {"sources": [
        {"position_m": place.tolist(), "peak_hz": 15.0 + 5 * (n % 2), "delay_s": 0.08 + 1e-4 * n,
         "amplitude": 1e9 * random.normal()} for n, place in enumerate(cells * keys["spacing_m"])]}


@pytest.mark.parametrize("setting", SETTINGS)
def test_a_silent_65th_source_changes_nothing(tmp_path: Path, setting: str) -> None:
    keys = shot(65, **SETTINGS[setting])
    keys["sources"][64]["amplitude"] = 0.0
    many = solve(write_run(tmp_path, keys), tmp_path / "many", [2])
    keys["sources"].pop()
    few = solve(write_run(tmp_path, keys), tmp_path / "few", [1])
    for name in "state_60.npy", "traces.npy":
        assert relative_error(np.load(many / name), np.load(few / name)) < 1e-12
    assert np.allclose(energies(many / "energy.csv"), energies(few / "energy.csv"), rtol=1e-11,
                       atol=0)


def test_faint_sources_keep_their_forces_in_float32(tmp_path: Path) -> None:
    states: list[Array] = []
    for scale in 1.0, 2.0**-70:
        keys = shot(65, precision="float32")
        for source in keys["sources"]:
            source["amplitude"] *= scale
        out = solve(write_run(tmp_path, keys), tmp_path / str(len(states)), [1])
        states.append(np.load(out / "state_60.npy").astype(float) / scale)
    assert relative_error(*states) < 1e-5


def test_many_sources_give_the_same_bits_on_any_boxes(tmp_path: Path) -> None:
    run = write_run(tmp_path, shot(100, precision="float32"))
    alone = solve(run, tmp_path / "alone", [1])
    pencils = solve(run, tmp_path / "pencils", [2, 2], layout="pencils")
    assert exact_outputs(alone) == exact_outputs(pencils)
    assert (alone / "energy.csv").read_bytes() == (pencils / "energy.csv").read_bytes()


def test_a_lossy_run_of_many_sources_keeps_its_energy_balance(tmp_path: Path) -> None:
    run = write_run(tmp_path, shot(100, precision="float32", steps=200, snapshot_every_steps=200))
    exact = solve(run, tmp_path / "exact", [1])
    lossy = solve(run, tmp_path / "lossy", [1, 1], compress="always")
    assert 0 < relative_error(np.load(lossy / "traces.npy"), np.load(exact / "traces.npy")) < 2e-3
    assert (summary(lossy)["why_exact"], summary(lossy)["steps_given_up"]) == ("", 0)
