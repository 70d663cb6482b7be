"""The tools and the reader on stores that hold several runs, with complex data and traces."""
import json
import shutil
import subprocess
import sys
from pathlib import Path
from typing import Any

import h5py
import numpy as np
import pytest

from tests.support.mpirun import BUILD, PYTHON, needs_open_mpi, run
from tests.wave import solver

sys.path.insert(0, str(BUILD / "python"))
import sbx  # noqa: E402

pytestmark = needs_open_mpi
STEPS = (6, 9, 4)
START = np.exp(0.3j * np.arange(60)).reshape(2, 5, 6)
PROGRAM = f"""if True:
    import sys, numpy as np, sbx
    from mpi4py import MPI
    comm = MPI.COMM_WORLD
    box, grid = ((comm.rank, 0, 0), (1, 5, 6)), (2, 5, 6)
    for shot, steps in enumerate({STEPS}):
        u = np.exp(0.3j * np.arange(60)).reshape(grid)[[comm.rank]] * (1 + shot)
        with sbx.exit_on_error(), sbx.Run(comm, steps=steps, tolerance=0, progress=False,
                                          checkpoint_folder=f"{{sys.argv[1]}}/shot{{shot}}") as run:
            run.protect_field("u", u, grid, box)
            series = sbx.Series(run, "frames", "c8", grid, box)

            def after_step(done):
                series.append(done, u.astype("c8"))
                if done == 2:
                    run.keep("frames", u, grid, box)

            run.solve(lambda n: np.negative(u, out=u), lambda: float(np.vdot(u, u).real),
                      after_step=after_step)"""


@pytest.fixture(scope="module")
def survey(tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder = tmp_path_factory.mktemp("survey")
    run([BUILD / "bin/sbx", "run", "--machines=2", "--ranks=2", "--store", folder / "stores", "--",
         PYTHON, "-c", PROGRAM, folder / "out"])
    return folder


@pytest.fixture
def stores(survey: Path, tmp_path: Path) -> Path:
    return Path(shutil.copytree(survey / "stores", tmp_path / "stores"))


def tool(*arguments: object, code: int = 0) -> Any:
    result = subprocess.run([str(BUILD / "bin/sbx"), *map(str, arguments)], capture_output=True,
                            text=True)
    assert result.returncode == code, result.stderr
    return json.loads(result.stdout) if "--json" in arguments else result.stdout + result.stderr


def newest(stores: Path) -> dict[str, int]:
    return {Path(each["folder"]).name: each["checkpoints"][0]["step"]
            for each in tool("ls", stores, "--json")["runs"]}


def test_every_run_is_listed(stores: Path) -> None:
    assert newest(stores) == {"shot0": 6, "shot1": 9, "shot2": 4}
    assert Path(tool("ls", stores, "--step", 9, "--json")["folder"]).name == "shot1"


def test_a_machine_that_joined_late_has_a_later_shot_in_its_store_itself(stores: Path) -> None:
    [late] = stores.glob("machine1/runs/shot2-*")
    late.rename(stores / "spare")
    assert newest(stores) == {"shot0": 6, "shot1": 9, "shot2": 4}
    assert tool("verify", stores, "--json")["ok"]


@pytest.mark.parametrize("lost", ["*.piece", "*.manifest"])
def test_verify_checks_every_run(stores: Path, lost: str) -> None:
    for file in stores.glob(f"*/runs/shot1-*/**/{lost}"):
        file.unlink()
    runs = tool("verify", stores, "--json", code=1)["runs"]
    assert [each["ok"] for each in runs] == [True, False, True]
    assert "FAILED: 1 of 3 runs" in tool("verify", stores / "machine0", code=1)
    tool("verify", stores, "--folder", "shot2")


@pytest.mark.parametrize("machines, endings", [("*", [".piece"]), ("*", [".piece", ".list"]),
                                               ("machine0", [".piece"])])
def test_verify_misses_no_frames(stores: Path, machines: str, endings: list[str]) -> None:
    part = next(stores.glob("*/runs/shot2-*/**/*.list")).stem
    for ending in endings:
        for file in stores.glob(f"{machines}/runs/shot2-*/**/{part}*{ending}"):
            file.unlink()
    assert "FAILED: 1 of 3 runs" in tool("verify", stores, code=1)


def test_no_run_is_picked_in_silence(stores: Path, tmp_path: Path) -> None:
    assert "hold 3 runs" in tool("export", f"--out={tmp_path}/u.npy", stores, code=solver.BAD_INPUT)
    tool("report", stores, "-o", tmp_path / "page.html")
    assert all(f'/out/shot{shot}"' in (tmp_path / "page.html").read_text() for shot in range(3))
    assert "no run with the output folder" in tool("ls", stores, "--folder=hot1", code=64)
    with pytest.raises(sbx.Error, match="shot0, .*shot1, .*shot2"):
        sbx.open(stores)


def test_the_report_shows_the_shot_of_its_title(survey: Path, stores: Path) -> None:
    page = stores / "page.html"
    for shot, steps in enumerate(STEPS):
        out = survey / f"out/shot{shot}"
        for arguments in ([out, "--store", stores], [stores, "--folder", out.name]):
            tool("report", *arguments, "-o", page)
            assert f'"name":"{out}"' in page.read_text()
            assert f'"steps":{steps}.0' in page.read_text()
    for lost in stores.glob("*/runs"):
        shutil.rmtree(lost)
    assert "no run with" in tool("report", survey / "out/shot1", "--store", stores, code=64)


@pytest.mark.parametrize("name, stored", [
    ("u", -2 * START), ("frames.kept", 2 * START),
    ("frames", np.array([(-1) ** n * 2 * START for n in range(1, 10)], "c8"))])
def test_complex_data_stays_complex(stores: Path, name: str, stored: solver.Array) -> None:
    tool("export", stores, "--folder=shot1", "--item", name, "-o", stores / "a.npy")
    tool("export", stores, "--folder=shot1", "--item", name, "-o", stores / "a.h5")
    with h5py.File(stores / "a.h5") as file:
        in_hdf5 = file[name][...]
    array = sbx.open(stores, folder="shot1")[name]
    for read in (np.load(stores / "a.npy"), in_hdf5, np.asarray(array)):
        assert read.dtype == stored.dtype and np.array_equal(read, stored)
    assert np.array_equal(array[..., 1:, 3], stored[..., 1:, 3])


def test_shots_with_stores_of_their_own_and_their_traces(tmp_path: Path) -> None:
    """One shot resumes on other ranks, with enough receivers that some samples get a set."""
    keys = solver.small_shot(checkpoint_every_steps=40, checkpoint_copies=2, budget_steps=130)
    run_file = solver.write_run(tmp_path, {**keys, "receivers_m": keys["receivers_m"] * 70})
    out = tmp_path / "out"
    solver.solve(run_file, out / "a", [1, 1], steps=10)
    solver.solve(run_file, out / "b", [2, 1], steps=90)
    solver.solve(run_file, out / "b", [1, 1])
    assert list(newest(out)) == ["a", "b"]
    for shot in "ab":
        traces = np.load(out / shot / "traces.npy")
        tool("export", out, "--folder", shot, "--item=traces", "-o", tmp_path / "traces.npy")
        assert np.array_equal(np.load(tmp_path / "traces.npy"), traces)
        assert np.array_equal(sbx.open(out / shot).traces(), traces)
