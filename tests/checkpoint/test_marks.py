"""Only a mark or a fingerprint gives a folder the store of a run that has a body or `Bytes`."""
import shutil
from pathlib import Path

import pytest

from tests.checkpoint.folders import FULL_DISK, PRELUDE, files, preload, start
from tests.support.mpirun import BUILD, PYTHON, declared, needs_open_mpi, run

pytestmark = needs_open_mpi
# Takes the folder, the loop, the step at which it is stopped (or -1), and options. It prints the
# step that it begins at, and then the sum of `u` over the 40 steps.
SUM = """
    options = dict(word.split("=") for word in ["compress=lossless", *words[3:]])
    if options.pop("stores", "") == "inside":
        del os.environ["SBX_STORE"]
    def say(text):
        comm.rank or print(text, flush=True)
    def add(n):
        np.add(v, u, out=v)
    def sources(n):
        if n == int(words[2]) and began:
            os.kill(os.getpid(), signal.SIGUSR1)
        return [1.0]
    began = []
    solver = count(u) | dict(sources=sources,
                             before_steps=lambda n: (began.append(n), say(f"began at {n};")))
    with sbx.exit_on_error(), open_run(words[0].strip("-"), steps=40, checkpoint_every_steps=10,
                                       **options) as run:
        run.protect_field("u", u, *where)
        if words[1] in ("sum", "bytes", "note"):
            run.protect_bytes("sum", v.tobytes, is_note=words[1] == "note",
                              load=lambda saved: np.copyto(v.ravel(), np.frombuffer(saved)))
        run.solve(**solver, after_step=add if words[1] in ("sum", "body") else None)
    say(f"sum {v.max():g};")"""
ARCHIVE = "checkpoint_archive=archive"
FINGERPRINT = "checkpoint_fingerprint=shot"


def stop(root: Path, loop: str, *options: str, folder: str = "out") -> None:
    start(SUM, root, folder, loop, 12, *options, code=75)


def resumes(root: Path, folder: str, loop: str, *options: str) -> bool:
    said = start(SUM, root, folder, loop, -1, *options).stdout
    assert loop != "sum" or "sum 820;" in said
    return "began at 0;" not in said


def refusal(root: Path, folder: str, loop: str, *options: str) -> str:
    before = [files(root / place) for place in ("stores", "archive")]
    said = start(SUM, root, folder, loop, -1, *options, code=64).stderr
    assert "give a fingerprint" in said and "a new name" in said
    assert [files(root / place) for place in ("stores", "archive")] == before
    return said


@pytest.mark.parametrize("loop", ["sum", "body", "bytes"])
def test_an_emptied_folder_resumes_only_with_a_fingerprint(tmp_path: Path, loop: str) -> None:
    stop(tmp_path, loop)
    shutil.rmtree(tmp_path / "out")
    for _ in range(2):
        assert "under the folder's name" in refusal(tmp_path, "out", loop)
    assert not resumes(tmp_path, "new", loop)
    assert resumes(tmp_path, "out", loop, FINGERPRINT)


@pytest.mark.parametrize("loop", ["plain", "note"])
def test_a_run_that_is_compared_whole_needs_no_mark(tmp_path: Path, loop: str) -> None:
    stop(tmp_path, loop)
    shutil.rmtree(tmp_path / "out")
    assert resumes(tmp_path, "out", loop)


@declared(SBX_FOLDER="moved")
def test_no_branch_is_made_for_a_folder_that_is_refused(tmp_path: Path) -> None:
    stop(tmp_path, "sum")
    (tmp_path / "out").rename(tmp_path / "moved")
    refusal(tmp_path, "out", "sum", "compress=off")
    assert not list(tmp_path.glob("stores/*/runs/*"))
    assert resumes(tmp_path, "moved", "sum")


