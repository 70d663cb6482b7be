"""A whole block errs by at most 2e-4 of the field's rms, and of the rms of all that is sent."""
import json
from collections import defaultdict
from pathlib import Path

import numpy as np
import pytest

from tests.exchange.test_history import Line, lines_in, values_of
from tests.support.mpirun import PYTHON, mpirun, needs_open_mpi
from tests.wave import solver

CAP = 2e-4
STEPS = 1200
WATER = {"kind": "uniform", "speed_m_per_s": 1500}
# Sequence numbers that are past the first test steps and the source, and before the last step.
REAL_EXCHANGES = range(500, STEPS)
# Each whole block's values as they were sent, and its errors.
Exchange = list[tuple[solver.Array, solver.Array]]


def source(*position_m: float) -> solver.Keys:
    return {"position_m": list(position_m), "peak_hz": 25.0, "delay_s": 0.052, "amplitude": 1e9}


def exchanges(folder: Path, monkeypatch: pytest.MonkeyPatch, **keys: object) -> list[Exchange]:
    """Of a run on two slabs, in which most whole blocks must be lossy."""
    monkeypatch.setenv("SBX_HISTORY", str(folder / "history"))
    monkeypatch.setenv("SBX_HISTORY_VALUES", "19")
    run = solver.small_shot(spacing_m=[10.0] * 3, steps=STEPS, layout="slabs", compress="always",
                            receivers_m=[[0.0, 0.0, 0.0]], boundary={"kind": "periodic"}, **keys)
    solver.solve(solver.write_run(folder, run), folder / "out", [1, 1])
    ends: dict[str, dict[tuple[int, ...], Line]] = {"sent": {}, "delivered": {}}
    lines = lines_in(folder)
    unused = {(line["plan"], line["sequence"]) for line in lines if line["event"] == "withdrawn"}
    for line in lines:
        if (line["event"] in ends and line["sequence"] in REAL_EXCHANGES
                and (line["plan"], line["sequence"]) not in unused
                and line["extent"][0] == run["grid"][0] // 2):
            key = tuple(line[name] for name in ("plan", "sequence", "sender", "chunk"))
            ends[line["event"]][key] = line
    assert np.mean([line["coding"] == "lossy" for line in ends["sent"].values()]) > 0.9
    found: dict[tuple[int, ...], Exchange] = defaultdict(list)
    for key, line in ends["sent"].items():
        sent, delivered = (values_of(end[key]).reshape(line["extent"]) for end in ends.values())
        found[key[:2]].append((sent, delivered - sent))
    assert len(found) >= 30
    return list(found.values())


def rms(*arrays: solver.Array) -> float:
    return float(np.sqrt(np.mean(np.concatenate([array.ravel() for array in arrays])**2)))


# With 32 nodes along z each rank keeps a band, and with 16 it keeps half of the only one.
@pytest.mark.parametrize("keys", [
    {"grid": [64, 16, 32], "dt_s": 0.0022, "model": WATER},
    {"grid": [64, 16, 16], "dt_s": 0.0008, "laplacian": "fft"},
    {"grid": [64, 16, 16], "dt_s": 0.0008, "laplacian": "fft", "tolerance": 4e-3,
     "budget_steps": 800_000},
], ids=["water", "rough_rock_by_fft", "as_a_benchmarks_window"])
def test_the_cap_holds_where_the_loud_values_stay_at_home(
        tmp_path: Path, monkeypatch: pytest.MonkeyPatch, keys: solver.Keys) -> None:
    line = [source(160.0, 10.0 * y, 120.0) for y in range(16)]
    for blocks in exchanges(tmp_path, monkeypatch, sources=line, **keys):
        assert max(rms(errors) for _, errors in blocks) <= CAP * rms(*(sent for sent, _ in blocks))


@pytest.mark.parametrize("nz, keys", [
    (16, {}), (7, {"laplacian": "fft", "precision": "float64"})])
def test_the_cap_holds_in_space_for_a_field_that_is_uniform_along_z(
        tmp_path: Path, monkeypatch: pytest.MonkeyPatch, nz: int, keys: solver.Keys) -> None:
    def in_space(lanes: solver.Array) -> solver.Array:
        spectrum = np.zeros((*lanes.shape[:2], nz // 2 + 1), complex)
        spectrum[..., :(nz + 1) // 2] = lanes[..., ::2] + 1j * lanes[..., 1::2]
        if nz % 2 == 0:
            spectrum[..., -1] = lanes[..., 1]
        return np.fft.irfft(spectrum, nz)

    # Both slabs hold the same wave, and each sends the half that the other keeps.
    lines = [source(x, 50.0, 10.0 * z) for x in (100.0, 420.0) for z in range(nz)]
    for blocks in exchanges(tmp_path, monkeypatch, grid=[64, 16, nz], dt_s=0.0022, sources=lines,
                            model=WATER, **keys):
        assert sum(sent.shape[1] for sent, _ in blocks) == 16
        field = rms(*(in_space(sent) for sent, _ in blocks))
        assert max(rms(in_space(errors)) for _, errors in blocks) <= CAP * field


@needs_open_mpi
@pytest.mark.parametrize("way", ["star", "thin", "rough", "flat", "flat by edges", "reshaped"])
def test_the_cap_holds_on_every_way_from_the_first_step(tmp_path: Path, way: str) -> None:
    found = json.loads(mpirun([PYTHON, Path(__file__).with_name("cap_client.py"), tmp_path, way],
                              (1, 1)).stdout)
    assert found["lossy_share"] > 0.9 and found["exchanges"] > 100
    assert found["worst"] <= CAP and found["error"] < 2e-3
