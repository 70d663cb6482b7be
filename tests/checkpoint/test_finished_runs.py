"""A result gives way only to its own folder's next result, or to further steps."""
import json
import shutil
import subprocess
from pathlib import Path

import numpy as np
import pytest

from tests.checkpoint.folders import COUNTER, exported, files, fill_disks, sbx, start
from tests.support.mpirun import BUILD, declared, needs_open_mpi, run

pytestmark = needs_open_mpi
# It is dropped at the step that it is given, with the one before saved.
LOSSY = """
    N = 32
    rows = (16 * comm.rank, 0, 0), (16, N, N)
    columns = (0, 16 * comm.rank, 0), (N, 16, N)
    x, y, z = np.ogrid[16 * comm.rank:16 * comm.rank + 16, :N, :N]
    u, lines = np.cos(2 * np.pi * x / N) * np.cos(0.01 * (N * y + z)), np.zeros(columns[1])
    with sbx.exit_on_error():
        run = open_run(os.environ.get("OUT", "out"), tolerance=float(words[0]), compress="always",
                       checkpoint_fingerprint="shot", checkpoint_every_steps=20,
                       checkpoint_archive="archive")
        there = run.plan_transpose(u.dtype, rows, columns)
        back = run.plan_reverse(there)
        run.protect_field("u", u, (N, N, N), rows)
        frames = sbx.Series(run, "frames", u.dtype, (N, N, N), rows)
        def advance(_):
            there.exchange(u, lines)
            back.exchange(np.roll(lines, 1, 0), u)
        def output(n):
            Path("stepped").touch()
            if n % 10 == 0:
                frames.append(n, u)
        solve_until(run, int(words[1]), every=20, has_archive=True, advance=advance,
                    energy=lambda: float(np.sum(u * u)), after_step=output)
        del frames, there, back, run"""
UNARCHIVED = LOSSY.replace('checkpoint_archive="archive"', "checkpoint_copies=2").replace(
    "has_archive=True, ", "")
IN_SEQUENCE = """
    for name, w in ("a", u), ("b", v):
        with sbx.exit_on_error(), open_run(f"{words[0]}/{name}",
                                           checkpoint_fingerprint=name) as run:
            run.protect_field("u", w, *where)
            run.solve(**count(w), last_step=int(words[2]), before_steps=(began := []).append)
        assert began == [int(words[1])]"""


def test_a_result_outlasts_an_unfinished_pass_with_a_lower_tolerance(tmp_path: Path) -> None:
    def results(stores: str = "stores") -> list[bytes]:
        return [exported(tmp_path, "archive" if stores == "archive" else "out", item,
                         stores).tobytes() for item in ("u", "frames")]

    start(LOSSY, tmp_path, 1e-2, -1)
    before = results()
    assert "starts over" in start(LOSSY, tmp_path, 1e-6, 21).stderr
    assert "of step 20" in start(LOSSY, tmp_path, 1e-6, 41).stderr
    assert results() == results("archive") == before

    (tmp_path / "stepped").unlink()
    start(LOSSY, tmp_path, 1e-2, -1)
    assert results() == before and not (tmp_path / "stepped").exists()

    start(LOSSY, tmp_path, 1e-6, -1)
    assert results() == results("archive") != before
    assert len(list(tmp_path.glob("archive/checkpoints/*/*.manifest"))) == 1
    assert not list(tmp_path.glob("stores/*/checkpoints/*/*-step100.manifest"))


@pytest.mark.parametrize("threat", ["more steps", "new folder", "lost disks"])
@declared(SBX_FOLDER="moved")
def test_a_result_that_waits_for_a_new_pass_is_safe(
        tmp_path: Path, monkeypatch: pytest.MonkeyPatch, threat: str) -> None:
    start(UNARCHIVED, tmp_path, 1e-2, -1)
    before = [exported(tmp_path, "out", item).tobytes() for item in ("u", "frames")]
    longer = UNARCHIVED.replace("tolerance=", "steps=200, tolerance=")
    start(longer if threat == "more steps" else UNARCHIVED, tmp_path, 1e-9, 21)
    if threat == "new folder":
        monkeypatch.setenv("OUT", "reference")
        assert "of step 20" in start(UNARCHIVED, tmp_path, 1e-9, -1).stderr
    for machine in (0, 1) if threat == "lost disks" else ():
        shutil.rmtree(tmp_path / f"stores/{machine}")
        start(UNARCHIVED, tmp_path, 1e-9, 20)
    assert [exported(tmp_path, "out", item).tobytes() for item in ("u", "frames")] == before


