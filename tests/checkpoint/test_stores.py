"""sbx-wave's stores on real disks: damage, kills, and the operator's tools."""
import json
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pytest

from tests.support.mpirun import declared
from tests.wave import solver

GOLDEN = Path(__file__).parent / "golden"
RANKS = [1, 1, 1, 1]
KEYS = solver.small_shot(checkpoint_every_steps=50, checkpoint_copies=2, snapshot_every_steps=1000)


@pytest.fixture(autouse=True)
def short_wait(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("SBX_HOLDER_WAIT_S", "0.1")


@pytest.fixture(scope="module")
def runs(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """`out` has the checkpoints of steps 30 and 45. `whole` ran to the end in one go."""
    folder = tmp_path_factory.mktemp("runs")
    run_file = solver.write_run(folder, KEYS)
    for steps in (30, 45):
        solver.solve(run_file, folder / "out", RANKS, steps=steps)
    solver.solve(run_file, folder / "whole", RANKS)
    return folder


@pytest.fixture
def out(runs: Path, tmp_path: Path) -> Path:
    return Path(shutil.copytree(runs / "out", tmp_path / "out"))


def sbx(*arguments: object, code: int = 0) -> Any:
    result = subprocess.run(["sbx", *map(str, arguments), "--json"], capture_output=True, text=True)
    assert result.returncode == code, result.stderr
    return json.loads(result.stdout) if result.stdout else result.stderr


def events(out: Path, name: str) -> list[Any]:
    path = out / "store-m0/events.jsonl"
    lines = path.read_text().split("\n")[:-1] if path.exists() else []
    return [event for event in map(json.loads, lines) if event["event"] == name]


def files(out: Path, step: int, suffix: str) -> list[Path]:
    [checkpoint] = sbx("ls", out, "--step", step)["checkpoints"]
    return sorted(out.rglob(checkpoint["name"] + suffix))


def resume(runs: Path, out: Path) -> int:
    """Finishes the run, checks its traces, and returns the step that it began at."""
    solver.solve(runs / "run.toml", out, RANKS)
    assert (out / "traces.npy").read_bytes() == (runs / "whole/traces.npy").read_bytes()
    return int(events(out, "run_started")[-1]["step"])


def flip(path: Path, _older: bytes) -> None:
    data = bytearray(path.read_bytes())
    data[len(data) // 2] ^= 4
    path.write_bytes(data)


def cut_short(path: Path, _older: bytes) -> None:
    os.truncate(path, path.stat().st_size - 1)


def swap(path: Path, older: bytes) -> None:
    path.write_bytes(older)


@pytest.mark.parametrize("suffix", ["-rank2.piece", ".manifest"])
@pytest.mark.parametrize("harm", [flip, cut_short, swap])
@pytest.mark.parametrize("every_copy", [False, True])
def test_damage_costs_nothing_in_one_copy_and_one_checkpoint_in_all(
        runs: Path, out: Path, suffix: str, harm: Callable[[Path, bytes], None],
        every_copy: bool) -> None:
    victims = files(out, 45, suffix)[:None if every_copy else 1]
    older = files(out, 30, suffix)[0].read_bytes()
    for path in victims:
        harm(path, older)
    newest = sbx("verify", out, code=1)["checkpoints"][0]
    assert len(newest["damaged"]) == len(victims)
    assert newest["restorable"] != every_copy
    assert resume(runs, out) == (30 if every_copy else 45)
    assert bool(events(out, "checkpoint_passed_over")) == every_copy


def test_a_restart_repairs_before_it_runs(runs: Path, out: Path) -> None:
    shutil.rmtree(out / "store-m1")
    assert sbx("verify", out, code=1)["checkpoints"][0]["short_of_copies"]
    solver.solve(runs / "run.toml", out, RANKS, steps=45)
    assert sbx("verify", out)["checkpoints"][0]["manifest_copies"] == 4


def test_it_resumes_on_ranks_that_own_nothing(runs: Path, out: Path) -> None:
    solver.solve(runs / "run.toml", out, [6, 6, 7], steps=60, layout="slabs")
    assert resume(runs, out) == 60


def test_pieces_without_a_manifest_are_no_checkpoint(runs: Path, out: Path) -> None:
    for path in files(out, 45, ".manifest"):
        path.unlink()
    assert resume(runs, out) == 30


def test_the_step_is_not_the_highest_that_any_one_machine_has(runs: Path, out: Path) -> None:
    for path in files(out, 45, "*"):
        if "store-m3" not in path.parts:
            path.unlink()
    assert resume(runs, out) == 30


def test_with_nothing_readable_it_refuses_and_deletes_nothing(runs: Path, out: Path) -> None:
    for path in out.rglob("*-rank0.piece"):
        flip(path, b"")

    def stored() -> list[tuple[str, bytes]]:
        return sorted((path.name, path.read_bytes()) for path in out.rglob("*-step*"))

    before = stored()
    assert "step 45 was saved" in solver.refusal(solver.start(runs / "run.toml", out, RANKS))
    assert stored() == before


@pytest.mark.parametrize("stage", ["store_claimed", "run_started", "copies_restored", "restored",
                                   "checkpoint_begun", "copy_written", "pieces_durable",
                                   "manifest_written", "checkpoint_saved", "files_deleted"])
def test_a_kill_at_any_stage_loses_no_saved_step(runs: Path, out: Path, stage: str) -> None:
    seen = len(events(out, stage))
    launcher = solver.start(runs / "run.toml", out, RANKS)
    while len(events(out, stage)) == seen:
        assert launcher.poll() is None or len(events(out, stage)) > seen
        time.sleep(0.001)
    kill_ranks(out)
    launcher.communicate()
    saved = events(out, "checkpoint_saved")[-1]["step"]
    assert resume(runs, out) >= saved


def kill_ranks(out: Path) -> None:
    for process in Path("/proc").glob("[0-9]*"):
        try:
            words = (process / "cmdline").read_text().split("\0")
            if words[0] == "sbx-wave" and str(out) in words:
                os.kill(int(process.name), signal.SIGKILL)
        except (OSError, UnicodeError):
            continue


def test_ls_lists_the_newest_first(out: Path) -> None:
    listed = sbx("ls", out)["checkpoints"]
    assert [(each["step"], each["copies"]) for each in listed] == [(45, 3), (30, 3)]
    assert listed[0]["parent"] == listed[1]["name"]
    assert not sbx("ls", "--store", out / "store-m0")["checkpoints"][0]["complete"]
    assert sbx("verify", out / "store-m0")["ok"]
    assert sbx("ls", *out.iterdir())["checkpoints"] == listed
    assert "is no store" in sbx("ls", out / "traces.npy", code=solver.BAD_INPUT)
    for command in ("ls", "verify"):
        assert "45" in subprocess.check_output(["sbx", command, out], text=True)


def test_verify_fails_when_one_store_is_all_that_is_left(out: Path) -> None:
    for name in ("store-m1", "store-m2", "store-m3", ".sbx"):
        shutil.rmtree(out / name)
    assert not sbx("verify", out, code=1)["ok"]
    for piece in out.rglob("*.piece"):
        piece.unlink()
    assert not sbx("verify", out / "store-m0", code=1)["ok"]


@pytest.mark.parametrize("through", ["archive", "stores"])
def test_a_run_outranks_a_shorter_trial_with_more_starts(runs: Path, out: Path, tmp_path: Path,
                                                         through: str) -> None:
    trial = [tmp_path / name for name in ("a", "b")]
    archive = {"archive": str(tmp_path / "archive")} if through == "archive" else {}
    for steps in (5, 10, 15):
        solver.solve(runs / "run.toml", tmp_path / "trial", [1, 1], trial, steps=steps, **archive)
    for store in trial:  # As when a second folder has followed that store.
        (store / "tenants").unlink()
        (store / "folders").write_text(f"{tmp_path / 'trial'}\n{out}\n")
    stores = sorted(out.glob("store-*")) + ([] if archive else trial)
    stores = [store.rename(tmp_path / store.name.removeprefix("store-")) for store in stores]
    mixed = solver.start(runs / "run.toml", out, [1] * len(stores), stores, steps=45, **archive)
    assert "resuming from the checkpoint of step 45" in solver.wait(mixed)
    found = sbx("verify", *(archive.values() or [*stores, out]))
    steps_held = [run["checkpoints"][0]["step"] for run in found.get("runs", [found])]
    assert steps_held == ([45, 15] if archive else [45])  # The archive has set the trial aside.


@pytest.mark.parametrize("newest_is_lost", [False, True])
@declared(SBX_FOLDER="moved")
def test_a_run_outranks_a_trial_that_resumed_from_its_archive(
        runs: Path, out: Path, tmp_path: Path, newest_is_lost: bool) -> None:
    run_file, archive = runs / "run.toml", str(tmp_path / "archive")
    solver.solve(run_file, out, RANKS, steps=45, archive=archive)
    solver.solve(run_file, out, RANKS, steps=55)
    for path in files(out, 55, "-rank1.piece") if newest_is_lost else []:
        path.unlink()
    for steps in (46, 47):
        solver.solve(run_file, tmp_path / "trial", [1, 1], steps=steps, archive=archive)
    assert [each["step"] for each in sbx("ls", out, archive)["checkpoints"]][:2] == [55, 50]
    exported = sbx("export", out, archive, "--out", tmp_path / "state.npy")["step"]
    solver.solve(run_file, out, RANKS, archive=archive)
    assert events(out, "run_started")[-1]["step"] == exported == (50 if newest_is_lost else 55)
    assert (out / "traces.npy").read_bytes() == (runs / "whole/traces.npy").read_bytes()


def test_a_further_trial_is_refused_before_it_replaces_a_run(runs: Path, out: Path,
                                                             tmp_path: Path) -> None:
    run_file, archive = runs / "run.toml", str(tmp_path / "archive")
    solver.solve(run_file, tmp_path / "trial", [1, 1], steps=60, archive=archive)
    assert "from another job" in solver.refusal(solver.start(run_file, out, RANKS, archive=archive))
    assert sbx("verify", archive)["checkpoints"][0]["step"] == 60
    assert "from another job" in sbx("export", out, archive, "-o", tmp_path / "state.npy", code=64)
    assert resume(runs, out) == 45


@declared(SBX_FOLDER="moved")
def test_under_a_launcher_the_output_folder_names_the_run(runs: Path, tmp_path: Path) -> None:
    stores = [tmp_path / "stores" / name for name in ("a", "b")]

    def start(out: str, **keys: object) -> str:
        return solver.wait(solver.start(runs / "run.toml", tmp_path / out, [1, 1], stores, **keys))

    other = {"precision": "float64"}
    assert "fresh start" in start("first", steps=10)
    shutil.rmtree(tmp_path / "first")
    assert "of step 10" in start("first", steps=15)
    assert "of step 15" in start("lost", steps=20)
    assert "fresh start" in start("second", steps=5, **other)
    (tmp_path / "lost").rename(tmp_path / "moved")
    assert "of step 20" in start("moved", steps=20)
    assert "of step 5" in start("second", steps=6, **other)
    listed = sbx("ls", tmp_path / "stores", "--folder", tmp_path / "second")
    assert listed["checkpoints"][0]["step"] == 6

    assert "of step 20" in start("lossy", steps=60, compress="always")
    assert "of step 20" in start("reference", steps=60, compress="off")
    assert "of step 60" in start("lossy", steps=60, compress="always")


def test_a_second_pass_drops_the_snapshots_of_the_first(runs: Path, tmp_path: Path) -> None:
    for steps, tolerance in ((90, 0.1), (100, 0)):
        solver.solve(runs / "run.toml", tmp_path, RANKS, steps=steps, tolerance=tolerance,
                     compress="always")
    sbx("export", tmp_path, "--out", tmp_path / "u.npy", "--item", "state_100_u")
    sbx("export", tmp_path, "--out", tmp_path / "u.npy", "--item", "state_90_u", code=64)
    assert sbx("status", tmp_path / "store-m0")[0]["saved_step"] == 100
    said = subprocess.check_output(["sbx", "status", tmp_path / "store-m0"], text=True)
    assert "run_finished at step 100" in said


def test_export_gives_the_state_and_kept_arrays(out: Path, tmp_path: Path) -> None:
    state, npy = np.load(out / "state_45.npy"), tmp_path / "exported.npy"
    assert sbx("export", out, "--out", npy)["step"] == 45
    assert np.array_equal(np.load(npy), state)
    sbx("export", out, "--out", npy, "--item", "state_45_u_previous")
    assert np.array_equal(np.load(npy), state[1])

    npy.unlink()
    assert "all machines" in sbx("export", out / "store-m0", "--out", npy, code=solver.BAD_INPUT)
    assert not list(tmp_path.glob("exported*"))


def test_a_checkpoint_of_format_1_still_opens(tmp_path: Path) -> None:
    archive = shutil.copytree(GOLDEN / "archive", tmp_path / "archive")
    assert sbx("verify", archive)["ok"]
    sbx("export", archive, "--out", tmp_path / "wave.npy")
    assert np.array_equal(np.load(tmp_path / "wave.npy"), np.load(GOLDEN / "wave.npy"))

    resumed = solver.solve(GOLDEN / "run.toml", tmp_path / "a", [2, 1], archive=str(archive),
                           steps=100, positions="nearest")
    assert events(resumed, "restored")[0]["step"] == 60
    exact = solver.solve(GOLDEN / "run.toml", tmp_path / "b", [1, 1], steps=100, compress="off",
                         positions="nearest")
    traces = [np.load(folder / "traces.npy") for folder in (resumed, exact)]
    assert solver.relative_error(*traces) < 2e-3


def test_a_finished_run_falls_back_on_its_archive_alone(runs: Path, tmp_path: Path) -> None:
    out, archive = tmp_path / "out", str(tmp_path / "archive")
    solver.solve(runs / "run.toml", out, RANKS, steps=60, archive=archive)
    assert [each["step"] for each in sbx("ls", out)["checkpoints"]] == [60]
    for path in files(out, 60, "-rank1.piece"):
        path.unlink()
    solver.solve(runs / "run.toml", out, RANKS, archive=archive)
    assert events(out, "run_started")[-1]["step"] == 60
    assert (out / "traces.npy").read_bytes() == (runs / "whole/traces.npy").read_bytes()