@pytest.mark.parametrize("folder, options", [("out", []), ("out", ["stores=inside"]), ("-", [])])
def test_an_archive_alone_is_resumed_only_with_a_fingerprint(
        tmp_path: Path, monkeypatch: pytest.MonkeyPatch, folder: str, options: list[str]) -> None:
    stop(tmp_path, "sum", ARCHIVE, *options, folder=folder)
    for place in "out", "stores":
        shutil.rmtree(tmp_path / place, ignore_errors=True)
    assert "the archive holds" in refusal(tmp_path, folder, "sum", ARCHIVE, *options)
    monkeypatch.setenv("SBX_FINGERPRINT", "shot")
    assert resumes(tmp_path, folder, "sum", ARCHIVE, *options)


@declared(SBX_FOLDER="moved")
def test_a_new_folder_gets_no_result_from_another_s_archive(tmp_path: Path) -> None:
    assert not resumes(tmp_path, "first", "sum", ARCHIVE)
    assert "a new archive" in refusal(tmp_path, "second", "sum", ARCHIVE)
    assert not resumes(tmp_path, "third", "sum", ARCHIVE + "3")
    assert resumes(tmp_path, "second", "sum", ARCHIVE, FINGERPRINT)


def test_a_marked_folder_resumes_from_its_archive(tmp_path: Path) -> None:
    stop(tmp_path, "sum", ARCHIVE)
    shutil.rmtree(tmp_path / "stores")
    assert resumes(tmp_path, "out", "sum", ARCHIVE)


def test_a_claim_stands_for_a_mark_that_a_kill_has_prevented(tmp_path: Path) -> None:
    stop(tmp_path, "sum")
    (mark,) = tmp_path.glob("out/.sbx/checkpoints/*/mark")
    mark.unlink()
    assert resumes(tmp_path, "out", "sum")


def test_stores_inside_the_folder_need_no_mark(tmp_path: Path) -> None:
    stop(tmp_path, "sum", "stores=inside")
    shutil.rmtree(tmp_path / "out/.sbx")
    assert resumes(tmp_path, "out", "sum", "stores=inside")


@pytest.mark.parametrize("job_has_saved", [True, False])
def test_the_launcher_s_restart_needs_no_mark(tmp_path: Path, job_has_saved: bool) -> None:
    """The job loses the folder. After a save it has also lost its list of runs."""
    program = SUM.replace("out=v)", f"""out=v)
        if "SBX_JOB_ROLL" not in os.environ or Path("lost").exists():
            return
        if {job_has_saved} and n == 1:
            run.save_next()
        if n == began[0] + {3 if job_has_saved else 1}:
            if {job_has_saved}:
                Path(os.environ["SBX_JOB_ROLL"]).unlink(missing_ok=True)
            comm.Barrier()
            comm.rank or Path("out").rename("lost")
            comm.Barrier()
            comm.Abort(70)""")
    if not job_has_saved:
        start(program, tmp_path, "out", "sum", 12, code=75)
    said = run([BUILD / "bin/sbx", "run", "--machines", "2", "--ranks", "2", "--store",
                tmp_path / "nodes", "--", PYTHON, "-c", PRELUDE + program, tmp_path, "out", "sum",
                "-1"]).stdout
    assert (tmp_path / "lost").exists() and "sum 820;" in said
    assert said.count("began at 0;") == (1 if job_has_saved else 0)


@pytest.mark.parametrize("how", ["copy", "during the run", "put back", "archive"])
def test_a_folder_that_its_run_has_left_behind_skips_no_steps_unasked(
        tmp_path: Path, monkeypatch: pytest.MonkeyPatch, how: str) -> None:
    program = """
    import shutil
    def write(n):
        comm.rank or Path(words[0], f"frame{n}").touch()
        if (n, comm.rank, words[2]) == (11, 0, "during the run"):
            shutil.copytree("out", "copy", dirs_exist_ok=True)
    if words[2] == "archive":
        del os.environ["SBX_STORE"]
    archive = "archive" if words[2] == "archive" else f"{words[0]}-archive"
    with sbx.exit_on_error(), open_run(words[0], checkpoint_archive=archive) as run:
        run.protect_field("u", u, *where)
        run.solve(**count(u), after_step=write, last_step=int(words[1]))"""
    monkeypatch.setenv("SBX_FOLDER", "moved" if how == "archive" else "copied")
    out, copy = tmp_path / "out", tmp_path / "copy"
    start(program, tmp_path, out, 10, how)
    if how != "during the run":
        shutil.copytree(out, copy)
    start(program, tmp_path, out, 20, how)
    if how == "put back":  # With its old inode, so that it passes for the original.
        shutil.rmtree(out / ".sbx/checkpoints")
        copy = shutil.copytree(copy, out, dirs_exist_ok=True)
    before = files(tmp_path)
    assert "gone on to step 20" in start(program, tmp_path, copy, 30, how, code=64).stderr
    assert files(tmp_path) == before
    if how == "copy":
        start(program, tmp_path, shutil.copytree(out, tmp_path / "new"), 30, how)
        assert len(list(tmp_path.glob("new/frame*"))) == 30
    monkeypatch.setenv("SBX_ACCEPT_GAP", "1")
    assert "of step 20" in start(program, tmp_path, copy, 30, how).stderr


