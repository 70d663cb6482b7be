"""A run may go on from another output folder's checkpoint, but leaves that folder its results."""
import json
import os
import shutil
from pathlib import Path
from typing import Any

import numpy as np
import pytest

from tests.checkpoint.folders import DROPS
from tests.support.mpirun import BUILD, CACHE, PYTHON, declared, mpirun, needs_open_mpi, run

pytestmark = needs_open_mpi
# Each rank is a machine. The state counts the steps, times `rate`. `stops_at` leaves the run
# unfinished, with that step saved. A `reader` then takes so many steps, and reads the frames.
PROGRAM = "if True:" + DROPS + """
    import os, sys, numpy as np, sbx
    from pathlib import Path
    from mpi4py import MPI
    comm, root, job = MPI.COMM_WORLD, Path(sys.argv[1]), json.loads(sys.argv[2])
    os.environ.update(SBX_MACHINE=f"m{comm.rank}", SBX_STORE=str(root / f"stores/{comm.rank}"))
    u, began, grid, box = np.zeros((1, 3, 3)), [], (2, 3, 3), ((comm.rank, 0, 0), (1, 3, 3))
    with sbx.exit_on_error():
        run = sbx.Run(comm, steps=90, compress=job["compress"], progress=False,
                      checkpoint_fingerprint=job["name"], checkpoint_folder=root / job["folder"],
                      checkpoint_every_steps=job["stops_at"])
        run.protect_field("u", u, grid, box)
        frames = sbx.Series(run, "frames", u.dtype, grid, box, norm="absolute", bound=job["bound"])
        run.no_inputs()
        def output(n):
            if n % 5 == 0:
                frames.append(n, u)
        solve_until(run, (job["stops_at"] or -2) + 1, job["stops_at"],
                    advance=lambda a: np.add(u, a[0], out=u), sources=lambda n: [job["rate"]],
                    energy=lambda: float(np.sum(u * u)), last_step=job["steps"],
                    before_steps=began.append, after_step=output)
        if not job["stops_at"]:
            assert (u == job["steps"] * job["rate"]).all()
            assert frames.steps == list(range(5, job["steps"] + 1, 5))
        if job["reader"]:
            began.clear()
            with sbx.Run(comm, steps=90, compress="lossless", progress=False,
                         checkpoint_fingerprint="reader",
                         checkpoint_folder=root / (job["folder"] + "-reader")) as reader:
                w = np.zeros_like(u)
                reader.protect_field("w", w, grid, box)
                reader.solve(advance=lambda a: np.add(w, a[0], out=w), sources=lambda n: [1],
                             energy=lambda: float(np.sum(w * w)), last_step=job["reader"],
                             before_steps=began.append, after_step=lambda n: frames.read(5))
        del frames, run
    if comm.rank == 0:
        (root / "began").write_text(str(began[0]))"""


def go(root: Path, folder: str, steps: int, code: int = 0, **keys: Any) -> int:
    """Returns the step that the run began at."""
    job = {"folder": folder, "steps": steps, "name": "shot", "rate": 1, "bound": 0.01,
           "compress": "lossless", "stops_at": 0, "reader": 0, **keys}
    result = mpirun([PYTHON, "-c", PROGRAM, root, json.dumps(job)], [2], code)
    (root / "said").write_text(result.stderr)
    return int((root / "began").read_text())


def exported(root: Path, folder: str) -> float:
    run([BUILD / "bin/sbx", "export", root / "stores", "--folder", root / folder, "--item", "u",
         "--out", root / "u.npy"])
    return float(np.load(root / "u.npy").max())


def files(root: Path, pattern: str = "*/checkpoints/*/*") -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in (root / "stores").glob(pattern) if path.is_file()}


@pytest.mark.parametrize("how", ["new", "copied", "set aside", "copied back"])
def test_a_finished_run_stays_whole_when_another_folder_goes_on(tmp_path: Path, how: str) -> None:
    go(tmp_path, "first" if how in ("new", "copied") else "out", 10)
    if was_moved := (tmp_path / "out").exists():
        (tmp_path / "out").rename(tmp_path / "first")
    if how.startswith("copied"):
        shutil.copytree(tmp_path / "first", tmp_path / "out")
    before = files(tmp_path)
    with declared(SBX_FOLDER="moved" if how == "new" else "copied"):
        assert [go(tmp_path, "out", steps) for steps in (20, 30)] == [10, 20]
    assert files(tmp_path) == before
    assert [exported(tmp_path, folder) for folder in ("first", "out")] == [10, 30]
    with declared(SBX_FOLDER="moved" if was_moved else ""):
        assert go(tmp_path, "first", 15) == 10
    assert go(tmp_path, "out", 30) == 30


@declared(SBX_FOLDER="copied")
def test_a_disk_without_hard_links_gets_copies(tmp_path: Path,
                                               monkeypatch: pytest.MonkeyPatch) -> None:
    go(tmp_path, "first", 10)
    source, shim = tmp_path / "shim.c", tmp_path / "shim.so"
    source.write_text("#include <errno.h>\n"
                      "int link(const char *a, const char *b) { errno = EPERM; return -1; }\n")
    run([CACHE["CMAKE_C_COMPILER"], "-shared", "-fPIC", source, "-o", shim])
    monkeypatch.setenv("LD_PRELOAD", f"{os.environ.get('LD_PRELOAD', '')} {shim}".strip())
    assert go(tmp_path, "second", 20) == 10
    assert {path.stat().st_nlink for path in files(tmp_path)} == {1}


