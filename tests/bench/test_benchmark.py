"""The benchmark end to end on a small box. It asserts bytes and errors, and never times."""
from dataclasses import replace
from pathlib import Path

import pytest

from bench import table
from bench.rig import Rig, RigError
from bench.solver import RAW, SBX, Network, Side
from bench.trial import Trial
from bench.workloads import LOW_CONTRAST

SMALL = replace(LOW_CONTRAST, grid=(32, 32, 32), ranks=2, machines=2, steps=300, window=(180, 300))
ALWAYS = SBX.setting(compress="always")


@pytest.fixture(autouse=True)
def needs_namespaces() -> None:
    try:
        Rig(1).close()
    except RigError as error:
        pytest.skip(str(error))


def test_a_rival_gets_the_error_of_sbx_and_needs_more_bits(tmp_path: Path) -> None:
    trial = Trial(SMALL, tmp_path, seed=1, whole=False)
    raw, sbx, rival = (trial.time(side, Network(25)) for side in (RAW, ALWAYS, Side("fixed_point")))
    assert raw.errors.state == 0 and raw.bits == pytest.approx(32, rel=0.01)
    assert 0.3 * sbx.limit < sbx.errors.state < sbx.limit
    assert rival.errors.state == pytest.approx(sbx.errors.state, rel=0.2)
    assert sbx.bits < rival.bits < raw.bits
    assert "FAILED" not in table.markdown([raw, sbx, rival])


def test_a_looser_bound_does_not_count(tmp_path: Path) -> None:
    trial = Trial(SMALL, tmp_path, seed=1, whole=True)
    raw, loose = (trial.time(side, Network()) for side in (RAW, ALWAYS.setting(tolerance=3e-3)))
    assert "FAILED: low_contrast at no cap, sbx: state error" in table.markdown([raw, loose])
