"""The promise on traces, for a client of the library, in each kind of loop."""
import json
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import pytest

from bench.accuracy import Array
from tests.support.mpirun import BUILD, PYTHON, ROOT, Command, mpirun, needs_open_mpi

pytestmark = needs_open_mpi
BAD_INPUT = 64
NEAR = [[4, 3, 2], [9, 5, 5], [20, 2, 4], [13, 14, 12]]
FAR = [[13, 13, z] for z in range(10, 16)]
LOOPS = pytest.mark.parametrize("loop", ["solve", "output", "untested"])


class Outcome(NamedTuple):
    traces: Array
    ratio: float
    steps_given_up: int
    said: str


def start(folder: Path, ranks: tuple[int, ...] = (1, 1), code: int = 0, **scenario: Any) -> str:
    scenario["options"] = {"compress": "always", **scenario.get("options", {})}
    return mpirun([PYTHON, ROOT / "tests/accuracy/traced_client.py",
                   json.dumps({"folder": str(folder), **scenario})], ranks, code,
                  {"SBX_HOLDER_WAIT_S": "0.1"}).stderr


def solve(folder: Path, ranks: tuple[int, ...] = (1, 1), **scenario: Any) -> Outcome:
    said = start(folder, ranks, **scenario)
    return Outcome(np.load(folder / "traces.npy"), said=said,
                   **json.loads((folder / "statistics.json").read_text()))


def expect_the_promise(folder: Path, outcome: Outcome, **scenario: Any) -> None:
    raw = solve(folder / "raw", **scenario, options={"compress": "off"}).traces
    norms, errors = np.linalg.norm(raw, axis=0), np.linalg.norm(outcome.traces - raw, axis=0)
    assert np.linalg.norm(errors) <= 2e-3 * np.linalg.norm(norms)
    assert np.all((errors <= 1e-2 * norms)[norms > 1e-3 * norms.max()])


@LOOPS
def test_traces_that_the_waves_have_hardly_reached(tmp_path: Path, loop: str) -> None:
    scenario: dict[str, Any] = {"receivers": FAR, "steps": 50}
    outcome = solve(tmp_path / "out", loop=loop, **scenario)
    expect_the_promise(tmp_path, outcome, **scenario)
    assert outcome.steps_given_up == (0 if loop == "untested" else 50)


@LOOPS
def test_loud_traces_survive_restarts_on_other_ranks(tmp_path: Path, loop: str) -> None:
    earlier = np.zeros((0, len(NEAR)))
    for steps, ranks in [(130, (2, 1)), (300, (1, 1)), (400, (2, 3))]:
        outcome = solve(tmp_path / "out", ranks, receivers=NEAR, steps=steps, loop=loop,
                        options={"steps": 400, "checkpoint_every_steps": 40})
        assert np.array_equal(outcome.traces[:len(earlier)], earlier)
        earlier = outcome.traces
    expect_the_promise(tmp_path, outcome, receivers=NEAR, steps=400)
    assert (outcome.ratio > 2) == (loop != "untested") and outcome.steps_given_up == 0
    assert "step 400/400" in outcome.said


def test_a_mean_that_round_off_sets_drifting(tmp_path: Path) -> None:
    scenario: dict[str, Any] = {"receivers": [[5, 4, 1]], "steps": 12_000, "grid": [8, 8, 6],
                                "dtype": "float32"}
    expect_the_promise(tmp_path, solve(tmp_path / "out", **scenario), **scenario)


@pytest.mark.parametrize("reading", ["size", "unprotected"])
def test_samples_that_are_not_linear_make_the_run_exact(tmp_path: Path, reading: str) -> None:
    scenario: dict[str, Any] = {"receivers": NEAR, "steps": 80, "reading": reading}
    outcome = solve(tmp_path / "out", **scenario)
    assert "samples are not linear" in outcome.said
    raw = solve(tmp_path / "raw", **scenario, options={"compress": "off"})
    assert np.array_equal(outcome.traces, raw.traces)


def test_a_checkpoint_writes_only_the_new_samples(tmp_path: Path) -> None:
    nodes = [[x, y, z] for x in range(24) for y in range(24) for z in range(7)]
    outcome = solve(tmp_path, receivers=nodes, steps=1000,
                    options={"compress": "off", "checkpoint_every_steps": 100})
    assert outcome.traces.shape == (1000, 4032)
    largest = max(piece.stat().st_size for piece in tmp_path.rglob("*.piece"))
    assert largest < outcome.traces.nbytes / 6


def test_a_store_with_other_receivers_is_refused(tmp_path: Path) -> None:
    solve(tmp_path, receivers=NEAR, steps=60)
    said = start(tmp_path, code=BAD_INPUT, receivers=NEAR[:3], steps=80)
    assert "this run has 3 receivers" in said


def test_no_exchange_sets_the_mean_drifting() -> None:
    """White noise in the mean would make it over half of the error."""
    shares = json.loads(mpirun([PYTHON, "-m", "mpi4py", "-m", "tests.accuracy.mean_client"], (1, 1),
                               env={"PYTHONPATH": f"{BUILD}/python:{ROOT}"}).stdout)
    assert len(shares) == 4 and max(shares.values()) < 0.05, shares


@pytest.mark.parametrize("seed", [1180, 2308, 4657])
def test_a_drift_that_the_first_draw_of_the_audit_all_but_misses(seed: int) -> None:
    mpirun([PYTHON, ROOT / "tests/accuracy/one_mode_search.py", str(seed), "1"], (1, 1))


@pytest.mark.parametrize("seed", [pytest.param(53, id="a memory with a large constant"),
                                  pytest.param(44, id="an output with a large constant"),
                                  pytest.param(82, id="a body that only earlier boxes gave noise")])
def test_an_error_that_the_present_noise_does_not_make(seed: int) -> None:
    mpirun([PYTHON, "-m", "mpi4py", "-m", "tests.accuracy.rounding_search", str(seed), "1"], (1, 1),
           env={"PYTHONPATH": f"{BUILD}/python:{ROOT}"})


def test_noise_that_grows_faster_than_a_drift() -> None:
    assert float(mpirun([PYTHON, ROOT / "tests/accuracy/resonators_client.py"], (1, 1)).stdout) < 1


def test_no_save_leaves_an_error_that_drifts_under_a_receiver(tmp_path: Path) -> None:
    command: Command = [PYTHON, ROOT / "tests/accuracy/split_client.py", tmp_path / "out"]
    mpirun(command, (1,), 75)
    assert int(mpirun(command, (1,)).stdout) == 0