# Takes the folder and the last step. Steps 10 and 20 are saved, and step 11 makes a backup.
FRAMES = """
    import shutil
    def write(n):
        comm.rank or Path(words[0], f"frame{n}").touch()
        if n == 10:
            run.save_next()
        if (n, comm.rank) == (11, 0):
            shutil.copytree(words[0], "backup")
    with sbx.exit_on_error(), open_run(words[0], checkpoint_fingerprint="shot") as run:
        run.protect_field("u", u, *where)
        run.solve(**count(u), after_step=write, last_step=int(words[1]))"""


@pytest.mark.parametrize("folder, has_mark", [("out", True), ("out", False), ("backup", False)])
@declared(SBX_FOLDER="copied")
def test_a_backup_of_the_last_start_is_refused(tmp_path: Path, folder: str, has_mark: bool) -> None:
    start(FRAMES, tmp_path, "out", 20)
    if not has_mark:
        shutil.rmtree(tmp_path / "backup/.sbx")
    if folder == "out":  # It keeps its inode, so that it passes for the original.
        shutil.rmtree(tmp_path / "out/.sbx/checkpoints")
        shutil.copytree(tmp_path / "backup", tmp_path / "out", dirs_exist_ok=True)
    before = files(tmp_path)
    assert "gone on to step 20" in start(FRAMES, tmp_path, folder, 30, code=64).stderr
    assert files(tmp_path) == before


@declared(SBX_FOLDER="copied")
def test_a_kill_between_a_save_and_its_mark_is_no_gap(tmp_path: Path) -> None:
    start(FRAMES, tmp_path, "out", 20)
    old, new = sorted(tmp_path.glob("*/.sbx/checkpoints/*/mark"))
    shutil.copy(old, new)
    shutil.copytree(tmp_path / "out", tmp_path / "copy")
    for folder in "copy", "out":
        assert "of step 20" in start(FRAMES, tmp_path, folder, 30).stderr
        assert len(list(tmp_path.glob(f"{folder}/frame*"))) == 30


@declared(SBX_FOLDER="copied")
def test_a_folder_with_no_file_is_told_where_the_earlier_ones_are(tmp_path: Path) -> None:
    start(FRAMES, tmp_path, "out", 20)
    (tmp_path / "new/frames").mkdir(parents=True)
    assert f"(it was {tmp_path}/out)" in start(FRAMES, tmp_path, "new", 30, code=64).stderr


def test_a_leader_with_its_own_folder_is_told_whose_files_it_lacks(tmp_path: Path) -> None:
    program = """
    host = words[0][comm.rank]
    os.environ.update(SBX_MACHINE=host, SBX_STORE=os.path.abspath(f"stores/{host}"),
                      SBX_FINGERPRINT="counter", SBX_JOB="job", SBX_JOB_START=words[1])
    os.makedirs(f"disks/{host}", exist_ok=True)
    os.chdir(f"disks/{host}")
    with sbx.exit_on_error(), open_run("out", compress="lossless") as run:
        run.protect_field("u", u, *where)
        run.solve(**count(u), after_step=lambda n: None, last_step=int(words[1]))"""
    start(program, tmp_path, "abcd", 10, machines=4)
    assert "on a up to step 10" in start(program, tmp_path, "bcd", 20, machines=3).stderr
    assert "on b up to step 20" in start(program, tmp_path, "abcd", 30, machines=4).stderr


