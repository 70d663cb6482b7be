"""The promise for small solvers of many kinds, right ones and ones with a new user's mistakes."""
import json
from pathlib import Path
from typing import Any

import pytest

from tests.support.mpirun import PYTHON, mpirun, needs_open_mpi

pytestmark = needs_open_mpi

RIGHT = [
    "Leapfrog,traces", "Leapfrog,fft,late=200", "Leapfrog,edges,filter=100,double",
    "Elastic,traces", "Maxwell,steady,traces", "Pml,traces", "Born", "Schroedinger,traces",
    "Heat,ambient=300,traces", "Advection,euler_start", "ShallowWater,traces", "Shear,lift=0.002",
]
# sbx may compress these or be exact.
AWKWARD = [
    "Leapfrog,slows=300", "Leapfrog,hard_source=90", "Leapfrog,kinetic_only",
    "Maxwell,omit_hx,omit_hy,omit_hz", "Schroedinger,cubic=1e-4",
    "Heat,heat_content", "Advection,squeeze=1.2", "Burgers", "Shear",
    "Elastic,unit_weights", "Heat,heater=0.05,thermostat=0.5", "Leapfrog,pumped=40",
    "Leapfrog,fft,untested,late=200",
    "Leapfrog,saved_counter", "Maxwell,window=16", "Advection,heun,speed=0.06,steps=20000",
]
REFUSED = {
    "Leapfrog,unfollowed": "two results", "Leapfrog,counter": "two results",
    "Pml,forget_ax": "two results", "ShallowWater,unfollowed": "no longer uses",
    "Leapfrog,then_shot=1": "another problem", "Heat,then_width=4.01": "another problem",
    "Leapfrog,counter,late=500": "two results", "Leapfrog,then_units=100": "old units",
    "Leapfrog,traces,then_moved=3": "its receivers",
}


@pytest.fixture(scope="module")
def outcomes(tmp_path_factory: pytest.TempPathFactory) -> dict[str, Any]:
    folder: Path = tmp_path_factory.mktemp("stores")
    lines = []
    # One launch for all would come near the limit that is meant for a hang.
    for cases in RIGHT, AWKWARD, REFUSED:
        lines += mpirun([PYTHON, "-m", "tests.accuracy.solvers.compare", folder, *cases], (1, 1), 0,
                        {"OPENBLAS_NUM_THREADS": "1"}).stdout.splitlines()
    return {outcome["case"]: outcome for outcome in map(json.loads, lines)}


@pytest.mark.parametrize("case", RIGHT + AWKWARD)
def test_a_run_that_ends_is_within_its_tolerance(outcomes: dict[str, Any], case: str) -> None:
    assert all(share <= 1 for share in outcomes[case]["errors"].values()), outcomes[case]


@pytest.mark.parametrize("case", RIGHT)
def test_a_right_linear_solver_is_compressed(outcomes: dict[str, Any], case: str) -> None:
    assert outcomes[case]["errors"]["state"] > 0
    assert outcomes[case]["ratio"] > 3, outcomes[case]


@pytest.mark.parametrize("case", REFUSED)
def test_a_refusal_names_its_cause(outcomes: dict[str, Any], case: str) -> None:
    assert outcomes[case]["code"] == 64
    assert REFUSED[case] in outcomes[case]["refused"]
