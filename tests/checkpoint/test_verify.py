"""`verify` reads every store that it is given, and passes no run that has lost something."""
import shutil
import subprocess
from pathlib import Path

from tests.checkpoint.folders import COUNTER, exported, start
from tests.checkpoint.test_readers import exported_step, made, sbx, site, stores_in
from tests.support.mpirun import declared
from tests.wave import solver

__all__ = ["made", "site"]


def solve(site: Path, out: str, stores: str, machines: int = 3, **keys: object) -> None:
    solver.solve(site / "run.toml", site / out, [1] * machines, stores_in(site / stores), **keys)


def cut_pieces(folder: Path) -> None:
    for piece in folder.glob("**/*.piece"):
        piece.write_bytes(b"cut")


def test_a_store_that_was_restored_from_beside_it_is_read(site: Path) -> None:
    shutil.move("local/m0", "local/backup")
    shutil.copytree("local/backup", "local/m0")
    sbx("verify", "local")
    cut_pieces(site / "local/m0")
    sbx("verify", "local", code=1)


def test_a_folders_copies_are_all_read(site: Path) -> None:
    shutil.copytree("local", "backup")
    shutil.copytree("out/archive", "out/2027")
    sbx("verify", ".", "--folder", "out")
    cut_pieces(site / "local")
    sbx("verify", ".", "--folder", "out", code=1)
    cut_pieces(site / "out/archive")
    sbx("verify", "out", "--folder", "out", code=1)


def test_a_folder_called_runs_is_no_machines_store(site: Path) -> None:
    shutil.copytree("local/m0", "project/runs/shot/m0")
    sbx("verify", "project/runs/shot/m0")
    sbx("verify", "project", code=1)


def test_an_archive_must_still_have_what_it_was_given(site: Path) -> None:
    archive = site / "lab/archive"
    solve(site, "shot", "lab/stores", steps=10, archive=str(archive))
    shutil.copytree(archive, "old")
    solve(site, "shot", "lab/stores", steps=20, archive=str(archive))
    sbx("verify", "lab")
    sbx("verify", "shot", archive)
    assert "later save" in sbx("verify", "shot", "old", code=1)["fault"]
    assert "lost its last" in sbx("verify", "lab/stores", "old", code=1)["fault"]
    shutil.rmtree(archive)
    assert "is gone" in sbx("verify", "lab", code=1)["fault"]
    sbx("verify", "lab/stores")


def test_copies_that_were_raised_stay_raised(site: Path) -> None:
    for copies in 1, 2:
        solve(site, "shot", "stores", steps=10, snapshot_every_steps=0, checkpoint_copies=copies)
    sbx("verify", "stores")
    shutil.rmtree("stores/m1")
    assert sbx("verify", "stores", code=1)["fault"] == "too few copies"


def test_a_backup_that_became_a_machine_is_one(site: Path) -> None:
    solve(site, "shot", "stores", steps=10)
    shutil.copytree("stores/m2", "stores/m3")
    solve(site, "shot", "stores", machines=4, steps=20)
    assert len(sbx("verify", "stores")["stores"]) == 4
    assert exported_step("stores") == 20


def test_a_folders_last_name_picks_its_present_run(site: Path) -> None:
    solve(site, "survey/shot", "stores", steps=20)
    shutil.rmtree("survey/shot")
    solve(site, "survey/shot", "stores", steps=10)
    assert exported_step("stores", "--folder", "shot") == 10


def test_a_copy_that_cannot_be_read_is_damaged(site: Path) -> None:
    for piece in list(site.glob("local/m0/**/*.piece")):
        piece.unlink()
        piece.symlink_to(piece.name)
    assert exported_step("local") == 20
    assert sbx("verify", "local", code=1)["fault"] == "files are damaged"


def test_a_shot_that_has_not_saved_yet_fails_no_survey(site: Path) -> None:
    solve(site, "new", "local", steps=5, snapshot_every_steps=0, checkpoint_every_steps=0)
    assert len(sbx("verify", "local")["runs"]) == 2
    sbx("verify", "local", "--folder", "new", code=1)