@declared(SBX_FOLDER="moved")
def test_the_next_job_takes_an_unfinished_run_s_store(tmp_path: Path) -> None:
    assert [go(tmp_path, f"job{n}", 30, stops_at=10 * n) for n in (1, 2)] == [0, 10]
    assert go(tmp_path, "job3", 30) == 20
    assert not list(tmp_path.glob("stores/*/runs"))
    go(tmp_path, "job1", 40, code=64)
    with declared(SBX_FOLDER="copied", SBX_ACCEPT_GAP="1"):
        assert go(tmp_path, "job1", 40) == 30
    assert [exported(tmp_path, folder) for folder in ("job3", "job1")] == [30, 40]


@declared(SBX_FOLDER="moved")
def test_another_request_leaves_an_unfinished_run_whole(tmp_path: Path) -> None:
    go(tmp_path, "exact", 30, stops_at=10)
    before = files(tmp_path)
    assert go(tmp_path, "other", 30, compress="off") == 10
    assert files(tmp_path) == before


@pytest.mark.parametrize("folder", ["job{}/shot", "shot{}"])
@declared(SBX_FOLDER="moved")
def test_a_reader_resumes_unless_its_input_has_grown(tmp_path: Path, folder: str) -> None:
    assert [go(tmp_path, folder.format(n), 10, reader=10 * n) for n in (1, 2)] == [0, 10]
    go(tmp_path, folder.format(3), 15, code=64, reader=30)
    assert "SBX_UPSTREAM=redo" in (tmp_path / "said").read_text()


@declared(SBX_FOLDER="moved")
def test_a_moved_folder_frees_its_name(tmp_path: Path) -> None:
    for rate in (1, 2, 3):
        assert go(tmp_path, "out", 10, name=f"shot {rate}", rate=rate) == 0
        (tmp_path / "out").rename(tmp_path / f"kept{rate}")
        assert go(tmp_path, f"kept{rate}", 10, name=f"shot {rate}", rate=rate) == 10
    assert [exported(tmp_path, f"kept{rate}") for rate in (1, 2, 3)] == [10, 20, 30]
    assert len(list(tmp_path.glob("stores/0/**/roster"))) == 3


@pytest.mark.parametrize("name", ["shot {}", ""])
@declared(SBX_FOLDER="copied")
def test_a_refused_copy_keeps_no_name(tmp_path: Path, name: str) -> None:
    go(tmp_path, "one", 10, name=name.format(1))
    shutil.copytree(tmp_path / "one", tmp_path / "two")
    watched = "**/*" if name else "*/checkpoints/*/*"
    before = files(tmp_path, watched)
    go(tmp_path, "two", 10, code=64, name=name.format(2), rate=2)
    assert files(tmp_path, watched) == before
    shutil.rmtree(tmp_path / "two")
    assert go(tmp_path, "two", 10, name=name.format(2), rate=2) == 0


@pytest.mark.parametrize("how", ["new", "copied", "moved"])
def test_another_path_is_refused_until_it_is_declared(tmp_path: Path, how: str) -> None:
    go(tmp_path, "first", 30, stops_at=10)
    if how == "copied":
        shutil.copytree(tmp_path / "first", tmp_path / "next")
    if how == "moved":
        (tmp_path / "first").rename(tmp_path / "next")
    before = files(tmp_path, "**/*")
    go(tmp_path, "next", 30, code=64)
    assert "SBX_FOLDER=moved" in (tmp_path / "said").read_text()
    assert files(tmp_path, "**/*") == before
    with declared(SBX_FOLDER=how):
        assert go(tmp_path, "next", 20) == (0 if how == "new" else 10)
    assert go(tmp_path, "next", 30) == 20
    if how != "moved":
        assert go(tmp_path, "first", 30) == 10


def test_an_unused_path_is_a_new_run_once_the_others_have_finished(tmp_path: Path) -> None:
    assert [go(tmp_path, folder, 10) for folder in ("one", "two")] == [0, 0]


@declared(SBX_FOLDER="moved")
def test_a_store_that_does_not_suit_is_refused_and_stays_whole(tmp_path: Path) -> None:
    go(tmp_path, "rough", 20, bound=0.1)
    before = files(tmp_path)
    go(tmp_path, "finer", 25, code=64)
    go(tmp_path, "another problem", 25, code=64, bound=0.1, rate=2)
    assert files(tmp_path) == before
    with declared(SBX_FOLDER="new"):
        assert go(tmp_path, "finer", 25) == 0


@declared(SBX_FOLDER="moved")
def test_a_store_that_cannot_be_read_is_not_followed(tmp_path: Path) -> None:
    go(tmp_path, "one", 10)
    go(tmp_path, "one", 20)
    for step, began in (20, 10), (10, 0):
        for manifest in tmp_path.glob(f"stores/*/checkpoints/*/*-step{step}.manifest"):
            manifest.with_name(f"{manifest.stem}-rank0.piece").write_bytes(b"rot")
        go(tmp_path, f"after{step}", 30 - began, code=0 if began else 64)
        assert (tmp_path / "began").read_text() == "10"
        for store in tmp_path.glob("stores/*/runs"):
            shutil.rmtree(store)


@declared(SBX_FOLDER="moved")
def test_a_folder_that_took_no_step_can_be_moved(tmp_path: Path) -> None:
    go(tmp_path, "one", 10)
    assert go(tmp_path, "two", 10) == 10
    go(tmp_path, "one", 20)
    (tmp_path / "two").rename(tmp_path / "moved")
    assert exported(tmp_path, "moved") == 10
