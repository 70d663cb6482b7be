"""Exit code 75 lets the disks be wiped, whichever runs they hold."""
import os
import re
import shutil
from pathlib import Path

import pytest
import xxhash

from tests.checkpoint.folders import COUNTER, exported, files, fill_disks, sbx, start
from tests.support.mpirun import declared, needs_open_mpi

pytestmark = needs_open_mpi
# Each word is a shot. A `last` one is stopped, and a `dropped` one left at step 10.
SHOTS = """
    def output(n):
        if shot == "last":
            os.kill(os.getpid(), signal.SIGUSR1)
    with sbx.exit_on_error():
        for shot in words:
            if shot == "mend":
                Path("archives/blocked").unlink(missing_ok=True)
                continue
            u[...] = 0
            run = open_run(shot, 10 ** 6 if shot == "last" else 20, checkpoint_every_steps=10,
                           compress="lossless", checkpoint_archive="archives/" + shot)
            run.protect_field("u", u, *where)
            solve_until(run, 15 if shot == "dropped" else -1, has_archive=True, **count(u),
                        after_step=output)
            del run"""


def leave_unarchived(root: Path, machines: int = 2) -> None:
    """The shot `blocked` finishes with frames, while a file stands in its archive's way."""
    start(COUNTER, root, "blocked", 10, -1, machines=machines)
    (root / "archives").mkdir()
    (root / "archives/blocked").touch()
    start(COUNTER, root, "blocked", 20, -1, "checkpoint_archive=archives/blocked",
          machines=machines, code=70)


def give_up(root: Path, said: str) -> None:
    pattern = re.findall(r"delete the folders named (\S+) in the machines' stores", said)[0]
    for folder in list(root.glob("stores/**/" + pattern)):
        shutil.rmtree(folder)


def test_a_small_jobs_stop_archives_a_shot_that_it_skips(tmp_path: Path) -> None:
    leave_unarchived(tmp_path, machines=3)
    start(SHOTS, tmp_path, "first", "mend", "last", code=75)
    frames = exported(tmp_path, "archives/blocked", "frames", stores="archives/blocked")
    assert frames[:, 0, 0, 0].tolist() == [5, 10, 15, 20]


def test_a_run_that_cannot_be_archived_is_given_up_as_the_message_says(tmp_path: Path) -> None:
    leave_unarchived(tmp_path)
    said = start(SHOTS, tmp_path, "last", code=70).stderr
    give_up(tmp_path, said)
    start(SHOTS, tmp_path, "last", code=75)


def test_that_advice_spares_a_run_which_other_machines_keep_in_that_place(tmp_path: Path) -> None:
    start(COUNTER, tmp_path, "first", 10, -1)
    (tmp_path / "stores/0").rename(tmp_path / "stores/2")
    (tmp_path / "archive").symlink_to("no/such/folder")
    start(COUNTER, tmp_path, "later", 20, -1, "checkpoint_archive=archive", machines=3, code=70)
    give_up(tmp_path, start(SHOTS, tmp_path, "last", machines=3, code=70).stderr)
    start(SHOTS, tmp_path, "last", machines=3, code=75)
    assert exported(tmp_path, "first").min() == 10


def test_a_stop_finds_a_skipped_shot_whose_stores_lie_in_its_folder(tmp_path: Path) -> None:
    no_store = '    del os.environ["SBX_STORE"]'
    start(no_store + COUNTER, tmp_path, "blocked", 10, -1)
    (tmp_path / "archives").mkdir()
    (tmp_path / "archives/blocked").touch()
    start(no_store + COUNTER, tmp_path, "blocked", 20, -1, "checkpoint_archive=archives/blocked",
          code=70)
    assert "in that folder's own stores" in start(no_store + SHOTS, tmp_path, "last",
                                                  code=70).stderr
    start(no_store + SHOTS, tmp_path, "mend", "last", code=75)
    assert exported(tmp_path, "archives/blocked", stores="archives/blocked").min() == 20


def test_and_one_that_was_cut_short_there(tmp_path: Path) -> None:
    no_store = '    del os.environ["SBX_STORE"]'
    start(no_store + COUNTER, tmp_path, "blocked", 40, 11)
    (tmp_path / "archives").mkdir()
    (tmp_path / "archives/blocked").touch()
    start(no_store + COUNTER, tmp_path, "blocked", 40, 21, "checkpoint_archive=archives/blocked")
    start(no_store + SHOTS, tmp_path, "last", code=70)
    start(no_store + SHOTS, tmp_path, "mend", "last", code=75)
    assert exported(tmp_path, "archives/blocked", stores="archives/blocked").min() == 20


