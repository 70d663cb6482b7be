"""Series from Fortran, Python and sbx-wave, and stores that are read without MPI."""
import json
import sys
from pathlib import Path
from typing import Any

import h5py
import numpy as np
import pytest

from tests.checkpoint.folders import preload
from tests.support.mpirun import BUILD, PYTHON, mpirun, needs_open_mpi, run
from tests.wave import solver

sys.path.insert(0, str(BUILD / "python"))
import sbx  # noqa: E402

RANKS = [2, 1]
KEYS = solver.small_shot(checkpoint_every_steps=25, checkpoint_copies=2, snapshot_every_steps=4)


@pytest.fixture(scope="module")
def runs(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """`series` was stopped at step 30, and resumed on other ranks."""
    folder = tmp_path_factory.mktemp("runs")
    run_file = solver.write_run(folder, KEYS)
    solver.solve(run_file, folder / "exact", RANKS, steps=60)
    solver.solve(run_file, folder / "series", RANKS, steps=30, snapshot_bound=1e-3)
    solver.solve(run_file, folder / "series", [1, 1], steps=60, snapshot_bound=1e-3)
    return folder


def test_sbx_wave_writes_its_snapshots_as_a_series(runs: Path) -> None:
    series = sbx.open(runs / "series")["u"]
    assert series.steps == sorted([30, *range(4, 61, 4)])
    for step in range(60, 0, -4):
        exact = np.load(runs / f"exact/state_{step}.npy")[0]
        assert np.linalg.norm(series.at(step) - exact) <= 1e-3 * np.linalg.norm(exact)
    assert np.array_equal(*(np.load(runs / out / "state_60.npy") for out in ("exact", "series")))
    assert not (runs / "series/state_40.npy").exists()


@needs_open_mpi
def test_kills_leave_no_gap_and_no_wrong_frame(tmp_path: Path) -> None:
    """The program kills a rank of its own at seeded steps, and so in any stage of a save."""
    program = tmp_path / "crashing.py"
    program.write_text("""if True:
        import os, random, sys, numpy as np, sbx
        from mpi4py import MPI
        comm, start = MPI.COMM_WORLD, int(os.environ["SBX_INCARNATION"])
        box, grid = ((comm.rank, 0, 0), (1, 50, 60)), (comm.size, 50, 60)
        with sbx.exit_on_error(), sbx.Run(comm, steps=300, checkpoint_every_steps=7) as run:
            series = sbx.Series(run, "u", "f8", grid, box, bound=1e-3)
            luck, death = random.Random(start), []
            def begin(first):
                assert series.steps == list(range(max(first - 200, 0), first))
                death[:] = luck.randrange(comm.size), first + luck.randrange(30, 90)
            def take(step):
                series.append(step, np.cos(0.1 * (np.arange(3000) + step + comm.rank)))
                series.erase(step - 200, step - 200)
                if [comm.rank, step] == death and start < 5:
                    os.kill(os.getpid(), 9)
            run.no_inputs()
            run.no_test_steps()
            run.solve(take, before_steps=begin)""")
    said = run([BUILD / "bin/sbx", "run", "--machines=3", "--ranks=3", "--store",
                tmp_path / "stores", "--", PYTHON, program]).stderr
    assert "incarnation 5" in said
    series = sbx.open(tmp_path / "stores")["u"]
    assert series.steps == list(range(100, 300))
    for step, frame in zip(series.steps, series):
        exact = np.cos(0.1 * (np.arange(3000) + step + np.arange(3)[:, None]))
        assert np.linalg.norm(frame.reshape(3, -1) - exact) <= 1e-3 * np.linalg.norm(exact)


def test_the_tools_know_series(runs: Path, tmp_path: Path) -> None:
    def tool(*arguments: str | Path) -> Any:
        return json.loads(run([BUILD / "bin/sbx", *arguments, runs / "series", "--json"]).stdout)

    assert tool("verify")["checkpoints"][0]["series"] == [{"name": "u", "frames": 16, "copies": 3}]
    series, npy = sbx.open(runs / "series")["u"], tmp_path / "u.npy"
    assert tool("export", "--item=u", f"--out={npy}")["frames"] == series.steps
    assert np.array_equal(np.load(npy), series)
    tool("export", "--item=u", "--frame=8", f"--out={npy}")
    assert np.array_equal(np.load(npy), series[1])
    for item in ("traces", "wave", "state_60_u", "u"):
        tool("export", f"--item={item}", f"--out={npy}")
        tool("export", f"--item={item}", f"--out={tmp_path / 'a.h5'}")
        with h5py.File(tmp_path / "a.h5") as file:
            assert file[item].attrs["step"] == 60 and file[item].dtype == np.load(npy).dtype
            assert np.array_equal(file[item], np.load(npy))
            assert item != "u" or list(file["u_steps"]) == series.steps


def test_an_hdf5_export_needs_no_file_locks(runs: Path, tmp_path: Path,
                                            monkeypatch: pytest.MonkeyPatch) -> None:
    preload(tmp_path, monkeypatch, "#include <errno.h>\nint flock() { return errno = ENOLCK, -1; }")
    run([BUILD / "bin/sbx", "export", runs / "series", "--item=u", f"--out={tmp_path}/u.h5"])
    with h5py.File(tmp_path / "u.h5") as file:
        assert np.array_equal(file["u"], sbx.open(runs / "series")["u"])


@pytest.mark.parametrize("key", [
    np.s_[...], np.s_[-1], np.s_[::-1, 3:9:2, -1], np.s_[..., 7], np.s_[1, 2, 3], np.s_[0, 5:5],
    np.s_[1, ..., ::-3]], ids=str)
def test_a_stored_array_is_indexed_as_numpy_does(runs: Path, key: Any) -> None:
    checkpoint, state = sbx.open(runs / "exact"), np.load(runs / "exact/state_60.npy")
    assert checkpoint.step == 60
    assert np.array_equal(checkpoint["wave"][key], state[key])
    assert np.array_equal(checkpoint["state_60_u"][key], state[0][key])


@pytest.mark.parametrize("item", ["wave", "state_60_u"])
def test_only_a_series_has_a_frame_of_a_step(runs: Path, tmp_path: Path, item: str) -> None:
    with pytest.raises(TypeError, match="no series"):
        sbx.open(runs / "series")[item].at(0)
    assert "no series" in run([BUILD / "bin/sbx", "export", runs / "series", f"--item={item}",
                               "--frame=0", f"--out={tmp_path}/u.npy"], 64).stderr


def test_reading_needs_no_mpi_and_names_its_failures(runs: Path) -> None:
    code = "import sbx, sys; sbx.open(sys.argv[1])['u'][0]; print(open('/proc/self/maps').read())"
    assert "libmpi" not in run([PYTHON, "-c", code, runs / "series"]).stdout
    with pytest.raises(sbx.Error, match="no frame of step 5"):
        sbx.open(runs / "series")["u"].at(5)
    with pytest.raises(sbx.Error, match="is no store"):
        sbx.open(runs / "nowhere")


def test_fortran(tmp_path: Path) -> None:
    assert "all passed" in mpirun([BUILD / "test-bin/fortran_series_checks", tmp_path]).stdout