def test_a_result_gives_way_on_full_disks(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    start(LOSSY, tmp_path, 1e-2, -1)
    start(LOSSY, tmp_path, 1e-6, 21)
    start(LOSSY, tmp_path, 1e-6, 41)
    fill_disks(tmp_path, monkeypatch, [tmp_path / "stores/*/checkpoints/*/*-step100.manifest"])
    assert "gives way" in start(LOSSY, tmp_path, 1e-6, -1).stderr


@pytest.mark.parametrize("doubt", ["second start", "copy", "lost mark"])
@declared(SBX_FOLDER="copied")
def test_a_folder_that_may_be_another_s_does_not_start_over_in_its_store(
        tmp_path: Path, monkeypatch: pytest.MonkeyPatch, doubt: str) -> None:
    start(UNARCHIVED, tmp_path, 1e-2, -1)
    before = exported(tmp_path, "out")
    if doubt == "copy":
        shutil.copytree(tmp_path / "out", tmp_path / "trial")
        monkeypatch.setenv("OUT", "trial")
    (tmp_path / "out").rename(tmp_path / "old")
    if doubt == "second start":
        start(UNARCHIVED, tmp_path, 1e-9, 100)
    if doubt == "lost mark":
        shutil.rmtree(tmp_path / "stores/0")
    start(UNARCHIVED, tmp_path, 1e-9, -1)
    assert (exported(tmp_path, "old") == before).all()


def test_a_result_gives_way_in_a_full_archive(tmp_path: Path,
                                              monkeypatch: pytest.MonkeyPatch) -> None:
    start(LOSSY, tmp_path, 1e-2, -1)
    start(LOSSY, tmp_path, 1e-6, 21)
    fill_disks(tmp_path, monkeypatch, [tmp_path / "archive/checkpoints/*/*-step100.manifest"],
               within="/archive/drafts/")
    start(LOSSY, tmp_path, 1e-6, -1)
    assert (exported(tmp_path, "archive", stores="archive") == exported(tmp_path, "out")).all()


def test_a_stricter_run_in_a_new_folder_leaves_the_archive_alone(
        tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    start(LOSSY, tmp_path, 1e-2, -1)
    before = files(tmp_path / "archive"), exported(tmp_path, "out").tobytes()
    monkeypatch.setenv("OUT", "reference")
    for word, advice in ("", "a new archive"), ("new", "a new archive"), ("copied", "its own"):
        monkeypatch.setenv("SBX_FOLDER", word)
        assert advice in start(LOSSY, tmp_path, 1e-9, -1, code=64).stderr
    monkeypatch.setenv("SBX_FOLDER", "new")
    start(UNARCHIVED, tmp_path, 1e-9, 21)
    assert "archive of its own" in start(LOSSY, tmp_path, 1e-9, -1, code=70).stderr
    assert (files(tmp_path / "archive"), exported(tmp_path, "out").tobytes()) == before


@pytest.mark.parametrize("problem", ["same", "other"])
def test_a_removed_run_does_not_replace_its_successor(tmp_path: Path, problem: str) -> None:
    options = "checkpoint_archive=out/archive", f"checkpoint_fingerprint={problem}"
    start(COUNTER, tmp_path, "out", 50, -1, options[0], "checkpoint_fingerprint=same")
    (tmp_path / "stores").rename(tmp_path / "away")
    shutil.rmtree(tmp_path / "out")
    start(COUNTER, tmp_path, "out", 50, 11, *options)
    shutil.rmtree(tmp_path / "stores")
    (tmp_path / "away").rename(tmp_path / "stores")
    assert "of step 10" in start(COUNTER, tmp_path, "out", 50, 21, *options).stderr
    assert "of step 20" in start(COUNTER, tmp_path, "out", 50, -1, *options).stderr


@pytest.mark.parametrize("dropped_at, stores", [(-1, 2), (11, 1)])
@declared(SBX_FOLDER="moved")
def test_a_new_folder_that_resumes_from_the_archive_is_told_from_the_old(
        tmp_path: Path, dropped_at: int, stores: int) -> None:
    options = "checkpoint_archive=archive", "checkpoint_fingerprint=shot"
    start(COUNTER, tmp_path, "one", 20, dropped_at, *options, machines=4)
    (tmp_path / "all").mkdir()
    for machine in "123":
        (tmp_path / "stores" / machine).rename(tmp_path / "all" / machine)
    assert "resuming" in start(COUNTER, tmp_path, "two", 40, -1, *options).stderr
    assert len(list(tmp_path.glob("stores/0/**/roster"))) == stores
    sbx("verify", tmp_path / "stores/0", "--folder", tmp_path / "two")
    (tmp_path / "stores").rename(tmp_path / "all/stores")
    assert [np.max(exported(tmp_path, folder, stores="all"))
            for folder in ("one", "two")] == [20 if stores == 2 else 40, 40]


def test_an_archive_keeps_the_user_s_own_drafts(tmp_path: Path) -> None:
    (tmp_path / "project/drafts").mkdir(parents=True)
    own = [tmp_path / "project/drafts" / name for name in ("paper.tex", "paper.2.draft")]
    for path in own:
        path.touch()
    start(COUNTER, tmp_path, "out", 10, -1, "checkpoint_archive=project")
    assert all(path.exists() for path in own)


@pytest.mark.parametrize("lost", [1, 2, 3])
def test_a_result_outlives_any_two_machines(tmp_path: Path, lost: int) -> None:
    program = COUNTER.replace("del frames", 'run.keep("image", 2 * u, *where); del frames')
    start(program, tmp_path, "out", 5, -1, machines=4)
    for machine in 0, lost:
        shutil.rmtree(tmp_path / f"stores/{machine}")
    assert np.all(exported(tmp_path, "out") == 5)
    assert np.all(exported(tmp_path, "out", "image") == 10)


@pytest.mark.parametrize("folder", ["out", "next"])
def test_a_result_s_extra_copy_gives_way(tmp_path: Path, monkeypatch: pytest.MonkeyPatch,
                                         folder: str) -> None:
    start(COUNTER, tmp_path, "out", 4, -1, machines=4)
    state = next(tmp_path.glob("stores/0/checkpoints/*/*.manifest")).stem
    holders = [path.parents[1] for path in tmp_path.glob(f"stores/*/*/*/{state}-rank0.piece")]
    fill_disks(tmp_path, monkeypatch, [one / f"*/{state}-rank0.piece" for one in holders])
    start(COUNTER, tmp_path, folder, 8, -1, machines=4)
    assert [len(holders), len(list(tmp_path.glob(f"stores/*/*/*/{state}-rank0.piece")))] == [3, 2]
    sbx("verify", tmp_path / "stores")


@pytest.mark.parametrize("step, machines", [(10, 2), (14, 3)])
def test_its_command_replaces_a_finished_run_s_damaged_copies(tmp_path: Path, step: int,
                                                              machines: int) -> None:
    start(COUNTER, tmp_path, "out", 14, 11)
    start(COUNTER, tmp_path, "out", 14, -1)
    for path in tmp_path.glob(f"stores/0/checkpoints/*/*-step{step}[.-]*"):
        path.write_bytes(bytes(path.stat().st_size))
    sbx("verify", tmp_path / "stores", code=1)
    start(COUNTER, tmp_path, "out", 14, -1, machines=machines)
    sbx("verify", tmp_path / "stores")


@declared(SBX_FOLDER="copied")
def test_a_copy_of_two_runs_goes_on_in_stores_of_its_own(tmp_path: Path) -> None:
    start(IN_SEQUENCE, tmp_path, "out", 0, 20)
    shutil.copytree(tmp_path / "out", tmp_path / "copy")
    start(IN_SEQUENCE, tmp_path, "copy", 20, 40)
    start(IN_SEQUENCE, tmp_path, "copy", 40, 50)
    start(IN_SEQUENCE, tmp_path, "out", 20, 30)
    assert [np.max(exported(tmp_path, f"{folder}/{run}"))
            for folder in ("out", "copy") for run in "ab"] == [30, 30, 50, 50]


def test_a_copy_leaves_its_original_s_archive_alone(tmp_path: Path) -> None:
    archive = "checkpoint_archive=archive"
    start(COUNTER, tmp_path, "out", 20, -1, archive)
    shutil.copytree(tmp_path / "out", tmp_path / "copy")
    before = files(tmp_path / "archive")
    with declared(SBX_FOLDER="copied"):
        said = start(COUNTER, tmp_path, "copy", 30, -1, archive, code=64).stderr
        assert "archive of its own" in said
        start(COUNTER, tmp_path, "copy", 30, -1)
    assert "archive of its own" in start(COUNTER, tmp_path, "copy", 40, -1, archive, code=70).stderr
    assert files(tmp_path / "archive") == before
    assert [np.max(exported(tmp_path, folder)) for folder in ("out", "copy")] == [20, 40]

    shutil.rmtree(tmp_path / "out")
    with declared(SBX_FOLDER="moved"):
        start(COUNTER, tmp_path, "copy", 40, -1, archive)
    assert np.max(exported(tmp_path, "archive", stores="archive")) == 40


@pytest.mark.parametrize("compress, stores", [("off", 2), ("lossless", 1)])
def test_only_its_next_job_takes_an_unfinished_run_that_was_set_aside(
        tmp_path: Path, monkeypatch: pytest.MonkeyPatch, compress: str, stores: int) -> None:
    monkeypatch.setenv("SBX_FINGERPRINT", "counter")
    start(COUNTER, tmp_path, "out", 50, 11, "compress=lossless")
    (tmp_path / "out").rename(tmp_path / "old")
    assert "of step 10" in start(COUNTER, tmp_path, "out", 50, -1, f"compress={compress}").stderr
    assert len(list(tmp_path.glob("stores/0/**/roster"))) == stores
    assert np.max(exported(tmp_path, "old")) == (10 if stores == 2 else 50)


def test_a_program_with_other_arrays_claims_nothing(tmp_path: Path,
                                                    monkeypatch: pytest.MonkeyPatch) -> None:
    start(COUNTER, tmp_path, "out", 50, 11)
    before = files(tmp_path)
    monkeypatch.setenv("ITEM", "pressure")
    assert "asks for" in start(COUNTER, tmp_path, "out", 50, -1, code=64).stderr
    assert files(tmp_path) == before


def test_a_result_short_of_its_budget_outlasts_more_steps_that_will_not_count(
        tmp_path: Path) -> None:
    short = UNARCHIVED.replace("every=20, ", "every=20, last_step=50, ")
    start(short, tmp_path, 1e-2, -1)
    assert "starts over" in start(UNARCHIVED, tmp_path, 1e-9, 81).stderr
    (tmp_path / "stepped").unlink()
    start(short, tmp_path, 1e-2, -1)
    assert not (tmp_path / "stepped").exists()


@pytest.mark.parametrize("how, archive", [("mv", "archive"), ("cp -a", "{}/archive")])
@declared(SBX_FOLDER="moved")
def test_a_folder_that_starts_over_under_a_new_name_keeps_its_own_archive(
        tmp_path: Path, monkeypatch: pytest.MonkeyPatch, how: str, archive: str) -> None:
    def program(folder: str) -> str:
        monkeypatch.setenv("OUT", folder)
        return LOSSY.replace('"archive"', repr(archive.format(folder)))

    start(program("out"), tmp_path, 1e-2, -1)
    subprocess.run([*how.split(), "out", "shot"], cwd=tmp_path, check=True)
    assert "not archived" not in start(program("shot"), tmp_path, 1e-9, 21).stderr
    assert list((tmp_path / archive.format("shot")).rglob("*-step120.manifest"))


def test_a_later_run_goes_on_when_an_earlier_one_goes_back_to_its_result(tmp_path: Path) -> None:
    program = LOSSY + """
        if int(words[1]) < 0:
            run = open_run("second", checkpoint_fingerprint="second", checkpoint_every_steps=10)
            run.protect_field("v", v, *where)
            first, began = int(words[2]), []
            solve_until(run, first + 11, **count(v), before_steps=began.append)
            assert began == [first]
            del run"""
    start(program, tmp_path, 1e-2, -1, 0)
    start(program, tmp_path, 1e-9, 21)
    for first in 10, 20:
        start(program, tmp_path, 1e-2, -1, first)


def test_an_extension_counts_when_the_machine_with_the_old_mark_is_back(tmp_path: Path) -> None:
    """Each machine has the output folder on its own disk, and is stood for by a working folder."""
    program = """
    host = words[0][comm.rank]
    os.environ.update(SBX_MACHINE=host, SBX_STORE=os.path.abspath(f"stores/{host}"),
                      SBX_FINGERPRINT="counter")
    os.makedirs(f"disks/{host}", exist_ok=True)
    os.chdir(f"disks/{host}")
    with sbx.exit_on_error(), open_run("out", int(words[2]), compress="lossless") as run:
        run.protect_field("u", u, *where)
        run.solve(**count(u), before_steps=(began := []).append, after_step=lambda n: None)
    assert began == [int(words[1])]"""
    for hosts, first, last in ("abcd", 0, 10), ("bcd", 10, 20), ("acd", 20, 20):
        start(program, tmp_path, hosts, first, last, machines=len(hosts))


def test_a_copy_does_not_extend_an_original_that_was_renamed(tmp_path: Path) -> None:
    start(COUNTER, tmp_path, "out", 20, -1)
    shutil.copytree(tmp_path / "out", tmp_path / "copy")
    (tmp_path / "out").rename(tmp_path / "old")
    with declared(SBX_FOLDER="copied"):
        start(COUNTER, tmp_path, "copy", 30, -1)
        assert np.max(exported(tmp_path, "old")) == 20
    for folder in "old", "copy":
        (tmp_path / folder).rename(tmp_path / f"{folder}-moved")
        with declared(SBX_FOLDER="moved"):
            start(COUNTER, tmp_path, f"{folder}-moved", 40, -1)
    assert len(list(tmp_path.glob("stores/0/**/roster"))) == 2


@declared(SBX_FOLDER="copied")
def test_a_copy_with_no_fingerprint_is_not_the_next_job_of_a_renamed_original(
        tmp_path: Path) -> None:
    start(COUNTER, tmp_path, "out", 40, 13)
    shutil.copytree(tmp_path / "out", tmp_path / "copy")
    (tmp_path / "out").rename(tmp_path / "old")
    for folder in "copy", "old":
        assert "of step 10" in start(COUNTER, tmp_path, folder, 40, -1).stderr


@declared(SBX_FOLDER="moved")
def test_a_copy_under_its_original_s_old_name_gets_a_branch(tmp_path: Path) -> None:
    start(COUNTER, tmp_path, "out", 40, 13)
    (tmp_path / "out").rename(tmp_path / "old")
    shutil.copytree(tmp_path / "old", tmp_path / "out")
    for folder, steps, step in ("out", 50, 10), ("old", 40, 10), ("out", 60, 50):
        assert f"of step {step}" in start(COUNTER, tmp_path, folder, steps, -1).stderr
    assert len(list(tmp_path.glob("stores/0/**/roster"))) == 2


@pytest.mark.parametrize("disks", ["kept", "wiped"])
@declared(SBX_FOLDER="moved")
def test_a_branch_of_a_branch_that_took_no_step_keeps_the_archive(tmp_path: Path,
                                                                  disks: str) -> None:
    start(COUNTER, tmp_path, "a", 20, -1, "checkpoint_archive=archive")
    for old, new, steps in ("a", "b", 20), ("b", "c", 20), ("c", "d", 30):
        shutil.copytree(tmp_path / old, tmp_path / new)
        shutil.rmtree(tmp_path / old)
        if disks == "wiped":
            shutil.rmtree(tmp_path / "stores")
        said = start(COUNTER, tmp_path, new, steps, -1, "checkpoint_archive=archive").stderr
        assert "of step 20" in said
    assert np.max(exported(tmp_path, "archive", stores="archive")) == 30


@pytest.mark.parametrize("problem, steps", [("other", 40), ("shot", 15)])
def test_the_name_of_a_moved_folder_is_free_for_any_run(tmp_path: Path, problem: str,
                                                        steps: int) -> None:
    start(COUNTER, tmp_path, "out", 20, -1, "checkpoint_fingerprint=shot")
    (tmp_path / "out").rename(tmp_path / "old")
    for last, said in (3, "fresh start"), (11, "fresh start"), (-1, "of step 10"):
        result = start(COUNTER, tmp_path, "out", steps, last, f"checkpoint_fingerprint={problem}")
        assert said in result.stderr
    with declared(SBX_FOLDER="moved"):
        assert "of step 20" in start(COUNTER, tmp_path, "old", 30, -1,
                                     "checkpoint_fingerprint=shot").stderr
    assert [np.max(exported(tmp_path, folder)) for folder in ("old", "out")] == [30, steps]
    assert len(list(tmp_path.glob("stores/0/**/roster"))) == 2


def test_the_name_of_a_folder_that_never_saved_is_free_once_it_is_removed(tmp_path: Path) -> None:
    def shot(problem: str, last: int, code: int = 0) -> None:
        start(COUNTER, tmp_path, "out", 20, last, f"checkpoint_fingerprint={problem}",
              "checkpoint_archive=out/archive", code=code)

    shot("typo", 3)
    shot("right", -1, code=64)
    shutil.rmtree(tmp_path / "out")
    for last in 3, -1:
        shot("right", last)
    assert np.max(exported(tmp_path, "out")) == 20


def test_the_name_of_a_moved_folder_is_free_without_its_first_machine(tmp_path: Path) -> None:
    program = """
    host = words.pop(0)[comm.rank]
    os.environ.update(SBX_MACHINE=host, SBX_STORE=f"stores/{host}")""" + COUNTER
    start(program, tmp_path, "abc", "out", 20, -1, "checkpoint_fingerprint=first", machines=3)
    (tmp_path / "out").rename(tmp_path / "old")
    for hosts, steps in ("bcd", 30), ("abc", 40):
        start(program, tmp_path, hosts, "out", steps, -1, "checkpoint_fingerprint=next", machines=3)
    assert [np.max(exported(tmp_path, folder)) for folder in ("old", "out")] == [20, 40]


@declared(SBX_FOLDER="moved")
def test_a_branch_in_the_archive_at_the_same_step_does_not_lock_its_original_out(
        tmp_path: Path) -> None:
    options = "checkpoint_fingerprint=shot", "checkpoint_archive=archive"
    for folder in "first", "second":
        start(COUNTER, tmp_path, folder, 20, -1, *options)
    assert "of step 20" in start(COUNTER, tmp_path, "first", 30, -1, *options).stderr
    assert [np.max(exported(tmp_path, folder)) for folder in ("first", "second")] == [30, 20]


@pytest.mark.parametrize("options", [[], ["checkpoint_archive=out/archive"]])
def test_with_no_fingerprint_an_empty_folder_gets_no_earlier_result(tmp_path: Path,
                                                                    options: list[str]) -> None:
    start(COUNTER, tmp_path, "out", 20, -1, *options)
    (tmp_path / "out").rename(tmp_path / "old")
    for last, said in (3, "fresh start"), (11, "fresh start"), (-1, "of step 10"):
        assert said in start(COUNTER, tmp_path, "out", 20, last, *options).stderr


def test_an_emptied_folder_with_its_old_archive_can_resume(tmp_path: Path,
                                                           monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("SBX_FINGERPRINT", "counter")
    start(COUNTER, tmp_path, "out", 20, -1, "checkpoint_archive=archive")
    shutil.rmtree(tmp_path / "out")
    for last in 20, -1:
        start(COUNTER, tmp_path, "out", 20, last, "checkpoint_archive=archive")


def test_the_tools_know_a_reused_name_s_run_before_its_first_save(tmp_path: Path) -> None:
    start(COUNTER, tmp_path, "out", 20, -1, "checkpoint_fingerprint=first")
    shutil.rmtree(tmp_path / "out")
    start(COUNTER, tmp_path, "out", 20, 3, "checkpoint_fingerprint=next")
    for stores in tmp_path / "stores", tmp_path:
        listed = run([BUILD / "bin/sbx", "ls", stores, "--folder", tmp_path / "out", "--json"])
        assert json.loads(listed.stdout)["checkpoints"] == []


def test_the_first_run_can_be_removed_as_the_manual_says(tmp_path: Path) -> None:
    for folder in "first", "second":
        start(COUNTER, tmp_path, folder, 10, -1)
    for store in (tmp_path / "stores").iterdir():
        run(["rm", "-r", *(store / name
                           for name in ("checkpoints", "drafts", "events.jsonl", "folders"))])
    assert "of step 10" in start(COUNTER, tmp_path, "second", 20, -1).stderr
    sbx("verify", tmp_path / "stores")


@declared(SBX_FOLDER="copied")
def test_a_copy_on_wiped_disks_needs_a_copy_of_the_archive(tmp_path: Path) -> None:
    start(COUNTER, tmp_path, "out", 20, -1, "checkpoint_archive=archive")
    shutil.rmtree(tmp_path / "stores")
    shutil.copytree(tmp_path / "out", tmp_path / "copy")
    before = files(tmp_path / "archive")
    refused = start(COUNTER, tmp_path, "copy", 30, -1, "checkpoint_archive=archive", code=64)
    assert "archive of its own" in refused.stderr and files(tmp_path / "archive") == before
    shutil.copytree(tmp_path / "archive", tmp_path / "own")
    assert "of step 20" in start(COUNTER, tmp_path, "copy", 30, -1, "checkpoint_archive=own").stderr
    assert np.max(exported(tmp_path, "own", stores="own")) == 30


@declared(SBX_FOLDER="copied")
def test_a_copy_on_wiped_disks_leaves_its_original_its_own_steps(tmp_path: Path) -> None:
    start(COUNTER, tmp_path, "out", 20, -1, "checkpoint_archive=archive")
    shutil.rmtree(tmp_path / "stores")
    shutil.copytree(tmp_path / "out", tmp_path / "copy")
    shutil.copytree(tmp_path / "archive", tmp_path / "own")
    for folder, archive, steps, step in [("copy", "own", 50, 20), ("out", "archive", 30, 20),
                                         ("copy", "own", 60, 50)]:
        said = start(COUNTER, tmp_path, folder, steps, -1, f"checkpoint_archive={archive}").stderr
        assert f"of step {step}" in said
        assert np.max(exported(tmp_path, archive, stores=archive)) == steps


@pytest.mark.parametrize("steps", [15, 40], ids=["afresh", "branch"])
def test_a_machine_that_missed_a_name_s_new_run_keeps_the_old_one_apart(
        tmp_path: Path, steps: int) -> None:
    start(COUNTER, tmp_path, "out", 20, -1, machines=3)
    (tmp_path / "out").rename(tmp_path / "old")
    before = files(tmp_path / "stores/2", "checkpoints/*/*")
    for machines in 2, 3:
        start(COUNTER, tmp_path, "out", steps, -1, machines=machines)
    assert files(tmp_path / "stores/2", "checkpoints/*/*") == before
    assert [np.max(exported(tmp_path, folder)) for folder in ("old", "out")] == [20, steps]


def test_a_machine_that_joins_keeps_an_earlier_shot_of_the_name_apart(tmp_path: Path) -> None:
    start(COUNTER, tmp_path, "out", 20, -1, machines=3)
    (tmp_path / "out").rename(tmp_path / "old")
    for machine in "01":
        (tmp_path / "stores" / machine).rename(tmp_path / "stores" / f"away{machine}")
    for machines in 2, 3:
        start(COUNTER, tmp_path, "out", 15, -1, machines=machines)
    assert [np.max(exported(tmp_path, folder)) for folder in ("old", "out")] == [20, 15]


@declared(SBX_FOLDER="moved")
def test_a_move_to_another_file_system_frees_the_name(tmp_path: Path) -> None:
    start(COUNTER, tmp_path, "out", 20, -1)
    shutil.copytree(tmp_path / "out", tmp_path / "far")
    shutil.rmtree(tmp_path / "out")
    assert "of step 20" in start(COUNTER, tmp_path, "far", 30, -1).stderr
    assert "fresh start" in start(COUNTER, tmp_path, "out", 20, -1).stderr
    assert [np.max(exported(tmp_path, folder)) for folder in ("far", "out")] == [30, 20]


def test_a_branch_that_ends_before_its_first_copy_keeps_the_archive(
        tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    for steps in 10, 20:  # Each copy comes to the folder's own path, and so gets a branch.
        start(COUNTER, tmp_path, "b", steps, -1, "checkpoint_archive=archive")
        (tmp_path / "b").rename(tmp_path / f"old{steps}")
        shutil.copytree(tmp_path / f"old{steps}", tmp_path / "b")
    with monkeypatch.context() as patch:
        fill_disks(tmp_path, patch, [tmp_path / "b"], within="/archive/drafts/")
        start(COUNTER, tmp_path, "b", 60, 51, "checkpoint_archive=archive")
    start(COUNTER, tmp_path, "b", 60, -1, "checkpoint_archive=archive")
    assert np.max(exported(tmp_path, "archive", stores="archive")) == 60