@pytest.mark.parametrize("prelude", ["", '    del os.environ["SBX_STORE"]'])
def test_an_archive_that_comes_late_takes_the_skipped_shots(tmp_path: Path, prelude: str) -> None:
    for folder in "first", "scratch/other":
        start(prelude + COUNTER, tmp_path, folder, 10, -1)
    assigns = '\n    sbx.assign_archives(comm, ".", Path("archives"))'
    start(prelude + assigns + SHOTS, tmp_path, "last", code=75)
    assert sorted(os.listdir(tmp_path / "archives")) == ["first", "last"]
    assert exported(tmp_path, "archives/first", stores="archives/first").min() == 10


def test_an_assigned_archive_fails_no_stop_for_good(tmp_path: Path) -> None:
    assigns = '    sbx.assign_archives(comm, ".", "{}")'
    start(COUNTER, tmp_path, "first", 10, -1)
    (tmp_path / "mistyped").touch()
    start(assigns.format("mistyped") + SHOTS, tmp_path, "last", code=70)
    start(assigns.format("") + SHOTS, tmp_path, "last", code=75)
    shutil.rmtree(tmp_path / "first")
    start(assigns.format("archives") + SHOTS, tmp_path, "last", code=75)


@declared(SBX_FOLDER="moved")
def test_a_folder_that_gets_its_old_name_back_keeps_its_steps(tmp_path: Path) -> None:
    program = '    del os.environ["SBX_STORE"]' + COUNTER
    for folder, steps, later in ("out", 10, "longer"), ("longer", 20, "out"):
        start(program, tmp_path, folder, steps, -1, "checkpoint_archive=archive")
        (tmp_path / folder).rename(tmp_path / later)
    for store in tmp_path.glob("out/store-*"):
        shutil.rmtree(store)
    said = start(program, tmp_path, "out", 30, -1, "checkpoint_archive=archive").stderr
    assert "checkpoint of step 20" in said


def test_a_project_that_was_renamed_has_its_archives_mended(tmp_path: Path) -> None:
    (tmp_path / "old").mkdir()
    program = """
    os.environ["SBX_STORE"] = f"../stores/{comm.rank}"
    sbx.assign_archives(comm, ".", "archives")""" + SHOTS
    start(program, tmp_path / "old", "first")
    new = (tmp_path / "old").rename(tmp_path / "new")
    max(new.glob("archives/first/**/*.piece")).unlink()
    start(program, new, "last", code=75)
    assert exported(new, "archives/first", stores="archives/first").min() == 20


def test_a_renamed_surveys_lost_archive_is_made_again(tmp_path: Path) -> None:
    start(COUNTER, tmp_path, "old/first", 10, -1, "checkpoint_archive=archives/first")
    (tmp_path / "old").rename(tmp_path / "new")
    shutil.rmtree(tmp_path / "archives")
    start('    sbx.assign_archives(comm, "new", "archives")' + SHOTS, tmp_path, "last", code=75)
    assert exported(tmp_path, "archives/first", stores="archives/first").min() == 10


def test_verify_asks_for_no_archive_that_was_moved(tmp_path: Path) -> None:
    start(SHOTS, tmp_path, "taped")
    shutil.rmtree(tmp_path / "archives/taped/checkpoints")
    sbx("verify", tmp_path / "stores", tmp_path / "archives", code=1)
    (tmp_path / "archives/taped/moved").touch()
    sbx("verify", tmp_path / "stores", tmp_path / "archives")


def test_frames_that_were_once_missing_are_asked_of_the_archive(tmp_path: Path) -> None:
    start(COUNTER, tmp_path, "shot", 20, -1)
    part = min(tmp_path.glob("stores/0/checkpoints/*/*.list")).stem
    for piece in tmp_path.glob(f"stores/*/checkpoints/*/{part}-rank1.piece"):
        away = piece.rename(tmp_path / piece.name)
    start(COUNTER, tmp_path, "shot", 40, 31, "checkpoint_archive=archive")
    assert "shot is not archived" in start(SHOTS, tmp_path, "last", code=70).stderr
    shutil.move(away, next(tmp_path.glob("stores/1/checkpoints/*")))
    start(SHOTS, tmp_path, "last", code=75)
    assert len(exported(tmp_path, "archive", "frames", stores="archive")) == 6


