"""The example of docs/elastic.md."""
import re
from pathlib import Path

from tests.support.mpirun import BUILD, mpirun

SMALL = "nx=24 ny=24 nz=32 air=3 width=4 steps=330 q=0 edge=sponge compress=off".split()


def test_the_inversion_finds_the_speed_goes_on_and_leaves_no_store(tmp_path: Path) -> None:
    for trials, new_runs in (2, 3), (4, 2):
        said = mpirun([BUILD / "examples/invert", tmp_path / "out", *SMALL, f"iterations={trials}"],
                      (1, 1)).stdout
        assert said.count("RESULT") == new_runs
    assert abs(float(re.findall(r"trial 3: (\S+)", said)[0]) - 2400) < 0.5
    assert not list(tmp_path.rglob("*.piece"))


def test_an_unknown_key_is_refused(tmp_path: Path) -> None:
    result = mpirun([BUILD / "examples/elastic", tmp_path / "out", "see=6"], (1,), 64)
    assert "see=6 is not understood" in result.stderr