# Takes the folder, the last step, and how the body writes. A fourth word puts the stores inside.
WRITES = """
    def write(n):
        name, mode = {"new": (n, "w"), "appends": (0, "a"), "rewrites": (0, "w")}[words[2]]
        if comm.rank == 1:
            with open(f"{words[0]}/frames/{name}", mode) as file:
                file.write(f"{n:3}")
    if words[3:]:
        del os.environ["SBX_STORE"]
    os.makedirs(f"{words[0]}/frames", exist_ok=True)
    with sbx.exit_on_error(), open_run(words[0]) as run:
        run.protect_field("u", u, *where)
        run.solve(**count(u), after_step=write, last_step=int(words[1]))"""


@pytest.mark.parametrize("how, flag, early", [
    ("new", "-a", "frames"), ("appends", "-r", "frames"), ("rewrites", "-a", "frames"),
    ("rewrites", "-r", "frames"), ("new inside", "-a", "frames .sbx")])
@declared(SBX_FOLDER="copied")
def test_a_copy_that_took_its_files_before_the_last_save_is_refused(
        tmp_path: Path, how: str, flag: str, early: str) -> None:
    out, copy = tmp_path / "out", tmp_path / "copy"
    start(WRITES, tmp_path, out, 10, *how.split())
    copy.mkdir()
    run(["cp", flag, *(out / name for name in early.split()), copy])
    start(WRITES, tmp_path, out, 20, *how.split())
    run(["cp", flag, *(path for path in out.iterdir() if path.name not in early.split()), copy])
    before = files(tmp_path)
    assert "SBX_ACCEPT_GAP" in start(WRITES, tmp_path, copy, 30, *how.split(), code=64).stderr
    assert files(tmp_path) == before
    if (how, flag) == ("rewrites", "-a"):
        run(["cp", "-r", copy, tmp_path / "timeless"])
        assert "SBX_ACCEPT_GAP" in start(WRITES, tmp_path, "timeless", 20, how, code=64).stderr
    run(["cp", flag, out, tmp_path / "whole"])
    assert "of step 20" in start(WRITES, tmp_path, "whole", 30, *how.split()).stderr


@pytest.mark.parametrize("phases", ["ebb low", "ebb flood"])
@declared(SBX_FOLDER="copied")
def test_a_copy_may_have_what_its_original_wrote_after_the_last_save(
        tmp_path: Path, phases: str) -> None:
    program = """
    with sbx.exit_on_error(), open_run(words[0], compress="lossless") as run:
        run.protect_field("u", u, *where)
        run.solve(**count(u), last_step=int(words[1]),
                  after_step=lambda n: comm.rank or Path(words[0], "phase").write_text(words[2]))"""
    first, second = phases.split()
    start(program, tmp_path, "out", 10, first)
    start(program, tmp_path, "out", 20, second)
    run(["cp", "-r", tmp_path / "out", tmp_path / "torn"])
    (tmp_path / "torn/phase").write_text(first)
    assert "SBX_ACCEPT_GAP" in start(program, tmp_path, "torn", 30, first, code=64).stderr
    (tmp_path / "out/phase").write_text(first)  # As a job would that is killed before it saves.
    run(["cp", "-r", tmp_path / "out", tmp_path / "whole"])
    assert "of step 20" in start(program, tmp_path, "whole", 30, first).stderr


@declared(SBX_FOLDER="copied")
def test_files_may_be_removed_from_a_folder_that_was_whole(tmp_path: Path) -> None:
    start(WRITES, tmp_path, "out", 10, "new")
    run(["tar", "-C", tmp_path / "out", "-cf", tmp_path / "out.tar", "."])
    shutil.unpack_archive(tmp_path / "out.tar", tmp_path / "copy")
    start(WRITES, tmp_path, "copy", 10, "new")
    for folder in "copy", "out":
        shutil.rmtree(tmp_path / folder / "frames")
        assert "of step 10" in start(WRITES, tmp_path, folder, 20, "new").stderr


