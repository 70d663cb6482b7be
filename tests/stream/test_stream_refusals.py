"""A stream refuses each frame that a restart could repeat, miss or misplace."""
import shutil
from pathlib import Path

import pytest

from tests.checkpoint.folders import start
from tests.support.mpirun import declared, needs_open_mpi

pytestmark = needs_open_mpi
MISTAKES = """
    def refused(words, call, *arguments):
        try:
            call(*arguments)
        except sbx.Error as error:
            assert words in str(error), error
        else:
            assert False, words
    with sbx.exit_on_error(), open_run("out", steps=1) as run:
        run.protect_field("u", u, *where)
        log = sbx.Stream(run, "log")
        refused("already", sbx.Stream, run, "./log")
        refused("same file", sbx.Stream, run, f"log{comm.rank}")
        refused("not a regular file", sbx.Stream, run, Path.cwd())
        refused("different bytes", log.append, 0, str(comm.rank))
        refused("same call", [log.append, log.append_parts][comm.rank], 0, "x")
        refused("fill the grid", log.append_field, 0, u, (13, 4, 4), where[1])
        refused("lie in the grid", log.append_field, 0, u, (11, 4, 4), where[1])
        refused("log", log.append_field, 0, u, where[0], ((0, 0, 0), u.shape))
        refused("has the shape [4, 4, 6]", log.append_field, 0, u.T, *where)
        sbx.Stream(run, "vectors").append_field(0, u.reshape(-1, 2), *where)
        refused("has 16 values", log.append_field, 0, u[0], *where)
        refused("repeat it or miss it", log.append, 1, "x")
        def before(_):
            refused("make it before", sbx.Stream, run, "late")
            refused("the header", log.append, 0, "x")
            refused("repeat it or miss it", log.append, 1, "x")
        def after(_):
            refused("repeat it or miss it", log.append, 2, "x")
            refused("the trailer", log.append, log.TRAILER, "x")
            log.append(1, "step")
        run.solve(**count(u), before_steps=before, after_step=after)
        refused("repeat it or miss it", log.append, 1, "x")"""
# Takes the last step, whether it has the stream, and the source's amplitude.
LOG = """
    with sbx.exit_on_error(), open_run("out") as run:
        run.protect_field("u", u, *where)
        log = sbx.Stream(run, "log") if words[1] != "without" else None
        def write(n):
            if log:
                log.append(n, str(n))
            if words[1] == "removes":
                Path("out/log").unlink(missing_ok=True)
        run.solve(**count(u) | dict(sources=lambda n: [float(words[2])]), after_step=write,
                  last_step=int(words[0]))
        if log:
            log.append(log.TRAILER, ".")"""


def test_misplaced_frames_are_refused_and_leave_nothing(tmp_path: Path) -> None:
    start(MISTAKES, tmp_path)
    assert (tmp_path / "out/log").read_text() == "step"


def test_a_refused_start_leaves_the_file_alone(tmp_path: Path) -> None:
    start(LOG, tmp_path, 3, "with", 1)
    start(LOG, tmp_path, 4, "with", 2, code=64)
    start(LOG, tmp_path, 4, "without", 1)
    assert "without the stream log" in start(LOG, tmp_path, 5, "with", 1, code=64).stderr
    assert (tmp_path / "out/log").read_text() == "123."


def test_a_run_whose_file_is_removed_does_not_end_well(tmp_path: Path) -> None:
    assert "removed or replaced" in start(LOG, tmp_path, 3, "removes", 1, code=70).stderr
    start(LOG, tmp_path, 3, "with", 1)
    assert (tmp_path / "out/log").read_text() == "123."


def test_a_second_run_cannot_take_the_first_ones_file(tmp_path: Path) -> None:
    shots = """
    for folder in "first", "./first/", "second":
        u[...] = 0
        with sbx.exit_on_error(), open_run(folder, steps=3) as run:
            run.protect_field("u", u, *where)
            log = sbx.Stream(run, Path("log").absolute())
            run.solve(**count(u), after_step=lambda n: log.append(n, str(n)))
            log.append(log.TRAILER, folder)"""
    assert "Give each run its own file" in start(shots, tmp_path, code=64).stderr
    assert (tmp_path / "log").read_text() == "123./first/"


# Takes the folder (or - for a run with no store), the file, the last step, and the fingerprint. A
# fifth word makes it fail in step 2.
SHOT = """
    if words[0] == "-":
        del os.environ["SBX_STORE"]
    def write(n):
        log.append(n, words[3])
        if n == 2 and words[4:]:
            raise sbx.Error("as asked", 70)
    with sbx.exit_on_error(), open_run(words[0].strip("-"), checkpoint_fingerprint=words[3]) as run:
        run.protect_field("u", u, *where)
        log = sbx.Stream(run, Path(words[1]).absolute())
        run.solve(**count(u), after_step=write, last_step=int(words[2]))"""