def test_a_stop_tests_an_archive_that_the_roster_does_not_name(tmp_path: Path) -> None:
    """Up to 0.5 none named a whole one. A start with no archive leaves the same."""
    start(COUNTER, tmp_path, "shot", 20, -1, "checkpoint_archive=archive")
    notes = files(tmp_path / "shot", "**/inode")
    start(COUNTER, tmp_path, "shot", 20, -1)
    next(tmp_path.glob("shot/**/inode")).write_bytes(notes.popitem()[1])
    for piece in tmp_path.glob("archive/**/*-rank1.piece"):
        piece.unlink()
    start(SHOTS, tmp_path, "last", code=75)
    assert exported(tmp_path, "archive", stores="archive").min() == 20


def test_a_stop_sees_the_shots_behind_a_link(tmp_path: Path) -> None:
    start(COUNTER, tmp_path, "first", 1, -1)
    for machine in 0, 1:
        (tmp_path / f"large{machine}").mkdir()
        (tmp_path / f"stores/{machine}/runs").symlink_to(tmp_path / f"large{machine}")
    leave_unarchived(tmp_path)
    start(SHOTS, tmp_path, "last", code=70)


@pytest.mark.parametrize("pattern", ["*.piece", "*.manifest"])
def test_the_next_job_gives_an_archive_back_what_a_purge_took(tmp_path: Path, pattern: str) -> None:
    start(SHOTS, tmp_path, "first")
    max(tmp_path.glob("archives/first/**/" + pattern)).unlink()
    start("    sbx.tend_stores(comm)", tmp_path)
    assert exported(tmp_path, "archives/first", stores="archives/first").min() == 20


def test_what_the_user_has_removed_is_set_aside_and_fails_no_stop(tmp_path: Path) -> None:
    start(SHOTS, tmp_path, "first", "dropped")
    for folder in "archives", "first", "dropped":
        shutil.rmtree(tmp_path / folder)
    start(SHOTS, tmp_path, "last", code=75)
    for shot in "first", "dropped":
        assert os.listdir(tmp_path / "archives" / shot) == ["earlier"]


def test_a_folder_that_was_moved_does_not_give_its_run_up(tmp_path: Path) -> None:
    leave_unarchived(tmp_path)
    (tmp_path / "blocked").rename(tmp_path / "done")
    start(SHOTS, tmp_path, "mend", "last", code=70)


def test_a_result_whose_places_are_both_gone_is_not_given_up(tmp_path: Path) -> None:
    start(COUNTER, tmp_path, "shot", 10, -1, "checkpoint_archive=shot/archive")
    (tmp_path / "shot/archive").rename(tmp_path / "away")
    (tmp_path / "shot/archive").touch()
    start(COUNTER, tmp_path, "shot", 20, -1, "checkpoint_archive=shot/archive", code=70)
    (tmp_path / "shot").rename(tmp_path / "moved")
    start(SHOTS, tmp_path, "last", code=70)


@pytest.mark.parametrize("fault", ["rot", "purge"])
def test_a_stop_mends_a_finished_shots_archive(tmp_path: Path, fault: str) -> None:
    start(SHOTS, tmp_path, "first")
    for file in tmp_path.glob("archives/first/checkpoints/*/*"):
        if fault == "rot" and file.suffix == ".piece":
            file.write_bytes(file.read_bytes()[::-1])
        if fault == "purge" and file.suffix != ".piece":
            file.unlink()
    start(SHOTS, tmp_path, "last", code=75)
    assert exported(tmp_path, "archives/first", stores="archives/first").min() == 20


def test_a_stop_reads_every_old_file_of_its_archive(tmp_path: Path) -> None:
    program = """
    events, is_spoilt = Path("stores/0/events.jsonl"), False
    def output(n):
        global is_spoilt
        if n == 1:
            for number in range(100):
                run.keep(f"image{number}", u, *where)
            run.save_next()
        if comm.rank == 0 and not is_spoilt and "checkpoint_archived" in events.read_text():
            for piece in Path("archive").rglob("*-rank0.piece"):
                piece.write_bytes(piece.read_bytes()[::-1])
            is_spoilt = True
            os.kill(os.getpid(), signal.SIGUSR1)
    with sbx.exit_on_error(), open_run("out", 10 ** 6, checkpoint_archive="archive",
                                       compress="lossless") as run:
        run.protect_field("u", u, *where)
        run.solve(**count(u), after_step=output)"""
    start(program, tmp_path, code=75)
    sbx("verify", tmp_path / "archive")