def test_the_archive_of_a_shot_that_has_not_saved_yet_fails_no_survey(site: Path) -> None:
    start(COUNTER, site, "old", 5, -1, "checkpoint_archive=archives/old")
    start(COUNTER, site, "new", 9, 0, "checkpoint_archive=archives/new")
    assert len(sbx("verify", "archives")["runs"]) == 2
    sbx("verify", "old", "new", "archives")
    start(COUNTER, site, "new", 9, -1, "checkpoint_archive=archives/new")
    for file in site.glob("archives/new/checkpoints/*/*.*"):
        file.unlink()
    sbx("verify", "archives", code=1)


def test_a_pass_with_checkpoints_off_replaces_the_stored_result(site: Path) -> None:
    def result(out: str, **keys: object) -> bytes:
        solve(site, out, f"of-{out}", 3, **keys)
        exported_step(f"of-{out}")
        return Path("exported.npy").read_bytes()

    solver.write_run(site, solver.small_shot(grid=[32, 24, 24]))
    exact = result("exact", checkpoint_every_steps=200)
    assert result("shot", checkpoint_every_steps=200, compress="always", tolerance=0.02) != exact
    assert result("shot") == exact


def test_status_forgets_the_nodes_of_an_earlier_job(site: Path) -> None:
    subprocess.run(["sbx", "run", "--machines=1", "--ranks=1", "--store=stores", "--", "sbx-wave",
                    "run.toml", "--out=shot", "--set=checkpoint_copies=1", "--set=steps=10"],
                   check=True, stdin=subprocess.DEVNULL)
    assert sbx("status", "stores")[0]["state"] == "finished"
    solver.solve(site / "run.toml", site / "shot", [1], [site / "stores/machine0"], steps=20,
                 checkpoint_copies=1)
    assert sbx("status", "stores")[0]["state"] == "no node"
    subprocess.run(["sbx", "run", "--machines=1", "--ranks=1", "--store=stores", "--max-failures=1",
                    "--", "false"], stdin=subprocess.DEVNULL)
    assert sbx("status", "stores")[0]["state"] == "failed"


def test_the_tools_see_events_that_follow_the_zeros_of_a_power_cut(site: Path) -> None:
    solve(site, "shot", "stores", steps=10)
    before = sbx("status", "stores")
    for log in site.glob("stores/**/events.jsonl"):
        log.write_bytes(b"".join(bytes(30) + line for line in log.read_bytes().splitlines(True)))
    assert [one["saved_step"] for one in sbx("status", "stores")] == [10] * len(before)


def test_the_roster_of_a_machine_that_has_left_does_not_count(site: Path) -> None:
    solve(site, "shot", "stores", steps=10)
    next(site.glob("stores/m2/**/roster")).write_bytes(b"cut")
    sbx("verify", "stores", code=1)
    solve(site, "shot", "stores", machines=2, steps=20)
    sbx("verify", "stores")


def test_a_run_that_was_set_aside_in_its_archive_is_read(site: Path) -> None:
    def extend(out: str, steps: int) -> Path:
        return solver.solve(site / "run.toml", site / out, [1, 1], steps=steps, archive="archive")

    shutil.copytree(extend("shot", 10), "copy")
    extend("copy", 20)
    extend("shot", 30)
    sbx("verify", "shot", "archive")
    cut_pieces(site / "archive/earlier")
    sbx("verify", "shot", "archive", code=1)


def test_a_folder_that_fetches_its_result_from_the_archive_is_that_runs(site: Path) -> None:
    for lost in ["stores", "shot"], ["stores"]:
        start(COUNTER, site, "shot", 5, -1, "checkpoint_archive=tape", "checkpoint_fingerprint=a")
        for folder in lost:
            shutil.rmtree(folder)
    assert exported(site, "shot", stores=".").max() == 5


@declared(SBX_FOLDER="moved")
def test_a_moved_folder_that_is_stopped_as_it_opens_keeps_its_archive(site: Path) -> None:
    options = "checkpoint_archive=tape", "checkpoint_fingerprint=a"
    start(COUNTER, site, "old", 5, -1, *options)
    shutil.copytree("old", "new")
    shutil.rmtree("old")
    stopped = COUNTER.replace("solve_until", "os.kill(os.getpid(), signal.SIGUSR1); solve_until")
    start(stopped.replace("del frames", "run.heed_stop(); del frames"), site, "new", 5, -1,
          *options, code=75)
    start(COUNTER, site, "new", 9, -1, *options)
    assert exported(site, "tape", stores="tape").max() == 9
