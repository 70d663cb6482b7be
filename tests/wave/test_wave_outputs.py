"""Results are data too: they survive restarts and lost machines, and are never seen half made."""
import csv
import json
import shutil
import signal
import subprocess
import time
from pathlib import Path

import numpy as np
import pytest
import segyio

from tests.support.mpirun import BUILD, declared, mpirun, needs_open_mpi
from tests.support.stores import lose_the_result
from tests.wave.solver import (energies, exact_outputs, refusal, small_shot, solve, start, summary,
                               wait, write_run)

SAVING = {"checkpoint_every_steps": 40, "checkpoint_copies": 2, "snapshot_every_steps": 50}
FENCED, HALTED, RUN_AGAIN = 66, 70, 75


def stores_in(folder: Path, names: str) -> list[Path]:
    return [folder / f"store-{name}" for name in names]


def assert_same_results(out: Path, truth: Path) -> None:
    assert exact_outputs(out) == exact_outputs(truth)
    np.testing.assert_allclose(energies(out / "energy.csv"), energies(truth / "energy.csv"),
                               rtol=1e-12)


def test_a_run_extended_on_other_ranks_has_no_gap_or_repeat(tmp_path: Path) -> None:
    run = write_run(tmp_path, small_shot(steps=230, **SAVING))
    stores = stores_in(tmp_path, "abc")
    solve(run, tmp_path / "out", [2, 2, 1], stores, steps=100, layout="pencils")
    solve(run, tmp_path / "out", [1, 1, 1], stores, steps=150)
    out = solve(run, tmp_path / "out", [3, 2, 2], stores, compress="lossless")
    assert_same_results(out, solve(run, tmp_path / "truth", [1, 1]))
    assert (summary(out)["first_step"], summary(out)["restarts"]) == (150, 2)
    assert len(summary(out)["step_s"]) == 230
    assert "the store holds step 230" in refusal(start(run, out, [1, 1, 1], stores, steps=200))


def test_a_long_run_resumes_on_other_boxes(tmp_path: Path) -> None:
    """By then a rank's rows of energies have more bytes than its box has values."""
    run = write_run(tmp_path, small_shot(
        grid=[8, 8, 4], steps=2500, checkpoint_every_s=600, boundary={"kind": "periodic"},
        sources=[{"position_m": [0.0] * 3, "peak_hz": 15.0, "delay_s": 0.09, "amplitude": 1e9}],
        receivers_m=[]))
    solve(run, tmp_path / "out", [4], layout="slabs")
    assert summary(solve(run, tmp_path / "out", [4], layout="pencils"))["first_step"] == 2500


@pytest.mark.parametrize("compress", ["off", "always"])
@declared(SBX_FOLDER="moved")
def test_results_survive_the_first_machine(tmp_path: Path, compress: str) -> None:
    run = write_run(tmp_path, small_shot(compress=compress, **SAVING))
    stores = stores_in(tmp_path, "abc")
    first = solve(run, tmp_path / "first", [2, 2, 2], stores)
    shutil.rmtree(stores[0])
    second = solve(run, tmp_path / "second", [2, 2], stores[1:])
    for out in (first, second):
        (out / "slice.npy").unlink()  # A picture of the restored state, which may be lossy.
    assert_same_results(second, first)
    assert summary(second)["first_step"] == 130


def saves_in(store: Path) -> int:
    events = store / "events.jsonl"
    return events.read_text().count("checkpoint_saved") if events.exists() else 0


def kill_ranks_after_a_save(job: subprocess.Popen[str], store: Path, saves: int) -> None:
    """Lets this start make `saves` checkpoints of its own, so that it is killed while stepping."""
    wanted = saves_in(store) + saves
    while saves_in(store) < wanted:
        assert job.poll() is None, job.communicate()
        time.sleep(0.005)
    subprocess.run(["pkill", "-KILL", "--parent", str(job.pid)], check=True)
    job.communicate(timeout=60)
    assert job.returncode != 0