def test_a_second_pass_needs_the_earlier_shots_archived(tmp_path: Path) -> None:
    program = """
    u = np.zeros((16, 32, 32))
    where, shape = ((32, 32, 32), ((16 * comm.rank, 0, 0), u.shape)), u.copy()
    shape[...] = np.random.default_rng(0).normal(size=u.shape)
    with sbx.exit_on_error(), open_run("out", 20, checkpoint_archive="archives/out",
                                       checkpoint_every_steps=10, compress=words[0]) as run:
        run.protect_field("u", u, *where, norm="energy", weights=np.ones(1))
        # This load cannot empty the log, so a second pass is left to the next start.
        log = bytearray()
        run.protect_bytes("log", lambda: bytes(log), log.extend)
        solve_until(run, 15 if words[0] == "always" else -1, has_archive=True,
                    **count(u) | dict(advance=lambda a: np.add(u, a[0] * shape, out=u)),
                    after_step=log.append)"""
    leave_unarchived(tmp_path)
    start(program, tmp_path, "always")
    said = start(program, tmp_path, "off", code=70).stderr
    assert "must be taken again" in said and "blocked is not archived" in said


def test_a_repair_finds_a_full_disk_though_the_run_has_an_archive(
        tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    start(COUNTER, tmp_path, "shot0", 20, -1, machines=3)
    start(COUNTER, tmp_path, "shot1", 10, -1, machines=3)
    part = min(tmp_path.glob("stores/0/checkpoints/*/*.list")).stem
    for piece in tmp_path.glob("stores/2/runs/**/*.piece"):
        piece.unlink()
    fill_disks(tmp_path, monkeypatch, tmp_path.glob(f"stores/*/checkpoints/*/{part}-rank0.piece"))
    start(COUNTER, tmp_path, "shot1", 20, -1, "checkpoint_archive=archive", machines=3)
    assert exported(tmp_path, "shot1").min() == 20


@pytest.mark.parametrize("wipes_first", [False, True])
@declared(SBX_FOLDER="moved")
def test_a_new_folder_leaves_the_earlier_one_an_archive(tmp_path: Path, wipes_first: bool) -> None:
    def extend(folder: str, steps: int) -> str:
        return start(COUNTER, tmp_path, folder, steps, -1, "checkpoint_archive=archive",
                     "checkpoint_fingerprint=shot").stderr

    extend("shot", 10)
    if wipes_first:
        shutil.rmtree(tmp_path / "stores")
    extend("longer", 40)
    for folder, held, steps in ("shot", 10, 20), ("longer", 40, 40), ("shot", 20, 20):
        shutil.rmtree(tmp_path / "stores")
        assert f"checkpoint of step {held}" in extend(folder, steps)
    assert exported(tmp_path, "archive", stores="archive").min() == 40


@declared(SBX_FOLDER="moved")
def test_so_does_a_copy_with_its_stores_inside(tmp_path: Path) -> None:
    def extend(folder: str, steps: int) -> str:
        return start('    del os.environ["SBX_STORE"]' + COUNTER, tmp_path, folder, steps, -1,
                     "checkpoint_archive=archive").stderr

    extend("shot", 10)
    shutil.copytree(tmp_path / "shot", tmp_path / "longer")
    extend("longer", 40)
    for folder, held, steps in ("shot", 10, 20), ("longer", 40, 40), ("moved", 20, 20):
        if folder == "moved":
            (tmp_path / "shot").rename(tmp_path / folder)
        for store in tmp_path.glob(f"{folder}/store-*"):
            shutil.rmtree(store)
        assert f"checkpoint of step {held}" in extend(folder, steps)


@pytest.mark.parametrize("is_open", [True, False])
def test_a_stop_archives_the_earlier_passes_result(tmp_path: Path, is_open: bool) -> None:
    program = """
    u = np.zeros((16, 32, 32))
    where = (32, 32, 32), ((16 * comm.rank, 0, 0), u.shape)
    shape, began = np.random.default_rng(0).normal(size=u.shape), []
    archive = dict(checkpoint_archive="archive") if "archive" in words else {}
    with sbx.exit_on_error(), open_run("out", 60, compress=words[0], **archive) as run:
        run.protect_field("u", u, *where, norm="energy", weights=np.ones(1))
        run.solve(**count(u) | dict(advance=lambda a: np.add(u, a[0] * shape, out=u)),
                  before_steps=began.append,
                  after_step=lambda n: "stop" in words and os.kill(os.getpid(), signal.SIGUSR1))
        assert began == [60] or not archive"""
    # A rounded checkpoint makes the first pass lossy.
    start(program, tmp_path, "always", "stop", code=75)
    start(program, tmp_path, "always")
    if is_open:
        start(program, tmp_path, "off", "stop", "archive", code=75)
    else:
        (tmp_path / "archive").touch()
        start(program, tmp_path, "off", "stop", "archive", code=70)
        (tmp_path / "archive").unlink()
        start(SHOTS, tmp_path, "last", code=75)
    sbx("verify", tmp_path / "stores")
    for piece in tmp_path.glob("stores/*/checkpoints/*/*-step60-rank1.piece"):
        piece.unlink()
    assert "files are missing" in sbx("verify", tmp_path / "stores", code=1)
    shutil.rmtree(tmp_path / "stores")
    start(program, tmp_path, "always", "archive")


SECOND_TEAM = """
    sbx.join_job(comm, "independent")
    comm, is_idle = comm.Split(comm.rank // 2), comm.rank < 2
    u = np.zeros((6, 4, 4))
    where = (12, 4, 4), ((6 * comm.rank, 0, 0), u.shape)
    if is_idle:
        sys.exit()""" + COUNTER
ELSEWHERE = """
    os.environ.update(SBX_MACHINE=f"n{comm.rank}", SBX_STORE=f"others/{comm.rank}")"""


def test_a_stop_knows_of_a_result_on_machines_with_no_ranks(tmp_path: Path) -> None:
    leave_unarchived(tmp_path)
    start(ELSEWHERE + SHOTS, tmp_path, "mend", "last", code=70)
    survey = ELSEWHERE + '\n    sbx.assign_archives(comm, ".", "archives")' + SHOTS
    said = start(survey, tmp_path, "last", code=70).stderr
    assert "blocked is not archived" in said and "with no ranks, such as m0" in said
    start("    sbx.tend_stores(comm)", tmp_path)
    start(survey, tmp_path, "last", code=75)


@pytest.mark.parametrize("archive", ["", "checkpoint_archive=tape/shot"])
def test_and_of_a_teams_result_whose_archive_is_new_or_purged(tmp_path: Path, archive: str) -> None:
    start(SECOND_TEAM, tmp_path, "far/shot", 20, -1, *archive.split(), machines=4)
    start(SHOTS, tmp_path, "last", code=75)
    for piece in tmp_path.glob("tape/**/*-rank1.piece"):
        piece.unlink()
    assigns = "" if archive else '    sbx.assign_archives(comm, "far", "tape")'
    assert "far/shot is not archived" in start(assigns + SHOTS, tmp_path, "last", code=70).stderr


@pytest.mark.parametrize("fault, code", [("none", 75), ("blocked", 70)])
def test_and_of_a_team_that_was_cut_short_there(tmp_path: Path, fault: str, code: int) -> None:
    start(SECOND_TEAM, tmp_path, "shot", 40, 11, "checkpoint_archive=archive", machines=4)
    if fault == "blocked":
        shutil.rmtree(tmp_path / "archive")
        (tmp_path / "archive").touch()
    start(SECOND_TEAM, tmp_path, "shot", 40, 21, "checkpoint_archive=archive", machines=4,
          code=70 if fault == "blocked" else 0)
    said = start(SHOTS, tmp_path, "last", code=code).stderr
    if code == 70:
        os.unlink(said.split("delete ")[1].split(")")[0])
        start(SHOTS, tmp_path, "last", code=75)


@pytest.mark.parametrize("fault", ["blocked", "purged"])
def test_and_of_a_teams_result_whose_folder_is_not_shared(tmp_path: Path, fault: str) -> None:
    # Through this link each rank sees a disk of its own.
    (tmp_path / "local").symlink_to("/proc/self/fd/99")
    team = """
    os.makedirs(f"disk{comm.rank}", exist_ok=True)
    os.dup2(os.open(f"disk{comm.rank}", os.O_RDONLY), 99)""" + SECOND_TEAM
    words = "local/shot", 20, -1, "checkpoint_archive=archive"
    start(team, tmp_path, "local/shot", 10, -1, machines=4)
    if fault == "blocked":
        (tmp_path / "archive").touch()
    start(team, tmp_path, *words, machines=4, code=70 * (fault == "blocked"))
    max(tmp_path.glob("archive" if fault == "blocked" else "archive/**/*.piece")).unlink()
    assert "shot is not archived" in start(SHOTS, tmp_path, "last", code=70).stderr
    start(team, tmp_path, *words, machines=4)
    start(SHOTS, tmp_path, "last", code=75)


def test_and_of_one_whose_folder_was_moved(tmp_path: Path) -> None:
    start(SECOND_TEAM, tmp_path, "shot", 10, -1, machines=4)
    (tmp_path / "archive").touch()
    start(SECOND_TEAM, tmp_path, "shot", 20, -1, "checkpoint_archive=archive", machines=4, code=70)
    (tmp_path / "shot").rename(tmp_path / "done")
    said = start(SHOTS, tmp_path, "last", code=70).stderr
    os.unlink(said.split("delete ")[1].split(")")[0])
    start(SHOTS, tmp_path, "last", code=75)


def test_a_purge_of_a_folder_and_its_archive_gives_no_run_up(tmp_path: Path) -> None:
    start(SHOTS, tmp_path, "first", "dropped")
    for folder in "archives", "first", "dropped":
        for file in filter(Path.is_file, list((tmp_path / folder).rglob("*"))):
            file.unlink()
    start(SHOTS, tmp_path, "last", code=75)
    for archive, step in ("archives/first", 20), ("archives/dropped", 10):
        assert exported(tmp_path, archive, stores=archive).min() == step


def test_an_archive_that_nothing_names_is_found_beside_the_jobs_own(tmp_path: Path) -> None:
    start(SHOTS, tmp_path, "first")
    shutil.rmtree(tmp_path / "first")
    # As 0.5 left them. The name's length, a varint, goes with it.
    name = re.compile(b"[\x80-\xff]?." + re.escape(bytes(tmp_path / "archives/first")), re.DOTALL)
    for roster in tmp_path.glob("stores/**/roster"):
        rest, count = name.subn(b"\0", roster.read_bytes()[:-8])
        assert count == 1
        roster.write_bytes(rest + xxhash.xxh3_64_intdigest(rest).to_bytes(8, "little"))
    max(tmp_path.glob("archives/first/**/*.piece")).unlink()
    start(SHOTS, tmp_path, "last", code=75)
    sbx("export", tmp_path / "archives/first", "--item", "u", "--out", tmp_path / "u.npy")


def test_a_killed_neighbours_whole_archive_may_be_taken_away(tmp_path: Path) -> None:
    no_store = '    del os.environ["SBX_STORE"]'
    start(no_store + COUNTER, tmp_path, "trial", 40, 11, "checkpoint_archive=tape/trial")
    shutil.rmtree(tmp_path / "tape")
    (tmp_path / "tape").symlink_to("unmounted")
    start(no_store + SHOTS, tmp_path, "last", code=75)


def test_an_archive_that_is_lost_whole_is_made_again_unless_it_was_moved(tmp_path: Path) -> None:
    start(SHOTS, tmp_path, "lost", "taped")
    shutil.rmtree(tmp_path / "archives")
    (tmp_path / "archives/taped").mkdir(parents=True)
    for name in "taped/moved", "lost":
        (tmp_path / "archives" / name).touch()
    assert "archives/lost/moved" in start(SHOTS, tmp_path, "last", code=70).stderr
    (tmp_path / "archives/lost").unlink()
    start(SHOTS, tmp_path, "last", code=75)
    assert exported(tmp_path, "archives/lost", stores="archives/lost").min() == 20
    assert os.listdir(tmp_path / "archives/taped") == ["moved"]


def test_a_stop_sends_open_mpi_4_no_notice_that_could_crash_it(tmp_path: Path) -> None:
    result = start("    print(MPI.get_vendor())" + SHOTS, tmp_path, "last", code=75)
    if "('Open MPI', (4," not in result.stdout:
        pytest.skip("it is about Open MPI 4")
    assert not re.search("MPI_ABORT was invoked|show_help", result.stderr)


def test_archiving_holds_none_of_the_programs_locks(tmp_path: Path) -> None:
    start("""
    import fcntl
    def lock(step):
        with open(f"log{comm.rank}", "a") as file:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            sum(range(10000))
    with sbx.exit_on_error(), open_run("out", 3000, checkpoint_archive="archive",
                                       checkpoint_every_steps=20, compress="lossless") as run:
        run.protect_field("u", u, *where)
        run.solve(**count(u), after_step=lock)""", tmp_path)