@pytest.mark.parametrize("hosts, emptied, code", [("bcd", "", 0), ("bcd", "bcd", 64),
                                                  ("abcd", "a", 64)])
def test_the_other_machines_folders_stand_for_marks_that_are_lost(
        tmp_path: Path, hosts: str, emptied: str, code: int) -> None:
    program = """
    host = words[0][comm.rank]
    os.environ.update(SBX_MACHINE=host, SBX_STORE=f"stores/{host}")
    with sbx.exit_on_error(), open_run(f"disks/{host}/out") as run:
        run.protect_field("u", u, *where)
        run.solve(**count(u), last_step=40,
                  after_step=lambda n: n == int(words[1]) and os.kill(os.getpid(), signal.SIGUSR1))
    """
    start(program, tmp_path, "abcd", 10, machines=4, code=75)
    for host in emptied:
        shutil.rmtree(tmp_path / f"disks/{host}/out")
    said = start(program, tmp_path, hosts, 0, machines=len(hosts), code=code).stderr
    assert ("give a fingerprint" if code else "wrote itself on a up to step") in said


def test_a_staged_folder_that_missed_a_job_needs_both_words(
        tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    def stage() -> None:
        for place in "out", "stores":
            shutil.rmtree(tmp_path / place)
        shutil.copytree(tmp_path / "home", tmp_path / "out")
    stop(tmp_path, "body", ARCHIVE)
    (tmp_path / "out").rename(tmp_path / "home")
    (tmp_path / "out").mkdir()
    stage()
    assert resumes(tmp_path, "out", "body", ARCHIVE)
    stage()
    for variable in "SBX_FINGERPRINT", "SBX_ACCEPT_GAP":
        assert variable in start(SUM, tmp_path, "out", "body", -1, ARCHIVE, code=64).stderr
        monkeypatch.setenv(variable, "1")
    assert resumes(tmp_path, "out", "body", ARCHIVE)


@declared(SBX_FOLDER="copied")
def test_a_chmod_does_not_make_a_folder_a_copy(tmp_path: Path) -> None:
    start(WRITES, tmp_path, "out", 10, "new")
    if run(["stat", "--format=%W", tmp_path]).stdout.strip() == "0":
        pytest.skip("this disk keeps no times of birth")
    (tmp_path / "out/frames/3").unlink()
    run(["cp", "-al", tmp_path / "out", tmp_path / "links"])
    assert "is a copy" in start(WRITES, tmp_path, "links", 20, "new", code=64).stderr
    run(["chmod", "-R", "g+w", tmp_path / "out"])
    assert "of step 10" in start(WRITES, tmp_path, "out", 20, "new").stderr
    run(["cp", "-a", tmp_path / "out", tmp_path / "torn"])
    (tmp_path / "torn/frames/5").unlink()
    shutil.rmtree(tmp_path / "out/frames")
    run(["cp", "-aT", tmp_path / "torn", tmp_path / "out"])
    assert "is a copy" in start(WRITES, tmp_path, "out", 30, "new", code=64).stderr


@pytest.mark.parametrize("is_copied_back", [False, True])
@declared(SBX_FOLDER="copied")
def test_a_folder_whose_disk_missed_the_last_saves_resumes_and_its_copy_does_not(
        tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_copied_back: bool) -> None:
    start(WRITES, tmp_path, "out", 10, "new")
    with monkeypatch.context() as full:
        preload(tmp_path, full, FULL_DISK.replace(".piece.", "/out/.sbx/").replace("WITHIN", "/")
                .replace("PATTERNS", f'"{tmp_path}/out/frames/15"'))
        start(WRITES, tmp_path, "out", 20, "new")
    run(["cp", "-a", tmp_path / "out", tmp_path / "copy"])
    assert "has gone on" in start(WRITES, tmp_path, "copy", 30, "new", code=64).stderr
    if is_copied_back:
        run(["cp", "-aT", tmp_path / "copy", tmp_path / "out"])
    assert " step 20" in start(WRITES, tmp_path, "out", 30, "new", code=64 * is_copied_back).stderr
