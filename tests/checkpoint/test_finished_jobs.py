"""Exit code 0 lets the disks be wiped, as 75 does."""
import shutil
from pathlib import Path

import pytest

from tests.checkpoint.folders import PRELUDE, exported, preload, start
from tests.support.mpirun import BUILD, MPIEXEC, PYTHON, Command, declared, needs_open_mpi, run
from tests.wave.solver import small_shot, solve, start as start_wave, wait, write_run

pytestmark = needs_open_mpi
# Each word is a shot. A file takes the place of the archive of `blocked` in its last step.
SHOTS = """
    import shutil
    def block(n):
        if (shot, n, comm.rank) == ("blocked", 20, 0) and not Path("was blocked").exists():
            Path("was blocked").touch()
            while not Path("archives/blocked").is_file():
                shutil.rmtree("archives/blocked", ignore_errors=True)
                Path("archives").mkdir(exist_ok=True)
                Path("archives/blocked").touch()
    for shot in words:
        if shot == "mend":
            comm.Barrier()
            comm.rank or Path("archives/blocked").unlink()
            continue
        u[...] = 0
        with sbx.exit_on_error(), open_run(shot, 20, compress="lossless",
                                           checkpoint_archive="archives/" + shot) as run:
            run.protect_field("u", u, *where)
            run.independent()
            run.solve(**count(u), after_step=block)"""
TEAMS = """
    sbx.join_job(comm, "independent")
    comm, words = comm.Split(comm.rank // 2), [words[comm.rank // 2]]
    u = np.zeros((6, 4, 4))
    where = (12, 4, 4), ((6 * comm.rank, 0, 0), u.shape)""" + SHOTS.replace(
    ", after_step=block", "")
TENDS = """
    sbx.assign_archives(comm, ".", "archives")"""

# Each reading of an archived piece is slow enough to be noted, and leaves the file `read`.
SLOW_ARCHIVE = r"""
    #define _GNU_SOURCE
    #include <dlfcn.h>
    #include <fcntl.h>
    #include <stdio.h>
    #include <string.h>
    #include <unistd.h>
    ssize_t pread(int file, void *bytes, size_t count, off_t offset) {
      char link[32], name[4096] = {0};
      sprintf(link, "/proc/self/fd/%d", file);
      if (readlink(link, name, sizeof name - 1) > 0 && strstr(name, "/archives/shot/") &&
          strstr(name, ".piece")) {
        close(creat("read", 0600));
        usleep(101000);
      }
      return ((typeof(&pread))dlsym(RTLD_NEXT, "pread"))(file, bytes, count, offset);
    }"""


def archived_step(root: Path, archive: str) -> float:
    return float(exported(root, archive, stores=archive).min())


def test_a_survey_takes_all_its_shots_and_gives_70_until_each_is_archived(tmp_path: Path) -> None:
    said = start(SHOTS, tmp_path, "blocked", "next", code=70).stderr
    assert "finished, but" in said and "blocked is not archived" in said
    assert archived_step(tmp_path, "archives/next") == 20
    start(TENDS, tmp_path, code=70)
    (tmp_path / "archives/blocked").unlink()
    start(TENDS, tmp_path)
    assert archived_step(tmp_path, "archives/blocked") == 20


def test_a_restart_goes_on_with_the_last_test(tmp_path: Path,
                                              monkeypatch: pytest.MonkeyPatch) -> None:
    preload(tmp_path, monkeypatch, SLOW_ARCHIVE)

    def reads(job: str, number: int) -> bool:
        (tmp_path / "read").unlink(missing_ok=True)
        with declared(SBX_JOB=job, SBX_JOB_START=str(number)):
            start(SHOTS, tmp_path, "shot")
        return (tmp_path / "read").exists()

    assert reads("a", 1) and not reads("a", 2)
    piece = max(tmp_path.glob("archives/shot/**/*.piece"))
    whole = piece.read_bytes()
    piece.write_bytes(bytes(len(whole)))
    assert reads("a", 3) and max(tmp_path.glob("archives/shot/**/*.piece")).read_bytes() == whole
    assert reads("b", 1)


def test_a_job_reads_an_earlier_jobs_result_once(tmp_path: Path,
                                                 monkeypatch: pytest.MonkeyPatch) -> None:
    """Each start dies after the run's end, as while it writes its output."""
    start(SHOTS, tmp_path, "shot")
    preload(tmp_path, monkeypatch, SLOW_ARCHIVE)
    dies = SHOTS + """
    import os
    comm.Barrier()
    if comm.rank == 0:
        with open("readings", "a") as readings:
            readings.write(str(int(Path("read").exists())))
        Path("read").unlink(missing_ok=True)
        if len(Path("readings").read_text()) < 4:
            os.kill(os.getpid(), 9)
    comm.Barrier()"""
    run([BUILD / "bin/sbx", "supervise", "--", MPIEXEC, "-n", "2", "env", "SBX_MACHINE=m0",
         PYTHON, "-c", PRELUDE + dies, tmp_path, "shot"])
    assert (tmp_path / "readings").read_text() == "1100"