def test_a_killed_run_ends_with_the_same_bits(tmp_path: Path) -> None:
    run = write_run(tmp_path, small_shot(steps=20_000, checkpoint_every_steps=700,
                                         checkpoint_copies=2, snapshot_every_steps=500,
                                         boundary={"kind": "periodic"}))
    stores, out = stores_in(tmp_path, "ab"), tmp_path / "out"
    for saves in (1, 3):
        kill_ranks_after_a_save(start(run, out, [1, 1], stores), stores[0], saves)
        for path in out.glob("*.npy"):
            np.load(path)
            path.unlink()
    solve(run, out, [1, 1], stores)
    assert_same_results(out, solve(run, tmp_path / "truth", [1], checkpoint_every_steps=0))
    assert summary(out)["restarts"] == 2
    assert not list(out.glob(".staging*"))


def test_a_store_serves_only_its_own_problem(tmp_path: Path) -> None:
    keys = small_shot(**SAVING)
    run = write_run(tmp_path, keys)
    out = solve(run, tmp_path / "out", [1, 1])
    before = exact_outputs(out)
    for key, value in {"dt_s": 0.001, "receivers_m": keys["receivers_m"][::-1],
                       "precision": "float64",
                       "model": {"kind": "uniform", "speed_m_per_s": 2000}}.items():
        assert "another problem" in refusal(start(run, out, [1, 1], None, **{key: value}))
    assert exact_outputs(out) == before


def test_a_resume_that_saves_nothing_still_writes_the_earlier_snapshots(tmp_path: Path) -> None:
    run = write_run(tmp_path, small_shot(**SAVING))
    stores = stores_in(tmp_path, "ab")
    solve(run, tmp_path / "first", [1, 1], stores, steps=100)
    out = solve(run, tmp_path / "second", [1, 1], stores, checkpoint_every_steps=0)
    assert_same_results(out, solve(run, tmp_path / "truth", [1, 1]))