@pytest.mark.parametrize("first, second", [("a", "b"), ("a", "a"), ("-", "-"), ("", "a")])
def test_another_command_s_file_is_not_replaced(tmp_path: Path, first: str, second: str) -> None:
    if first:
        start(SHOT, tmp_path, first, "log", 3, "x")
        shutil.rmtree(tmp_path / first, ignore_errors=True)
    else:
        (tmp_path / "log").write_text("xxx")
    assert "did not write" in start(SHOT, tmp_path, second, "log", 3, "y", code=64).stderr
    (tmp_path / "log").rename(tmp_path / "kept")
    start(SHOT, tmp_path, second, "log", 3, "y")
    assert [(tmp_path / name).read_text() for name in ("kept", "log")] == ["xxx", "yyy"]


def test_two_teams_cannot_share_a_file(tmp_path: Path) -> None:
    teams = """
    sbx.join_job(comm, "independent")
    world, comm = comm, MPI.COMM_SELF
    def write(n):
        log.append(n, str(world.rank))
        world.Barrier()
    try:
        with open_run(f"shot{world.rank}", steps=2, checkpoint_copies=1) as run:
            run.protect_field("u", u, u.shape, ((0, 0, 0), u.shape))
            log = sbx.Stream(run, Path("log").absolute())
            world.rank and world.Barrier()
            run.solve(**count(u), after_step=write)
    except sbx.Error as error:
        print(error)
        world.Barrier()"""
    assert "did not write" in start(teams, tmp_path).stdout
    assert (tmp_path / "log").read_text() == "00"


@pytest.mark.parametrize("first_line", ["", 'del os.environ["SBX_STORE"]'], ids=["apart", "inside"])
@declared(SBX_FOLDER="copied")
def test_a_copy_takes_a_file_only_if_its_stores_hold_every_frame(tmp_path: Path,
                                                                 first_line: str) -> None:
    shot = f"    {first_line}{SHOT}"
    start(shot, tmp_path, "a", "log", 3, "x")
    for copy in "bc":
        shutil.copytree(tmp_path / "a", tmp_path / copy)
    start(shot, tmp_path, "b", "log", 5, "x")
    for behind in "ac":
        start(shot, tmp_path, behind, "log", 4, "x", code=64)
    assert (tmp_path / "log").read_text() == "xxxxx"


@declared(SBX_FOLDER="copied")
def test_a_copied_folder_has_its_own_file(tmp_path: Path) -> None:
    start(SHOT, tmp_path, "a", "a/log", 3, "x")
    shutil.copytree(tmp_path / "a", tmp_path / "b")
    for folder, steps in ("b", 5), ("a", 4):
        start(SHOT, tmp_path, folder, f"{folder}/log", steps, "x")
        assert (tmp_path / folder / "log").read_text() == "x" * steps


@pytest.mark.parametrize("folder", ["a", "-"])
def test_a_run_that_never_saved_starts_again_on_other_disks(
        tmp_path: Path, monkeypatch: pytest.MonkeyPatch, folder: str) -> None:
    monkeypatch.setenv("SBX_JOB", "job")
    start(SHOT, tmp_path, folder, "log", 3, "x", "fails", code=70)
    shutil.rmtree(tmp_path / "stores", ignore_errors=True)
    start(SHOT, tmp_path, folder, "log", 3, "x")
    assert (tmp_path / "log").read_text() == "xxx"


def test_a_whole_file_is_kept_though_its_run_never_finished(tmp_path: Path) -> None:
    program = """
    def leave():
        comm.Barrier()
        MPI.Finalize()
        os._exit(0)
    with sbx.exit_on_error(), open_run("out", steps=3, checkpoint_fingerprint="shot") as run:
        run.protect_field("u", u, *where)
        log = sbx.Stream(run, "log")
        run.solve(**count(u), after_step=lambda n: log.append(n, words[0]),
                  bearable=leave if words[0] == "x" else None)"""
    start(program, tmp_path, "x")
    shutil.rmtree(tmp_path / "stores")
    start(program, tmp_path, "y", code=64)
    assert (tmp_path / "out/log").read_text() == "xxx"


def test_a_new_folder_does_not_follow_a_run_that_lacks_its_stream(tmp_path: Path) -> None:
    start(SHOT.replace("sbx.Stream", "print").replace("after_step=write, ", ""), tmp_path,
          "a", "a/log", 3, "x")
    start(SHOT, tmp_path, "b", "b/log", 3, "x")
    assert (tmp_path / "b/log").read_text() == "xxx"


@declared(SBX_FOLDER="moved")
def test_absolute_paths_that_end_alike_are_different_streams(tmp_path: Path) -> None:
    program = """
    with sbx.exit_on_error(), open_run(words[0]) as run:
        run.protect_field("u", u, *where)
        logs = {x: sbx.Stream(run, Path(words[0], x, "in/log").absolute()) for x in words[1]}
        run.solve(**count(u), after_step=lambda n: [logs[x].append(n, x) for x in logs],
                  last_step=int(words[2]))"""
    assert "already" in start(program, tmp_path, "twice", "uu", 2, code=64).stderr
    start(program, tmp_path, "out", "uv.", 2)
    (tmp_path / "out").rename(tmp_path / "moved")
    start(program, tmp_path, "moved", ".uv", 3)
    for x in "uv.":
        assert (tmp_path / "moved" / x / "in/log").read_text() == 3 * x