def test_a_restart_goes_on_with_the_test_of_a_stop(tmp_path: Path,
                                                   monkeypatch: pytest.MonkeyPatch) -> None:
    preload(tmp_path, monkeypatch, SLOW_ARCHIVE)
    stops = SHOTS.replace("def block(n):", """def block(n):
        import signal
        if (shot, n) == ("stops", 1):
            signal.raise_signal(signal.SIGUSR1)""")
    with declared(SBX_JOB="a", SBX_JOB_START="1"):
        start(stops, tmp_path, "shot", "stops", code=75)
    (tmp_path / "read").unlink()
    with declared(SBX_JOB="a", SBX_JOB_START="2"):
        start(SHOTS, tmp_path, "shot")
    assert not (tmp_path / "read").exists()


def test_the_last_test_mends_the_archive_of_a_run_that_is_left_open(tmp_path: Path) -> None:
    start("""
    run = open_run("shot", 20, compress="lossless", checkpoint_archive="archives/shot")
    run.protect_field("u", u, *where)
    run.solve(**count(u))
    if comm.rank == 0:
        piece = max(Path("archives").glob("**/*-step20-*.piece"))
        piece.write_bytes(bytes(piece.stat().st_size))
    comm.Barrier()
    MPI.Finalize()
    os._exit(0)""", tmp_path)
    assert archived_step(tmp_path, "archives/shot") == 20


def test_an_archive_that_is_back_by_the_jobs_end_fails_nothing(tmp_path: Path) -> None:
    start(SHOTS, tmp_path, "blocked", "mend")
    assert archived_step(tmp_path, "archives/blocked") == 20


def test_a_teams_result_counts(tmp_path: Path) -> None:
    start(TEAMS, tmp_path, "first", "second", machines=4)
    shutil.rmtree(tmp_path / "archives/second")
    (tmp_path / "archives/second").touch()
    said = start(TEAMS, tmp_path, "first", "second", machines=4, code=70).stderr
    assert "second is not archived" in said


def on_nodes(root: Path, options: str, program: str, *words: str) -> Command:
    prelude = PRELUDE.replace('SBX_MACHINE=f"m{comm.rank}", SBX_STORE=f"stores/{comm.rank}",', "")
    return [BUILD / "bin/sbx", "run", *options.split(), "--store", root / "stores", "--", PYTHON,
            "-c", prelude + program, root, *words]


def test_a_launcher_gives_70_too_and_at_once(tmp_path: Path) -> None:
    command = on_nodes(tmp_path, "--machines 2 --ranks 2", SHOTS, "blocked")
    said = run(command, 70).stderr
    assert "blocked is not archived" in said and "starting incarnation" not in said
    (tmp_path / "archives/blocked").unlink()
    run(command)
    assert archived_step(tmp_path, "archives/blocked") == 20


def test_a_result_on_idle_members_counts_and_is_archived(tmp_path: Path) -> None:
    run(on_nodes(tmp_path, "--machines 4 --ranks 4", TEAMS, "first", "second"))
    shutil.rmtree(tmp_path / "archives/second")
    (tmp_path / "archives/second").touch()
    again = on_nodes(tmp_path, "--machines 2 --spares 2 --ranks 2", SHOTS, "first")
    assert "second is not archived" in run(again, 70).stderr
    (tmp_path / "archives/second").unlink()
    run(again)
    assert archived_step(tmp_path, "archives/second") == 20


@pytest.mark.parametrize("ending", ["os._exit(0)", "os.execvp('true', ['true'])"])
def test_an_ending_with_no_exit_handlers_gives_70_too(tmp_path: Path, ending: str) -> None:
    program = f"{SHOTS}\n    MPI.Finalize()\n    {ending}"
    assert "blocked is not archived" in start(program, tmp_path, "blocked", code=70).stderr
    (tmp_path / "archives/blocked").unlink()
    start(program, tmp_path, "blocked")


def test_so_does_the_wave_solver(tmp_path: Path) -> None:
    file = write_run(tmp_path, small_shot(steps=20, checkpoint_every_s=600, checkpoint_copies=1))
    solve(file, tmp_path / "out", [1])
    (tmp_path / "archive").touch()
    job = start_wave(file, tmp_path / "out", [1], archive=str(tmp_path / "archive"))
    assert "is not archived" in wait(job, 70)


@pytest.mark.parametrize("how", ["rm -r archives first", "find archives first -mindepth 1 -delete"])
def test_a_run_whose_folder_and_archive_are_gone_is_archived_again(
        tmp_path: Path, how: str) -> None:
    start(SHOTS, tmp_path, "first")
    run(["sh", "-c", f"cd {tmp_path} && {how}"])
    start(SHOTS, tmp_path, "next")
    shutil.rmtree(tmp_path / "stores")
    (rescued,) = tmp_path.glob("archives/first/earlier/*")
    assert archived_step(tmp_path, str(rescued)) == 20
    assert "fresh start" in start(SHOTS, tmp_path, "first").stderr


