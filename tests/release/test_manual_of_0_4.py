"""The programs of 0.4's manual are still right, with no change but the upgrade steps.

v04 has its examples, and its other loops and operators in manual.cpp.
"""
import shutil
from pathlib import Path

import numpy as np
import pytest

from tests.bindings.test_languages import expect_the_analytic_answer
from tests.release.test_released_manual import run_edited
from tests.support.mpirun import BUILD, PYTHON, Command, mpirun, needs_open_mpi, run
from tests.wave.solver import relative_error, solve

HERE = Path(__file__).parent / "v04"
BUILT = BUILD / "tests/release/v04"
PROGRAMS = [
    *(pytest.param([BUILT / f"v04_{name}"], id=name)
      for name in ("strings_cpp", "strings_c", "strings_fortran")),
    pytest.param([PYTHON, HERE / "strings.py"], id="strings_python"),
]
SOLVE = """run.solve(advance=advance, energy=energy,
              traces=sbx.Traces(receivers, lambda: [u.flat[i] for i in receivers]))"""
WITH_OUTPUT = "run.no_inputs(); " + SOLVE.replace("advance=", "after_step=int, advance=")
pytestmark = needs_open_mpi


@pytest.mark.parametrize("program", PROGRAMS)
def test_an_example_runs_and_resumes_on_other_ranks(program: Command, tmp_path: Path) -> None:
    for ranks in "23":
        launcher: Command = [BUILD / "bin/sbx", "run", "--machines", "2", "--ranks", ranks]
        expect_the_analytic_answer(run([*launcher, "--store", tmp_path, "--", *program]).stdout)
    assert any('"restored"' in log.read_text() for log in tmp_path.rglob("events.jsonl"))


@pytest.mark.parametrize("loop", [SOLVE, WITH_OUTPUT], ids=["solve", "output"])
def test_a_python_loop_is_compressed(tmp_path: Path, loop: str) -> None:
    ratio = run_edited(tmp_path, "v04/strings.py", SOLVE, loop)
    assert ratio > 2


@pytest.mark.parametrize("loop, operator", [("solve", "fft"), ("tasks", "derivatives"),
                                            ("untested", "derivatives")])
def test_a_cpp_loop_stops_and_resumes_on_fewer_ranks(tmp_path: Path, loop: str,
                                                     operator: str) -> None:
    command: Command = [BUILT / "v04_manual", loop, operator, tmp_path]
    mpirun([*command, "30"], [2, 1], 75)
    last, frame, image, is_lossy = map(float, mpirun([*command, "0"], [1, 1]).stdout.split())
    angle = np.arccos(1 - (0.1 * (2 * np.pi / 32)**2 + 0.01) / 2)
    u = np.cos((np.arange(1, 101) + 0.5) * angle) / np.cos(angle / 2)
    assert [last, frame, image / np.sum(u * u)] == pytest.approx([u[99], u[9], 1], abs=2e-3)
    assert is_lossy == (loop != "untested")


def small_migration(folder: Path, *edits: tuple[str, str]) -> Command:
    text = (HERE / "migration.py").read_text()
    for old, new in (("400, 200,", "60, 72,"), ("1800, 4,", "240, 60,"),
                     ("(70, 135, 200, 265, 330)", "(28, 32)"), *edits):
        assert old in text
        text = text.replace(old, new)
    (folder / "migration.py").write_text(text)
    return [PYTHON, folder / "migration.py", folder / "out", "0"]


@pytest.mark.parametrize("resumes", [False, True])
def test_the_migration_has_the_image_of_0_4(tmp_path: Path, resumes: bool) -> None:
    """0.4 wrote image.npy. On three ranks it then made `out`, and was stopped in the
    second shot's backward run."""
    shutil.unpack_archive(HERE / "migration.tar.xz", tmp_path)
    if not resumes:
        shutil.rmtree(tmp_path / "out")
    upgrade = [("out=image))", "out=image), per_rank='share')")] if resumes else []
    said = mpirun(small_migration(tmp_path, *upgrade), [2]).stderr
    assert said.count("resuming from") == 4 * resumes
    image, of_release = (np.load(tmp_path / name) for name in ("out/image.npy", "image.npy"))
    assert relative_error(image, of_release) < 1e-4


def test_the_run_file_keeps_the_promise(tmp_path: Path) -> None:
    lossy, raw = (solve(HERE / "basin.toml", tmp_path / level, [1, 1], compress=level)
                  for level in ("always", "off"))
    assert 0 < relative_error(np.load(lossy / "traces.npy"), np.load(raw / "traces.npy")) < 2e-3
