"""A store that sbx-wave 0.1, 0.2 or 0.4 wrote resumes, with its traces, energies and snapshot.

Each was made from run.toml on two machines: 40 steps on 2 and 1 ranks, and then up to step 90 on
one rank each, so the traces lie in several segments. traces.npy is what that start wrote.
0.2 took its first 40 steps twice, since their traces were faint.
"""
import shutil
import signal
import subprocess
import time
from pathlib import Path

import numpy as np
import pytest

from bench.accuracy import Medium, compare
from tests.support.mpirun import declared, needs_open_mpi
from tests.wave.solver import refusal, relative_error, solve, start, summary, wait

HERE = Path(__file__).parent
RUN = HERE / "run.toml"


@pytest.fixture(params=[HERE, HERE / "v02", HERE / "v04"], ids=["0.1", "0.2", "0.4"])
def release(request: pytest.FixtureRequest) -> Path:
    return Path(request.param)


@pytest.fixture
def out(release: Path, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    monkeypatch.setenv("SBX_HOLDER_WAIT_S", "0.1")
    shutil.unpack_archive(release / "stores.tar.gz", tmp_path / "out")
    return tmp_path / "out"


def test_an_exact_start_takes_its_lossy_steps_again(out: Path) -> None:
    assert 'set positions = "nearest"' in refusal(start(RUN, out, [2, 3], compress="off"))
    solve(RUN, out, [2, 3], compress="off", positions="nearest")
    raw = solve(RUN, out.parent / "raw", [1, 1], compress="off", positions="nearest")
    assert np.array_equal(np.load(out / "traces.npy"), np.load(raw / "traces.npy"))


@pytest.mark.parametrize("laplacian", ["transposes", "fft", "edges"])
def test_its_result_opens_on_another_layout(release: Path, out: Path, laplacian: str) -> None:
    solve(RUN, out, [2, 2], steps=90, layout="pencils", laplacian=laplacian)
    assert summary(out)["first_step"] == 90
    assert np.array_equal(np.load(out / "traces.npy"), np.load(release / "traces.npy"))


def test_a_new_folder_that_cannot_use_old_steps_gets_exact_positions(tmp_path: Path) -> None:
    shutil.unpack_archive(HERE / "stores-0.3.tar.xz", tmp_path)
    out = solve(RUN, tmp_path / "new", [1, 1], [tmp_path / "a", tmp_path / "b"], compress="off")
    alone = solve(RUN, tmp_path / "alone", [1, 1], compress="off")
    assert np.array_equal(np.load(out / "traces.npy"), np.load(alone / "traces.npy"))


def test_a_run_of_0_5_keeps_its_stencils(tmp_path: Path) -> None:
    """It has taken 25 steps. slice.npy is what that release wrote after all 60."""
    shutil.unpack_archive(HERE / "shallow-0.5.tar.xz", tmp_path)
    out = solve(HERE / "shallow.toml", tmp_path / "out", [2])
    assert summary(out)["first_step"] == 25
    assert relative_error(np.load(out / "slice.npy")[0], np.load(tmp_path / "slice.npy")[0]) < 1e-5


def test_its_removed_folder_does_not_keep_those(tmp_path: Path) -> None:
    shutil.unpack_archive(HERE / "shallow-0.5.tar.xz", tmp_path)
    store = next(tmp_path.glob("out/store-*")).rename(tmp_path / "m0")
    out = solve(HERE / "shallow.toml", tmp_path / "out", [2], [store], steps=30)
    assert summary(out)["first_step"] == 25
    shutil.rmtree(tmp_path / "out")
    assert summary(solve(HERE / "shallow.toml", tmp_path / "out", [2], [store]))["first_step"] == 0


def test_it_resumes_on_other_ranks_and_again_after_that(release: Path, out: Path) -> None:
    given_up = 40 if release.name == "v02" else 0
    solve(RUN, out, [2, 3], steps=120, compress="always")
    assert (summary(out)["first_step"], summary(out)["steps_given_up"]) == (90, given_up)
    solve(RUN, out, [1, 2], compress="always")
    assert (summary(out)["first_step"], summary(out)["steps_given_up"]) == (120, given_up)

    assert np.array_equal(np.load(out / "traces.npy")[:90], np.load(release / "traces.npy"))
    assert summary(out)["snapshot_steps"] == [40, 90, 120, 160]
    assert len(summary(out)["step_s"]) == 160
    raw = solve(RUN, out.parent / "raw", [1, 1], compress="off", snapshot_every_steps=10,
                positions="nearest")
    for path in raw.glob("state_*"):
        if not (out / path.name).exists():
            path.unlink()
    assert compare(out, raw, Medium.of(RUN)).violations() == []


@pytest.mark.parametrize("stores", ["stores-0.3.tar.xz", "finished-0.3.tar.xz"])
def test_a_new_folder_gets_snapshots_that_a_finished_run_of_0_3_lacks(tmp_path: Path,
                                                                      stores: str) -> None:
    """Those runs took lossy steps of run.toml, with no snapshots: 80 of 160, and 60 of 60."""
    shutil.unpack_archive(HERE / stores, tmp_path)
    film = solve(RUN, tmp_path / "film", [1, 1], [tmp_path / "a", tmp_path / "b"], steps=80,
                 compress="always", snapshot_every_steps=40)
    assert summary(film)["snapshot_steps"] == [40, 80]


@pytest.mark.parametrize("bound", [{}, {"snapshot_bound": 0.01}], ids=["files", "series"])
@declared(SBX_FOLDER="moved")
def test_a_new_folder_gets_snapshots_that_an_unfinished_run_of_0_3_lacks(
        tmp_path: Path, bound: dict[str, float]) -> None:
    shutil.unpack_archive(HERE / "stores-0.3.tar.xz", tmp_path)
    stores = [tmp_path / "a", tmp_path / "b"]
    film = solve(RUN, tmp_path / "film", [1, 1], stores, snapshot_every_steps=40,
                 positions="nearest", **bound)
    assert (summary(film)["first_step"], summary(film)["steps_given_up"]) == (0, 80)
    assert summary(film)["snapshot_steps"] == ([160] if bound else [40, 80, 120, 160])
    late = solve(RUN, tmp_path / "late", [1, 1], stores, steps=120, snapshot_every_steps=100)
    assert (summary(late)["first_step"], summary(late)["snapshot_steps"]) == (80, [100, 120])


@needs_open_mpi
def test_a_result_of_0_3_short_of_its_budget_outlasts_a_new_pass(
        tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("SBX_HOLDER_WAIT_S", "0.1")
    shutil.unpack_archive(HERE / "stores-0.3.tar.xz", tmp_path)
    out = tmp_path / "out"
    out.mkdir()
    for machine, name in enumerate("ab"):
        (tmp_path / name).rename(out / f"store-m{machine}")

    def exported() -> bytes:
        subprocess.run(["sbx", "export", out, "--out", tmp_path / "state.npy"], check=True)
        return (tmp_path / "state.npy").read_bytes()

    result = exported()
    for _ in range(2):
        snapshots = set(out.glob("state_*"))
        job = start(RUN, out, [1, 1], compress="off", steps=300_000, budget_steps=300_000,
                    snapshot_every_steps=100, positions="nearest")
        while job.poll() is None and set(out.glob("state_*")) <= snapshots:
            time.sleep(0.01)
        job.send_signal(signal.SIGUSR1)
        wait(job, 75)
    assert exported() == result