def test_a_result_on_machines_with_no_ranks_counts(tmp_path: Path) -> None:
    elsewhere = """
    os.environ.update(SBX_MACHINE=f"n{comm.rank}", SBX_STORE=f"others/{comm.rank}")"""
    start(SHOTS, tmp_path, "blocked", code=70)
    (tmp_path / "archives/blocked").unlink()
    assert "with no ranks, such as m0" in start(elsewhere + SHOTS, tmp_path, "next", code=70).stderr


# The first word gives each rank's machine.
ON = """
    name = words.pop(0)[comm.rank]
    os.environ.update(SBX_MACHINE="m" + name, SBX_STORE="stores/" + name)"""
KILLED = """
    with open_run("killed", compress="lossless", checkpoint_every_steps=10,
                  checkpoint_archive="archives/killed") as run:
        run.protect_field("u", u, *where)
        run.independent()
        run.solve(**count(u), after_step=lambda n: n == 15 and (
            await_event(run, 10, ["checkpoint_saved"]), comm.Barrier(), os._exit(9)))"""
STOPPED = """
    with sbx.exit_on_error(), open_run("stopped", 10 ** 6, compress="lossless",
                                       checkpoint_archive="archives/stopped") as run:
        run.protect_field("u", u, *where)
        run.independent()
        run.solve(**count(u), after_step=lambda n: n == 5 and os.kill(os.getpid(), signal.SIGUSR1))
"""
CAUGHT = """
    try:
        with open_run("last", 20, compress="off", checkpoint_fingerprint="last") as run:
            run.protect_field("u", u, *where)
            run.no_test_steps()
            run.solve(lambda n: np.add(u, np.nan, out=u))
    except sbx.Error:
        print("caught")"""


def test_a_removed_run_that_lies_partly_on_other_machines_fails_no_job(tmp_path: Path) -> None:
    start(ON + SHOTS, tmp_path, "0123", "first", machines=4)
    for removed in "first", "archives/first":
        shutil.rmtree(tmp_path / removed)
    assert "first is not archived" in start(ON + SHOTS, tmp_path, "04", "next").stderr
    start(ON + STOPPED, tmp_path, "04", code=75)
    start(ON + SHOTS, tmp_path, "123", "third", machines=3)
    (rescued,) = tmp_path.glob("archives/first/earlier/*")
    assert archived_step(tmp_path, str(rescued)) == 20


@pytest.mark.parametrize("is_removed", [False, True])
def test_nor_does_another_jobs_killed_run(tmp_path: Path, is_removed: bool) -> None:
    (tmp_path / "archives").mkdir()
    (tmp_path / "archives/killed").symlink_to("no/such/folder")
    start(ON + KILLED, tmp_path, "0123", machines=4, code=9)
    (tmp_path / "archives/killed").unlink()
    if is_removed:
        shutil.rmtree(tmp_path / "killed")
    assert "killed is not archived" in start(ON + SHOTS, tmp_path, "04", "next").stderr
    if not is_removed:
        start(ON + TENDS, tmp_path, "04", code=70)


def test_an_error_that_the_program_catches_skips_no_test(tmp_path: Path) -> None:
    start(SHOTS, tmp_path, "blocked", code=70)
    result = start(SHOTS + CAUGHT, tmp_path, "next", code=70)
    assert "caught" in result.stdout and "blocked is not archived" in result.stderr


# Takes the archives' folder or "", the shot that is stopped, and the shots.
LATE = """
    archives, stopped, *shots = words
    for shot in shots:
        u[...] = 0
        archive = dict(checkpoint_archive=f"{archives}/{shot}") if archives else {}
        with sbx.exit_on_error(), open_run(shot, 10 ** 6, compress="lossless", **archive) as run:
            run.protect_field("u", u, *where)
            run.independent()
            run.solve(**count(u), last_step=10 ** 6 if shot == stopped else 20,
                      before_steps=lambda n: shot == stopped and signal.raise_signal(
                          signal.SIGUSR1))"""


@pytest.mark.parametrize("way_out", ["opens", "declares"])
def test_a_stop_minds_the_runs_beside_one_that_gets_its_archive_late(tmp_path: Path,
                                                                     way_out: str) -> None:
    start(LATE, tmp_path, "", "", "first", "second")
    for _ in range(2):
        said = start(LATE, tmp_path, "archives", "first", "first", "second", code=70).stderr
        assert "second has no archive" in said
    if way_out == "opens":
        start(LATE, tmp_path, "archives", "first", "second", "first", code=75)
        assert archived_step(tmp_path, "archives/second") == 20
    else:
        declares = "\n    sbx.assign_archives(comm, '', '')"
        start(declares + LATE, tmp_path, "archives", "first", "first", code=75)
