"""Which run the tools read, and what `verify` calls whole."""
import fcntl
import json
import os
import random
import shutil
import subprocess
from pathlib import Path
from typing import Any

import pytest

from tests.support.mpirun import declared
from tests.wave import solver

KEYS = solver.small_shot(checkpoint_every_steps=10, checkpoint_copies=2, snapshot_every_steps=10,
                         snapshot_bound=1e-3)
MACHINES = [f"m{number}" for number in range(4)]


@pytest.fixture(scope="module")
def made(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """`out` has its stores in `local`, and an archive inside it. `own` has its stores inside."""
    folder = tmp_path_factory.mktemp("made")
    run_file = solver.write_run(folder, KEYS)
    solver.solve(run_file, folder / "out", [1] * 4, stores_in(folder / "local"), steps=20,
                 archive=str(folder / "out/archive"))
    solver.solve(run_file, folder / "own", [1] * 4, steps=20, checkpoint_copies=3)
    return folder


@pytest.fixture
def site(made: Path, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    shutil.copytree(made, tmp_path, dirs_exist_ok=True)
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("SBX_HOLDER_WAIT_S", "0.1")
    return tmp_path


def stores_in(folder: Path) -> list[Path]:
    return [folder / name for name in MACHINES]


def sbx(*arguments: object, code: int = 0) -> Any:
    result = subprocess.run(["sbx", *map(str, arguments), "--json"], capture_output=True, text=True)
    assert result.returncode == code, result.stdout + result.stderr
    return json.loads(result.stdout) if result.stdout else result.stderr


def exported_step(*arguments: object) -> int:
    return int(sbx("export", *arguments, "--out", "exported.npy")["step"])


def delete(folder: Path, pattern: str) -> None:
    files = list(folder.glob(pattern))
    assert files
    for file in files:
        file.unlink()


def test_an_earlier_run_with_the_folders_name_is_another_run(site: Path) -> None:
    for store in stores_in(site / "local"):
        (store / "folders").write_text(f"{site / 'out'}\n")
    (site / "out").rename("old")
    solver.solve(site / "run.toml", site / "out", [1, 1], stores_in(site / "new"), steps=5)
    assert exported_step("local", "new", "--folder", "out") == 5
    assert exported_step("local", "new", "--folder", "old") == 20
    assert "no run with" in sbx("export", "local", "--folder=out", "-o", "u.npy", code=64)
    assert "hold 2 runs" in sbx("export", "local", "new", "-o", "u.npy", code=64)
    delete(site, "new/**/*.piece")
    sbx("verify", "local", "new", code=1)


def test_a_copy_of_an_output_folder_is_another_run(site: Path) -> None:
    shutil.copytree("own", "backup")
    solver.solve(site / "run.toml", site / "own", [1] * 4, steps=30)
    assert [exported_step(".", "--folder", name) for name in ("own", "backup")] == [30, 20]
    delete(site, "backup/**/*.piece")
    sbx("verify", ".", "--folder", "backup", code=1)
    sbx("verify", ".", "--folder", "own")


def test_a_backup_or_an_archive_is_no_second_machine(site: Path) -> None:
    shutil.copytree("local", "backup")
    assert [run["ok"] for run in sbx("verify", "local", "backup")["runs"]] == [True, True]
    delete(site, "local/m0/**/*.piece")
    sbx("verify", "local", "backup", code=1)
    assert sbx("verify", "local", "out", code=1)["fault"] == "too few copies"
    assert sbx("ls", "local", "out")["checkpoints"][0]["copies"] == 1


def test_a_backup_is_not_taken_for_its_original(site: Path) -> None:
    original = site / "local/m0/checkpoints"
    copy = shutil.copytree(site / "local/m0", site / "local/backup") / "checkpoints"
    while copy.stat().st_ctime_ns <= original.stat().st_ctime_ns:  # The clock may be coarse.
        copy.touch()
    sbx("verify", "local")
    delete(site, "local/m0/**/*.piece")
    sbx("verify", "local", code=1)


def test_stores_on_mounts_of_their_machines_stay_one_run(site: Path) -> None:
    for name in MACHINES:
        (site / "mounts" / name).mkdir(parents=True)
        for file in ("folders", "tenants"):
            (site / "local" / name / file).unlink()
        shutil.move(site / "local" / name, site / "mounts" / name / "store-shot")
    shutil.copytree("mounts", "backup")
    shutil.copytree("mounts/m1/store-shot", "mounts/m1/store-shot.bak")
    assert exported_step("mounts") == 20
    assert [len(run["stores"]) for run in sbx("verify", "mounts", "backup")["runs"]] == [4, 4]
    delete(site, "mounts/m1/store-shot/**/*.piece")
    assert sbx("verify", "mounts", code=1)["fault"] == "too few copies"


def test_an_archive_that_a_purge_has_emptied_fails(site: Path) -> None:
    delete(site, "out/archive/checkpoints/*/*")
    assert sbx("verify", "local", "out/archive", code=1)["fault"] == "the archive has no checkpoint"
    runs = sbx("verify", "out/archive", "own", code=1)["runs"]
    assert sorted(run["ok"] for run in runs) == [False, True]


def test_archives_without_marks_are_told_apart(site: Path) -> None:
    solver.solve(site / "run.toml", site / "own", [1] * 4, steps=30, archive=str(site / "all/b"))
    shutil.move("out/archive", "all/a")
    delete(site, "all/**/mark")  # As 0.3 left an archive that was made after the run's end.
    assert [exported_step("all", "--folder", f"all/{name}") for name in "ab"] == [20, 30]
    assert "no run with" in sbx("export", "all/b", "--folder=all/a", "-o", "u.npy", code=64)


@declared(SBX_FOLDER="copied")
def test_the_archives_of_a_run_and_its_branch_are_two_runs(site: Path) -> None:
    def solve(out: str, steps: int) -> None:
        solver.solve(site / "run.toml", site / out, [1, 1], stores_in(site / "new"), steps=steps,
                     archive=str(site / "all" / out))

    solve("original", 10)
    shutil.copytree("original", "branch")
    solve("branch", 20)
    solve("original", 30)
    assert "hold 2 runs" in sbx("export", "all", "-o", "u.npy", code=64)
    assert exported_step("all", "--folder", "branch") == 20


@declared(SBX_FOLDER="copied")
def test_a_copy_that_goes_on_from_its_archive_is_not_its_moved_original(site: Path) -> None:
    def solve(out: str, steps: int) -> Path:
        return solver.solve(site / "run.toml", site / out, [1, 1], stores_in(site / "all" / out),
                            steps=steps, archive=str(site / out / "archive"))

    shutil.copytree(solve("shot", 10), "trial")
    (site / "shot").rename("done")
    assert solver.summary(solve("trial", 20))["first_step"] == 10
    assert [exported_step("all", "--folder", name) for name in ("done", "trial")] == [10, 20]
    shutil.rmtree("all/trial")
    assert solver.summary(solve("trial", 30))["first_step"] == 20


def test_an_export_goes_through_a_link_and_into_a_pipe(site: Path) -> None:
    exported_step("own")
    array = Path("exported.npy").read_bytes()
    link, target, pipe = site / "own/link.npy", site / "own/target.npy", site / "pipe"
    link.symlink_to(target.name)
    for _ in ("with no target", "with one"):
        sbx("export", "own", "--out", link)
        assert link.is_symlink() and target.read_bytes() == array
        target.write_text("an earlier export")
    os.mkfifo(pipe)
    end = os.open(pipe, os.O_RDONLY | os.O_NONBLOCK)
    fcntl.fcntl(end, fcntl.F_SETPIPE_SZ, len(array))
    sbx("export", "own", "--out", pipe)
    with open(end, "rb") as reader:
        assert pipe.is_fifo() and reader.read() == array


@pytest.mark.parametrize("lost", ["mark", "roster"])
def test_an_archive_must_be_whole_by_itself(site: Path, lost: str) -> None:
    delete(site, f"out/archive/**/{lost}")
    for paths in (["out"], ["out/archive"], ["out", "local"]):
        sbx("verify", *paths)
    delete(site, "out/archive/**/*step20-rank1.piece")
    for paths in (["out"], ["out/archive"], ["out", "local"]):
        assert sbx("verify", *paths, code=1)["fault"] == "the archive lacks files"


@declared(SBX_FOLDER="moved")
def test_an_archive_whose_mark_is_ahead_is_sound(site: Path) -> None:
    shutil.copytree("out/archive", "behind")
    solver.solve(site / "run.toml", site / "out", [1, 1], steps=30,
                 archive=str(site / "out/archive"))
    shutil.copy(next(site.glob("out/archive/*/*/mark")), next(site.glob("behind/**/mark")))
    assert [one["archived"] for one in sbx("verify", "behind")["checkpoints"]] == [False, True]


@pytest.mark.parametrize("lost", ["*-step0-*.piece", "*-step20.manifest"])
def test_one_machine_must_have_what_was_written_there(site: Path, lost: str) -> None:
    for store in stores_in(site / "local") + sorted(site.glob("own/store-*")):
        sbx("verify", store)
        delete(store, f"**/{lost}")
        sbx("verify", store, code=1)


@pytest.mark.parametrize("folder, lost", [("own", "store-m1/**/*.piece"),
                                          ("local", "m[12]/**/*.manifest"),
                                          ("local", "m[12]/**/*.list")])
def test_every_file_must_have_all_its_copies(site: Path, folder: str, lost: str) -> None:
    sbx("verify", folder)
    delete(site / folder, lost)
    assert sbx("verify", folder, code=1)["fault"] == "too few copies"


def test_runs_are_found_at_any_depth(site: Path) -> None:
    deep = site / "out/checkpoints/shot0/forward"
    deep.parent.mkdir(parents=True)
    shutil.move("own", deep)
    (deep / "loop").symlink_to(site)
    assert len(sbx("verify", "out")["runs"]) == 2
    delete(deep, "store-*/**/*.piece")
    sbx("verify", "out", code=1)


@pytest.mark.parametrize("seed", range(4))
@declared(SBX_FOLDER="moved")
def test_what_passes_can_be_resumed(site: Path, seed: int) -> None:
    """Each file that may go without `verify` failing does go."""
    archive = site / "out/archive"
    place = archive if seed % 2 else site / "local"
    files = sorted(place.glob("**/checkpoints/*/*"), key=lambda file: file.name[-24:])
    for file in random.Random(seed).sample(files, min(len(files), 25)):
        file.rename("aside")
        if subprocess.run(["sbx", "verify", place], capture_output=True).returncode != 0:
            Path("aside").rename(file)
    if place == archive:
        shutil.rmtree("local")
    keys = {"archive": str(archive)} if place == archive else {}
    start = solver.start(site / "run.toml", site / "out", [1] * 4, stores_in(site / "local"),
                         steps=25, **keys)
    assert "resuming from the checkpoint of step 20" in solver.wait(start)


@pytest.mark.parametrize("options", [[], ["--format", "hdf5", "--json"]], ids=["npy", "hdf5"])
def test_an_export_to_the_standard_output_has_only_the_array(site: Path,
                                                             options: list[str]) -> None:
    command = ["sbx", "export", "own", *options, "--out"]
    subprocess.run([*command, "file"], check=True)
    piped, whole = subprocess.check_output([*command, "/dev/stdout"]), (site / "file").read_bytes()
    assert len(piped) == len(whole) and (piped[:8], piped[-99:]) == (whole[:8], whole[-99:])


def test_an_export_is_what_its_name_says(site: Path) -> None:
    for name, magic in ("u.npy", b"\x93NUMPY"), ("u.H5", b"\x89HDF"), ("u.hdf5", b"\x89HDF"):
        sbx("export", "own", "--out", name)
        assert (site / name).read_bytes().startswith(magic)
    for name in "v.csv", "v.vtk", "v.npy.gz":
        assert ".npy, .h5, .nc, .xdmf or .sgy" in sbx("export", "own", "--out", name, code=64)
    assert "cannot hold npy" in sbx("export", "own", "--out", "v.h5", "--format", "npy", code=64)
    assert not list(site.glob("v.*"))