@declared(SBX_FOLDER="moved")
def test_another_build_goes_on_in_the_old_folder_and_in_a_new_one(
        tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    run = write_run(tmp_path, small_shot(**SAVING))
    stores = stores_in(tmp_path, "ab")
    solve(run, tmp_path / "first", [1, 1], stores, steps=70)
    rebuilt = tmp_path / "sbx-wave"
    shutil.copy(BUILD / "bin/sbx-wave", rebuilt)
    with open(rebuilt, "ab") as file:
        file.write(b"another build")
    monkeypatch.setenv("PATH", str(tmp_path), prepend=":")
    for folder in "second", "first":
        assert summary(solve(run, tmp_path / folder, [1, 1], stores))["first_step"] == 70


def test_a_new_folder_gets_snapshots_that_the_stores_run_did_not_keep(tmp_path: Path) -> None:
    run = write_run(tmp_path, small_shot(**SAVING))
    stores = stores_in(tmp_path, "ab")
    solve(run, tmp_path / "first", [1, 1], stores, snapshot_every_steps=0, steps=70)
    assert summary(solve(run, tmp_path / "first", [1, 1], stores))["snapshot_steps"] == [100, 130]
    film = solve(run, tmp_path / "film", [1, 1], stores)
    assert summary(film)["snapshot_steps"] == [50, 100, 130]


@pytest.mark.parametrize("name, is_archived", [("out", False), ("out", True), ("film", True)])
def test_nor_does_an_old_name_or_an_archive_cost_it_snapshots(tmp_path: Path, name: str,
                                                              is_archived: bool) -> None:
    archive = {"archive": str(tmp_path / "archive")} if is_archived else {}
    run = write_run(tmp_path, small_shot(**SAVING, **archive))
    stores = stores_in(tmp_path, "ab")
    first = solve(run, tmp_path / "out", [1, 1], stores, steps=60, snapshot_every_steps=0)
    if name == "out":
        first = first.rename(tmp_path / "moved")
    if is_archived:  # The film is not let into the first run's archive.
        assert "a new archive" in refusal(start(run, tmp_path / name, [1, 1], stores, steps=70))
    own = {"archive": str(tmp_path / "own")} if is_archived else {}
    for steps in 70, 130:
        wait(start(run, tmp_path / name, [1, 1], stores, steps=steps, **own))
    film = summary(tmp_path / name)
    assert (film["first_step"], film["snapshot_steps"]) == (70, [50, 70, 100, 130])
    with declared(SBX_FOLDER="moved"):
        wait(start(run, first, [1, 1], stores, snapshot_every_steps=0))
    assert summary(first)["first_step"] == 60


def test_another_runs_archive_fences_no_start_by_its_number(tmp_path: Path) -> None:
    run = write_run(tmp_path, small_shot(**SAVING, archive=str(tmp_path / "archive")))
    stores = stores_in(tmp_path, "ab")
    for steps in (60, 130):
        solve(run, tmp_path / "lossy", [1, 1], stores, steps=steps, compress="always")
    solve(run, tmp_path / "exact", [1, 1], stores, steps=10, archive=str(tmp_path / "own"))
    assert "archive of its own" in wait(start(run, tmp_path / "exact", [1, 1], stores), HALTED)


@declared(SBX_FOLDER="moved")
def test_an_archive_that_is_all_that_is_left_resumes_with_other_snapshots(tmp_path: Path) -> None:
    run = write_run(tmp_path, small_shot(**SAVING, archive=str(tmp_path / "archive")))
    shutil.rmtree(solve(run, tmp_path / "out", [1, 1], stores_in(tmp_path, "ab"), steps=60))
    out = solve(run, tmp_path / "out", [1, 1], stores_in(tmp_path, "cd"), snapshot_every_steps=99)
    assert (summary(out)["first_step"], summary(out)["snapshot_steps"]) == (60, [50, 60, 99, 130])


@declared(SBX_FOLDER="moved")
def test_a_moved_folder_keeps_its_archive_with_other_snapshots(tmp_path: Path) -> None:
    run = write_run(tmp_path, small_shot(**SAVING, archive=str(tmp_path / "archive")))
    out = solve(run, tmp_path / "out", [1, 1], stores_in(tmp_path, "ab"), steps=60,
                snapshot_every_steps=0)
    moved = shutil.copytree(out, tmp_path / "moved")
    shutil.rmtree(out)
    for names, first_step in (("ab", 60), ("cd", 130)):
        solve(run, moved, [1, 1], stores_in(tmp_path, names))
        assert summary(moved)["first_step"] == first_step


def test_an_archive_that_was_left_alone_is_not_taken_after_a_wipe(tmp_path: Path) -> None:
    run = write_run(tmp_path, small_shot(**SAVING, archive=str(tmp_path / "archive")))
    stores = stores_in(tmp_path, "ab")
    shutil.rmtree(solve(run, tmp_path / "out", [1, 1], stores, snapshot_every_steps=0))
    out = solve(run, tmp_path / "out", [1, 1], stores, archive=str(tmp_path / "own"))
    results = exact_outputs(out)
    for store in stores:
        shutil.rmtree(store)
    refusal(start(run, out, [1, 1], stores))
    assert exact_outputs(out) == results


@declared(SBX_FOLDER="moved")
def test_a_trial_in_the_archive_does_not_hide_the_run_that_is_further(tmp_path: Path) -> None:
    run = write_run(tmp_path, small_shot(**SAVING))
    stores, archive = stores_in(tmp_path, "ab"), str(tmp_path / "archive")
    solve(run, tmp_path / "real", [1, 1], stores, steps=60, archive=archive)
    solve(run, tmp_path / "real", [1, 1], stores)
    trial = solve(run, tmp_path / "trial", [1, 1], stores_in(tmp_path, "cd"), steps=70,
                  archive=archive)
    assert summary(trial)["first_step"] == 60
    printed = subprocess.check_output(["sbx", "export", *map(str, stores), archive, "--json",
                                       "--out", str(tmp_path / "state.npy")])
    assert json.loads(printed)["step"] == 130


def test_snapshots_of_a_pass_that_was_given_up_are_set_aside(tmp_path: Path) -> None:
    run = write_run(tmp_path, small_shot(compress="always", **SAVING))
    out = solve(run, tmp_path / "out", [1, 1], steps=110, tolerance=0.1)
    noisy = (out / "state_110.npy").read_bytes()
    solve(run, out, [1, 1], tolerance=1e-4)
    assert summary(out)["steps_given_up"] > 0
    assert {path.name for path in out.glob("state_*")} == {f"state_{n}.npy" for n in (50, 100, 130)}
    assert (out / "superseded/state_110.npy").read_bytes() == noisy


def test_the_last_snapshot_waits_for_the_verdict(tmp_path: Path) -> None:
    run = write_run(tmp_path, small_shot(compress="always", **SAVING))
    out = solve(run, tmp_path / "out", [1, 1], steps=110, tolerance=0.1)
    solve(run, out, [1, 1], tolerance=1e-4)
    assert summary(out)["steps_given_up"] > 0
    assert summary(out)["verdict"] != "pending"
    assert {path.name for path in (out / "superseded").glob("state_*")} == {
        f"state_{n}.npy" for n in (50, 100, 110)}


def test_snapshots_of_another_problem_are_set_aside(tmp_path: Path) -> None:
    run = write_run(tmp_path, small_shot(snapshot_every_steps=50))
    out = solve(run, tmp_path / "out", [2], stores_in(tmp_path, "a"), dt_s=0.001,
                snapshot_every_steps=60)
    others = {name: (out / name).read_bytes()
              for name in ("state_60.npy", "state_120.npy", "summary.json", "traces.npy",
                           "traces.sgy")}
    solve(run, out, [2], stores_in(tmp_path, "b"))
    assert_same_results(out, solve(run, tmp_path / "truth", [2]))
    assert {path.name: path.read_bytes() for path in (out / "superseded").iterdir()} == others


def test_a_snapshot_too_large_for_one_file_is_written_in_parts(tmp_path: Path) -> None:
    run = write_run(tmp_path, small_shot(snapshot_file_limit_gb=1e-5, **SAVING))
    solve(run, tmp_path / "out", [2, 2], steps=100, layout="pencils")
    (tmp_path / "out/state_50.json").unlink()
    shutil.rmtree(tmp_path / "out/.progress")
    out = solve(run, tmp_path / "out", [2, 1])
    truth = solve(run, tmp_path / "truth", [1, 1], snapshot_file_limit_gb=1)
    assert len(list(out.glob("state_*.parts"))) == 3 and not list(out.glob("state_*.npy"))
    for step in (50, 100, 130):
        listed = json.loads((out / f"state_{step}.json").read_text())
        whole = np.full([2, *listed["grid"]], np.nan, np.float32)
        for part in listed["parts"]:
            values = np.load(out / part["file"])
            (x, y, z), (_, nx, ny, nz) = part["origin"], values.shape
            whole[:, x:x + nx, y:y + ny, z:z + nz] = values
        assert np.array_equal(whole, np.load(truth / f"state_{step}.npy"))
        writers = ["m0", "m0", "m1"] if step != 100 else ["m0", "m0", "m1", "m1"]
        assert [part["machine"] for part in listed["parts"]] == writers


@pytest.mark.parametrize("error", ["EIO", "ESTALE", "ESHUTDOWN"])
def test_a_lost_mount_is_the_machines_fault(tmp_path: Path, error: str) -> None:
    (tmp_path / "lost.c").write_text(f"""#include <errno.h>
        #include <string.h>
        int mkdirat(int, const char*, unsigned);
        int mkdir(const char* path, unsigned mode) {{
          return strstr(path, ".staging-") ? errno = {error}, -1 : mkdirat(-100, path, mode);
        }}""")
    subprocess.check_call(["cc", "-shared", "-fPIC", "lost.c", "-o", "lost.so"], cwd=tmp_path)
    result = mpirun(["env", f"LD_PRELOAD={tmp_path}/lost.so", BUILD / "bin/sbx-wave",
                     write_run(tmp_path, small_shot()), "--out", tmp_path / "out"], (1,), HALTED)
    assert "cannot write in --out" in result.stderr


def test_a_stale_mount_is_not_taken_for_another_job(tmp_path: Path) -> None:
    (tmp_path / "stale.c").write_text(f"""#include <errno.h>
        #include <string.h>
        #include <sys/syscall.h>
        long syscall(long, ...);
        static int is_stale;
        int openat(int at, const char* path, int flags, unsigned mode) {{
          if (is_stale && strstr(path, "{tmp_path}")) return errno = ESTALE, -1;
          return syscall(SYS_openat, at, path, flags, mode);
        }}
        int open(const char* path, int flags, unsigned mode) {{
          is_stale |= strstr(path, ".staging-") && strstr(path, "traces");
          return openat(-100, path, flags, mode);
        }}""")
    subprocess.check_call(["cc", "-shared", "-fPIC", "stale.c", "-o", "stale.so"], cwd=tmp_path)
    mpirun(["env", f"LD_PRELOAD={tmp_path}/stale.so", BUILD / "bin/sbx-wave",
            write_run(tmp_path, small_shot()), "--out", tmp_path / "out"], (1,), HALTED)


def test_each_folder_of_parts_lies_beside_its_list(tmp_path: Path) -> None:
    run = write_run(tmp_path, small_shot(snapshot_file_limit_gb=1e-5, **SAVING))
    out = tmp_path / "out"

    def values(folder: Path) -> dict[str, bytes]:
        named = [part["file"] for file in folder.glob("state_*.json")
                 for part in json.loads(file.read_text())["parts"]]
        assert {folder / name for name in named} == {*folder.glob("*.parts/*")}
        return {name: (folder / name).read_bytes() for name in named}

    solve(run, out, [1, 1], compress="always")
    lossy = values(out)
    (out / "state_50.cut-off.parts").mkdir()
    (out / "state_50.cut-off.parts/0.npy").touch()
    solve(run, out, [1, 1], compress="off")
    assert len(lossy) == len(values(out)) == 6 and values(out / "superseded") == lossy
    exact = values(out)
    solve(run, out, [1, 1], compress="off", snapshot_file_limit_gb=1)
    assert values(out) == {} and values(out / "superseded") == exact


@pytest.mark.parametrize("name", ["state_130.json", "speeds.npy"])
def test_a_stale_file_halts_the_start_and_costs_no_part(tmp_path: Path, name: str) -> None:
    (tmp_path / "stale.c").write_text(f"""#include <errno.h>
        #include <string.h>
        int openat(int, const char*, int, ...);
        int open(const char* path, int flags, unsigned mode) {{
          return strstr(path, "{name}") && !strstr(path, ".staging-")
              ? errno = ESTALE, -1 : openat(-100, path, flags, mode);
        }}""")
    subprocess.check_call(["cc", "-shared", "-fPIC", "stale.c", "-o", "stale.so"], cwd=tmp_path)
    shot = small_shot(snapshot_file_limit_gb=1e-5, snapshot_every_steps=130, checkpoint_copies=1)
    np.save(tmp_path / "speeds.npy", np.full(shot["grid"], 1500, np.float32))
    run = write_run(tmp_path, shot | {"model": {"file": "speeds.npy"}})
    mpirun(["env", f"LD_PRELOAD={tmp_path}/stale.so", BUILD / "bin/sbx-wave", run, "--out",
            tmp_path / "out"], (1,), HALTED)
    assert len(list(tmp_path.glob("out/*.parts/*"))) == len(list(tmp_path.glob("out/state*.json")))


@pytest.mark.parametrize("limit_gb", [1, 1e-5], ids=["whole", "in_parts"])
def test_only_results_that_are_missing_or_changed_are_written_again(tmp_path: Path,
                                                                    limit_gb: float) -> None:
    run = write_run(tmp_path, small_shot(snapshot_file_limit_gb=limit_gb, **SAVING))
    out = solve(run, tmp_path / "out", [1, 1])
    truth = exact_outputs(out)

    def times() -> dict[str, int]:
        files = (*out.glob("traces.*"), *out.glob("state_*.npy"), *out.glob("state_*.json"))
        return {path.stem if "state" in path.name else path.name: path.stat().st_mtime_ns
                for path in files}

    before = times()
    (out / "traces.sgy").unlink()
    file = "state_{}.npy" if limit_gb == 1 else "state_{}.*.parts/1.npy"
    next(out.glob(file.format(50))).write_text("cut")
    np.load(next(out.glob(file.format(100))), mmap_mode="r+")[...] *= 2
    solve(run, out, [2, 1])
    assert exact_outputs(out) == truth
    assert {name for name, at in times().items() if at != before[name]} == {"traces.sgy",
                                                                            "state_50", "state_100"}


def test_a_receipt_does_not_hold_for_the_steps_of_another_store(tmp_path: Path) -> None:
    run = write_run(tmp_path, small_shot(**SAVING))
    stores = stores_in(tmp_path, "ab")
    first = exact_outputs(solve(run, tmp_path / "first", [1, 1], stores))
    out = solve(run, tmp_path / "out", [1, 1], compress="always", tolerance=0.1)
    assert exact_outputs(out)["state_50.npy"] != first["state_50.npy"]
    for marked in (out, tmp_path / "first"):
        shutil.rmtree(marked / ".sbx")
    assert exact_outputs(solve(run, out, [1, 1], stores)) == first


def test_an_unfinished_extension_has_no_summary(tmp_path: Path) -> None:
    run = write_run(tmp_path, small_shot(checkpoint_every_s=600))
    out = solve(run, tmp_path / "out", [1, 1])
    refusal(start(run, out, [1, 1], steps=100))
    assert summary(out)["steps"] == 130 and not (out / "UNFINISHED.txt").exists()
    wait(start(run, out, [1, 1], steps=1_000_000, wall_time_limit_s=0.001), RUN_AGAIN)
    assert not (out / "summary.json").exists()
    assert "not the results of a finished run" in (out / "UNFINISHED.txt").read_text()
    assert summary(out / "superseded")["steps"] == 130


@pytest.mark.parametrize("every_steps", [40, 0], ids=["saving", "not_saving"])
def test_a_finished_run_that_is_asked_for_snapshots_writes_the_last(tmp_path: Path,
                                                                    every_steps: int) -> None:
    run = write_run(tmp_path, small_shot(checkpoint_every_steps=40, snapshot_every_steps=1000))
    out = solve(run, tmp_path / "out", [1, 1], snapshot_every_steps=0)
    truth = solve(run, tmp_path / "truth", [1])
    for ranks in ([2, 1], [1, 1]):
        solve(run, out, ranks, checkpoint_every_steps=every_steps)
        assert_same_results(out, truth)
        assert (summary(out)["first_step"], summary(out)["snapshot_steps"]) == (130, [130])
        (out / "state_130.npy").unlink()


def test_a_finished_run_that_is_given_a_bound_stores_its_last_frame(tmp_path: Path) -> None:
    run = write_run(tmp_path, small_shot(**SAVING))
    out = solve(run, tmp_path / "out", [1, 1])
    truth = exact_outputs(out)
    for ranks in ([2, 1], [1, 1]):
        solve(run, out, ranks, snapshot_bound=0)
        subprocess.run(["sbx", "export", out, "--item=u", "--out", tmp_path / "u.npy"], check=True)
        assert np.array_equal(np.load(tmp_path / "u.npy"), np.load(out / "state_130.npy")[:1])
        assert exact_outputs(out) == truth and summary(out)["snapshot_steps"] == [50, 100, 130]


def test_a_failure_on_one_rank_ends_the_job(tmp_path: Path) -> None:
    (tmp_path / "out/state_50.npy/in the way").mkdir(parents=True)
    run = write_run(tmp_path, small_shot(snapshot_every_steps=50))
    assert "state_50.npy" in refusal(start(run, tmp_path / "out", [2, 1]), HALTED)


def test_a_job_that_was_replaced_ends_as_fenced(tmp_path: Path) -> None:
    run = write_run(tmp_path, small_shot(steps=10_000_000, snapshot_every_steps=2000))
    out = tmp_path / "out"
    old = start(run, out, [2])
    while not (out / "state_2000.npy").exists():
        assert old.poll() is None
        time.sleep(0.01)
    solve(run, out, [1], steps=10)
    assert "taken over" in refusal(old, FENCED)
    assert summary(out)["steps"] == 10


def test_an_overflow_is_reported(tmp_path: Path) -> None:
    source = {**small_shot()["sources"][0], "amplitude": 1e60}
    run = write_run(tmp_path, small_shot(sources=[source]))
    assert "overflowed" in wait(start(run, tmp_path / "out", [2]), 64)


def test_segyio_reads_the_traces_and_their_geometry(tmp_path: Path) -> None:
    keys = small_shot()
    out = solve(write_run(tmp_path, keys), tmp_path / "out", [3])
    field = segyio.TraceField
    with segyio.open(out / "traces.sgy") as file:
        assert np.array_equal(file.trace.raw[:].T[1:], np.load(out / "traces.npy"))
        assert not file.trace.raw[:][:, 0].any() and file.samples[0] == 0
        assert segyio.dt(file) == 1500
        for header, (x, y, z) in zip(file.header, keys["receivers_m"], strict=True):
            divisor = -header[field.SourceGroupScalar]
            metres = {key: value / divisor for key, value in header.items()}
            assert (metres[field.GroupX], metres[field.GroupY]) == (x, y)
            assert metres[field.ReceiverGroupElevation] == -z
            assert (metres[field.SourceX], metres[field.SourceDepth]) == (100, 90)


@pytest.mark.parametrize("amplitude, remark", [(1e60, "clipped"), (1e-60, "rounded to few bits")])
def test_traces_beyond_float32_are_reported(tmp_path: Path, amplitude: float, remark: str) -> None:
    keys = small_shot(precision="float64")
    keys["sources"][0]["amplitude"] = amplitude
    process = start(write_run(tmp_path, keys), tmp_path / "out", [2])
    assert f"traces.sgy was {remark}" in process.communicate(timeout=300)[0]
    assert process.returncode == 0
    with segyio.open(tmp_path / "out/traces.sgy") as file:
        assert remark.encode() in file.text[0]
        assert np.isfinite(file.trace.raw[:]).all()


def test_thousands_of_long_traces_keep_their_order(tmp_path: Path) -> None:
    keys = small_shot(steps=3000, precision="float64")
    few = solve(write_run(tmp_path, keys), tmp_path / "few", [1])
    run = write_run(tmp_path, {**keys, "receivers_m": keys["receivers_m"][:3] * 400})
    many = solve(run, tmp_path / "many", [3])
    expected = np.tile(np.load(few / "traces.npy")[:, :3], 400)
    assert np.array_equal(np.load(many / "traces.npy"), expected)


def test_a_run_needs_no_source_or_receiver(tmp_path: Path) -> None:
    run = write_run(tmp_path, small_shot(sources=[], receivers_m=[], compress="always", steps=1))
    out = solve(run, tmp_path / "out", [1, 1])
    assert np.load(out / "traces.npy").shape == (1, 0)
    assert energies(out / "energy.csv").tolist() == [[1, 0]]
    assert {"steps", "wall_s", "step_s_p50", "step_s_p99", "last_quarter_s", "bytes_raw",
            "bytes_sent", "error_estimate", "peak_rss_bytes", "checkpoint_ratio",
            "restarts"} <= summary(out).keys()


@needs_open_mpi
def test_a_job_is_not_fenced_by_a_clear_out_of_empty_folders(tmp_path: Path) -> None:
    run = write_run(tmp_path, small_shot(steps=300_000, checkpoint_every_s=600))
    out = tmp_path / "out"
    job = start(run, out, [1])
    while not (out / "UNFINISHED.txt").exists():
        assert job.poll() is None
        time.sleep(0.01)
    subprocess.run(["find", out, "-type", "d", "-empty", "-delete"], check=False)
    job.send_signal(signal.SIGUSR1)
    wait(job, RUN_AGAIN)


@pytest.mark.parametrize("ranks", [[1, 1], [2, 2]])
def test_a_row_of_energy_just_after_a_resume_takes_no_laplacian(
        tmp_path: Path, ranks: list[int], monkeypatch: pytest.MonkeyPatch) -> None:
    run = write_run(tmp_path, small_shot(compress="always", budget_steps=50_000))
    out = solve(run, tmp_path / "out", [1, 1], steps=98, checkpoint_every_steps=97)
    lose_the_result(out)
    whole = solve(run, tmp_path / "whole", [1], compress="off")
    monkeypatch.setenv("SBX_STAGES", str(tmp_path))
    assert summary(solve(run, out, ranks, checkpoint_every_s=600))["first_step"] == 97
    with open(tmp_path / "stages-0.csv") as stages:
        sent = {int(row["step"]): int(row["bytes_raw"]) for row in csv.DictReader(stages)}
    assert sent[100] == sent[101] > 0
    np.testing.assert_allclose(energies(out / "energy.csv"), energies(whole / "energy.csv"), 1e-3)
