"""What befalls the folders of a run: a clear-out, rot in its small files, an archive that fails."""
from pathlib import Path

import pytest

from tests.checkpoint.folders import COUNTER, fill_disks, preload, sbx, start
from tests.support.mpirun import needs_open_mpi

pytestmark = needs_open_mpi
ARCHIVE = "checkpoint_archive=archive"
NOTES_READS = r"""
    #define _GNU_SOURCE
    #include <dlfcn.h>
    #include <stdio.h>
    #include <string.h>
    #include <unistd.h>
    ssize_t pread(int file, void *bytes, size_t count, off_t offset) {
      char link[32], name[4096] = {0};
      sprintf(link, "/proc/self/fd/%d", file);
      if (offset == 0 && readlink(link, name, sizeof name - 1) > 0 && strstr(name, "/archive/") &&
          strstr(name, ".piece")) {
        FILE *notes = fopen("reads", "a");
        fprintf(notes, "%s\n", name);
        fclose(notes);
      }
      return ((typeof(&pread))dlsym(RTLD_NEXT, "pread"))(file, bytes, count, offset);
    }"""
# Once the file `ending` exists, each read of a piece is slow, and sends SIGUSR1.
STOPS_IN_READS = NOTES_READS.replace(
    'strstr(name, "/archive/")', '!access("ending", F_OK)').replace(
    "fclose(notes);", """fclose(notes);
        extern int kill(pid_t, int);
        kill(getpid(), 10);
        usleep(20000);""")


def test_a_stop_reads_its_runs_archive_once(tmp_path: Path,
                                            monkeypatch: pytest.MonkeyPatch) -> None:
    preload(tmp_path, monkeypatch, NOTES_READS)
    program = """
    with sbx.exit_on_error(), open_run("out", compress="lossless", checkpoint_archive="archive",
                                       checkpoint_every_steps=1000) as run:
        run.protect_field("u", u, *where)
        run.solve(**count(u), after_step=lambda n: n == 5 and os.kill(os.getpid(), signal.SIGUSR1))
    """
    start(program, tmp_path, code=75, machines=3)
    reads = (tmp_path / "reads").read_text().split()
    assert reads.count(max(reads)) == 1


def test_a_stop_cuts_short_the_last_reading_of_results_and_the_next_job_reads_all(
        tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """At the run's end, each read of a piece is slow, and sends the signal."""
    program = """
    with sbx.exit_on_error(), open_run("out", steps=20, compress="lossless") as run:
        run.protect_field("u", u, *where)
        def keep(n):
            run.keep(f"a{n}", u, *where)
            run.keep(f"b{n}", u, *where)
        run.solve(**count(u), after_step=keep,
                  before_steps=lambda n: words and open("ending", "w").close())
    """
    start(program, tmp_path)
    preload(tmp_path, monkeypatch, STOPS_IN_READS)

    def copy_at(path: Path) -> tuple[str, str]:
        return path.parts[-4], path.name
    read: list[set[tuple[str, str]]] = []
    for code in 75, 0:
        if code == 0:
            monkeypatch.undo()
            preload(tmp_path, monkeypatch, STOPS_IN_READS.replace("kill(getpid(), 10);", ""))
        start(program, tmp_path, "stops", code=code)
        read.append({copy_at(Path(name)) for name in (tmp_path / "reads").read_text().split()})
        (tmp_path / "reads").unlink()
        (tmp_path / "ending").unlink()
    pieces = set(map(copy_at, tmp_path.rglob("*.piece")))
    assert len(read[0]) < len(pieces) / 2 and len(pieces - read[1]) <= 4


def test_a_stop_does_not_hide_a_frame_that_the_last_reading_has_found_lost(
        tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    program = """
    with sbx.exit_on_error(), open_run("out", steps=40, compress="lossless") as run:
        run.protect_field("u", u, *where)
        frames = sbx.Series(run, "frames", u.dtype, *where)
        run.solve(**count(u), after_step=lambda n: (frames.append(n, u), run.save_next()),
                  before_steps=lambda n: words and open("ending", "w").close())
    """
    start(program, tmp_path)
    first = min(path.stem for path in tmp_path.glob("stores/0/**/*.list"))
    for copy in tmp_path.rglob(f"{first}-rank0.piece"):
        copy.write_bytes(bytes(copy.stat().st_size))
    preload(tmp_path, monkeypatch, STOPS_IN_READS)
    assert "cannot be read" in start(program, tmp_path, "stops", code=64).stderr


def test_a_run_goes_on_after_its_empty_folders_are_cleared_out(tmp_path: Path) -> None:
    program = """
    def clear_out(n):
        comm.Barrier()
        if comm.rank == 0:
            os.system("find . -mindepth 1 -type d -empty -delete")
        comm.Barrier()
    with sbx.exit_on_error(), open_run("out", 5, compress="lossless") as run:
        run.protect_field("u", u, *where)
        run.solve(**count(u), last_step=1, before_steps=clear_out)"""
    assert "FAILED" not in start(program, tmp_path).stderr
    assert list(tmp_path.glob("out/.sbx/checkpoints/*/mark"))
    sbx("verify", tmp_path)


def test_a_damaged_roster_or_mark_fails_verify_until_a_start_mends_it(tmp_path: Path) -> None:
    start(COUNTER, tmp_path, "out", 10, -1, ARCHIVE)
    records = [*tmp_path.rglob("roster"), *tmp_path.rglob("mark")]
    assert len(records) == 5
    for path in records:
        whole = path.read_bytes()
        path.write_bytes(bytes(len(whole)))
        assert f"DAMAGED in {path.parents[2]}: {path.name}" in sbx("verify", tmp_path, code=1)
        path.write_bytes(whole)
    for path in records[1:]:
        path.write_bytes(bytes(path.stat().st_size))
    start(COUNTER, tmp_path, "out", 10, -1, ARCHIVE)
    sbx("verify", tmp_path)


def test_an_archive_that_was_left_behind_fails_verify(tmp_path: Path,
                                                      monkeypatch: pytest.MonkeyPatch) -> None:
    start(COUNTER, tmp_path, "out", 10, -1, ARCHIVE)
    (tmp_path / "full").touch()
    fill_disks(tmp_path, monkeypatch, [tmp_path / "full"], within="/archive/drafts/")
    start(COUNTER, tmp_path, "out", 20, -1, ARCHIVE, code=70)
    assert "the archive is behind" in sbx("verify", tmp_path, code=1)
    sbx("verify", tmp_path / "stores")
    (tmp_path / "full").unlink()
    start(COUNTER, tmp_path, "out", 20, -1, ARCHIVE)
    sbx("verify", tmp_path)
