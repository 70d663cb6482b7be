"""Each job of a chain has a new or an emptied folder, and whatever machines it gets."""
import shutil
from pathlib import Path

import pytest

from tests.checkpoint.folders import files, start
from tests.support.mpirun import declared, needs_open_mpi, run

pytestmark = needs_open_mpi
# Takes the folder, the machines, the last step, the step in which it is stopped, and the
# compression. A rounded checkpoint makes a pass lossy. Rank 0 writes a file in each step if
# there is a sixth word.
JOB = """
    host = words[1][comm.rank]
    os.environ.update(SBX_MACHINE=host, SBX_STORE=f"stores/{host}")
    u = np.zeros((36 // comm.size, 32, 32))
    where = (36, 32, 32), ((len(u) * comm.rank, 0, 0), u.shape)
    shape = np.random.default_rng(0).normal(size=u.shape)
    def after_step(n):
        if words[5:] and comm.rank == 0:
            Path(words[0], f"frame{n}").touch()
        if n == int(words[3]):
            os.kill(os.getpid(), signal.SIGUSR1)
    with sbx.exit_on_error(), open_run(words[0], 200, checkpoint_archive="archive",
                                       compress=words[4], checkpoint_fingerprint="shot") as run:
        run.protect_field("u", u, *where, norm="energy", weights=np.ones(1))
        run.solve(**count(u) | dict(advance=lambda a: np.add(u, a[0] * shape, out=u)),
                  after_step=after_step, last_step=int(words[2]))"""


def job(root: Path, folder: str, hosts: str, *words: object, code: int = 0) -> str:
    return start(JOB, root, folder, hosts, *words, code=code, machines=len(hosts)).stderr


def saved_step(said: str) -> int:
    return int(said.split("with step ")[1].split()[0])


@pytest.mark.parametrize("second_hosts", ["cde", "def"])
@declared(SBX_FOLDER="moved")
def test_earlier_machines_go_on_from_the_archive(tmp_path: Path, second_hosts: str) -> None:
    job(tmp_path, "one", "abc", 200, 10, "lossless", code=75)
    saved = saved_step(job(tmp_path, "two", second_hosts, 200, 60, "lossless", code=75))
    said = job(tmp_path, "three", "abc", 200, 0, "lossless")
    assert f"checkpoint of step {saved}" in said and "a store of its own" not in said


@declared(SBX_FOLDER="moved")
def test_so_do_they_if_each_job_extends_the_run(tmp_path: Path) -> None:
    job(tmp_path, "one", "ab", 20, 0, "lossless")
    job(tmp_path, "two", "cd", 40, 0, "lossless")
    assert "checkpoint of step 40" in job(tmp_path, "three", "ab", 60, 0, "lossless")


@pytest.mark.parametrize("folder, last_step", [("new", 200), ("out", 200), ("out", 180)])
@declared(SBX_FOLDER="moved")
def test_a_second_pass_is_not_passed_over_for_the_first(tmp_path: Path, folder: str,
                                                        last_step: int) -> None:
    job(tmp_path, "out", "ab", 200, 100, "always", code=75)
    said = job(tmp_path, "out", "cd", 200, 30, "off", code=75)
    assert "starts over" in said
    shutil.rmtree(tmp_path / "out")
    again = job(tmp_path, folder, "ab", last_step, 0, "off")
    assert f"checkpoint of step {saved_step(said)}" in again and "starts over" not in again


@pytest.mark.parametrize("folder, hosts", [("out", "ab"), ("out", "cd"), ("new", "ab"),
                                           ("new", "bc")])
def test_an_empty_folder_is_refused_if_the_steps_wrote_files(
        tmp_path: Path, monkeypatch: pytest.MonkeyPatch, folder: str, hosts: str) -> None:
    saved = saved_step(job(tmp_path, "out", "ab", 200, 10, "lossless", "writes", code=75))
    shutil.rmtree(tmp_path / "out")
    before = files(tmp_path / "archive")
    word, value = ("SBX_ACCEPT_GAP", "1") if folder == "out" else ("SBX_FOLDER", "moved")
    assert word in job(tmp_path, folder, hosts, 60, 0, "lossless", "writes", code=64)
    assert files(tmp_path / "archive") == before
    monkeypatch.setenv(word, value)
    assert f"checkpoint of step {saved}" in job(tmp_path, folder, hosts, 60, 0, "lossless")


@declared(SBX_FOLDER="copied")
def test_a_copy_without_times_must_have_the_bytes_of_the_last_save(tmp_path: Path) -> None:
    program = """
    def write(n):
        comm.rank or Path(words[0], "status").write_text(f"{n:3}")
    with sbx.exit_on_error(), open_run(words[0], compress="lossless") as run:
        run.protect_field("u", u, *where)
        run.solve(**count(u), after_step=write, last_step=int(words[1]))"""
    start(program, tmp_path, "out", 20)
    for copy in "torn", "whole":
        run(["cp", "-r", tmp_path / "out", tmp_path / copy])
    (tmp_path / "torn/status").write_text("  7")  # No save has seen that.
    assert "lacks status" in start(program, tmp_path, "torn", 30, code=64).stderr
    assert "of step 20" in start(program, tmp_path, "whole", 30).stderr


@declared(SBX_FOLDER="copied")
def test_a_copy_without_times_needs_its_original_for_a_file_that_no_save_read(
        tmp_path: Path) -> None:
    program = """
    def write(n):
        if comm.rank == 0:
            with open(f"{words[0]}/large", "wb") as file:
                file.write(f"{n:3}".encode())
                file.truncate(17 << 20)
    with sbx.exit_on_error(), open_run(words[0], compress="lossless") as run:
        run.protect_field("u", u, *where)
        run.solve(**count(u), after_step=write, last_step=int(words[1]))"""
    start(program, tmp_path, "out", 1)
    for copy in "torn", "whole":
        run(["cp", "-r", tmp_path / "out", tmp_path / copy])
    with open(tmp_path / "torn/large", "r+b") as file:
        file.write(b"  0")
    assert "lacks large" in start(program, tmp_path, "torn", 3, code=64).stderr
    assert "of step 1" in start(program, tmp_path, "whole", 3).stderr


# A launcher's starts, of which the first is stopped. Takes the machines, the start's number, the
# folder with {} for the machine, and the ranks that write a file in each step.
RESTARTED = """
    host = words[0][comm.rank]
    os.environ.update(SBX_MACHINE=host, SBX_STORE=f"stores/{host}", SBX_FINGERPRINT="counter",
                      SBX_JOB="job", SBX_JOB_START=words[1])
    folder = words[2].format(host)
    os.makedirs(folder, exist_ok=True)
    def write(n):
        if str(comm.rank) in words[3]:
            Path(folder, f"frame{n}").touch()
        if n == 10:
            os.kill(os.getpid(), signal.SIGUSR1)
    with sbx.exit_on_error(), open_run(folder, compress="lossless") as run:
        run.protect_field("u", u, *where)
        run.solve(**count(u), after_step=write)"""


@pytest.mark.parametrize("writers, hosts, emptied, lacking", [
    ("0", "bcd", "", "a"), ("2", "abd", "", "c"), ("2", "abcd", "c", "c"), ("2", "abc", "", ""),
    ("none", "bcd", "", "")])
def test_a_job_needs_the_machines_in_whose_own_folders_it_wrote(
        tmp_path: Path, monkeypatch: pytest.MonkeyPatch, writers: str, hosts: str, emptied: str,
        lacking: str) -> None:
    def restart(hosts: str, number: int, code: int = 0) -> str:
        return start(RESTARTED, tmp_path, hosts, number, "disks/{}/out", writers, code=code,
                     machines=len(hosts)).stderr
    for host in "abcd":
        (tmp_path / f"disks/{host}/out").mkdir(parents=True)
        (tmp_path / f"disks/{host}/out/model").touch()  # An input is no file of the steps.
    saved = saved_step(restart("abcd", 1, code=75))
    for host in emptied:
        shutil.rmtree(tmp_path / f"disks/{host}/out")
    if lacking:
        assert f"wrote itself on {lacking} up to step {saved}" in restart(hosts, 2, code=64)
        monkeypatch.setenv("SBX_ACCEPT_GAP", "1")
    assert f"of step {saved}" in restart(hosts, 2)


@pytest.mark.parametrize("writers, code", [("0", 64), ("none", 0)])
def test_a_launchers_restart_notices_an_emptied_folder(tmp_path: Path, writers: str,
                                                       code: int) -> None:
    start(RESTARTED, tmp_path, "ab", 1, "out", writers, code=75, machines=2)
    shutil.rmtree(tmp_path / "out")
    said = start(RESTARTED, tmp_path, "ab", 2, "out", writers, code=code, machines=2).stderr
    assert ("SBX_ACCEPT_GAP" if code else "checkpoint of step") in said


def test_an_input_that_each_start_stages_anew_is_no_file_of_the_steps(tmp_path: Path) -> None:
    for number, hosts, code in (1, "abcd", 75), (2, "abcd", 0), (3, "bcd", 0):
        for host in hosts:
            (tmp_path / f"disks/{host}/out").mkdir(parents=True, exist_ok=True)
            (tmp_path / f"disks/{host}/out/model").write_text("an input")
        start(RESTARTED, tmp_path, hosts, number, "disks/{}/out", "none", code=code,
              machines=len(hosts))


def test_a_file_that_is_written_through_an_earlier_mapping_counts(tmp_path: Path) -> None:
    program = RESTARTED.replace("    def write(n):\n", """\
    mapped = np.memmap(f"{folder}/frames", float, "w+", shape=101)
    mapped[:] = 0
    import time
    time.sleep(0.05)  # A disk's clock is coarse.
    def write(n):
        mapped[n] = n
""")
    start(program, tmp_path, "abcd", 1, "disks/{}/out", "none", code=75, machines=4)
    said = start(program, tmp_path, "abd", 2, "disks/{}/out", "none", code=64, machines=3).stderr
    assert "wrote itself on c" in said


def test_an_input_that_is_mapped_for_writing_but_only_read_does_not(tmp_path: Path) -> None:
    if run(["stat", "-f", "-c", "%T", tmp_path]).stdout.strip() not in ("ext2/ext3", "xfs"):
        pytest.skip("this file system may not time a write through a mapping")
    program = RESTARTED.replace("    def write(n):\n", """\
    Path(folder, "model").write_bytes(bytes(8192))
    mapped = np.memmap(f"{folder}/model", float)
    import time
    time.sleep(0.05)  # A disk's clock is coarse.
    def write(n):
        assert not mapped.any()
""")
    start(program, tmp_path, "abcd", 1, "disks/{}/out", "none", code=75, machines=4)
    start(program, tmp_path, "abd", 2, "disks/{}/out", "none", machines=3)


@pytest.mark.parametrize("first, writer, second, heir, third", [
    ("abcd", "0", "ebcd", "e", "bcd"), ("abcd", "2", "abed", "e", "abd"),
    ("a", "0", "abcd", "a", "bcd")], ids=["rank 0's copied", "another's copied", "one machine"])
def test_written_files_stay_needed_in_the_folder_that_has_them_now(
        tmp_path: Path, first: str, writer: str, second: str, heir: str, third: str) -> None:
    program = RESTARTED.replace("n == 10", "n == 30 * int(words[1]) - 20").replace(
        'compress="lossless"', 'compress="lossless", checkpoint_copies=min(comm.size, 2)')

    def restart(hosts: str, number: int, writers: str, code: int) -> str:
        return start(program, tmp_path, hosts, number, "disks/{}/out", writers, code=code,
                     machines=len(hosts)).stderr
    restart(first, 1, writer, 75)
    if heir not in first:
        run(["cp", "-a", tmp_path / "disks" / first[int(writer)], tmp_path / "disks" / heir])
    saved = saved_step(restart(second, 2, "none", 75))
    assert f"wrote itself on {heir} up to step {saved}" in restart(third, 3, "none", 64)


@pytest.mark.parametrize("word", ["copied", ""])
def test_a_copy_that_is_stopped_before_its_first_step_has_its_own_run(tmp_path: Path,
                                                                      word: str) -> None:
    program = """
    with sbx.exit_on_error():
        with open_run("first-" + words[0], 5, compress="off") as first:
            first.protect_field("v", v, *where)
            first.solve(**count(v))
            words[1:] and os.kill(os.getpid(), signal.SIGUSR1)
            with open_run(words[0], 10, compress="off",
                          checkpoint_archive=words[0] + "-archive") as run:
                run.protect_field("u", u, *where)
                run.independent()
                run.solve(**count(u))"""
    start(program, tmp_path, "out")
    shutil.copytree(tmp_path / "out", tmp_path / "copy")
    with declared(SBX_FOLDER="copied"):
        assert "step 10 saved" in start(program, tmp_path, "copy", "stops", code=75).stderr
    with declared(SBX_FOLDER=word):
        assert "of step 10" in start(program, tmp_path, "copy").stderr
    assert "of step 10" in start(program, tmp_path, "out").stderr


@pytest.mark.parametrize("saves", [False, True])
@declared(SBX_FOLDER="moved", SBX_UPSTREAM="redo")
def test_a_stop_takes_an_originals_archive_only_for_a_branch_with_no_save(tmp_path: Path,
                                                                          saves: bool) -> None:
    program = """
    folder, steps, event = words
    def stage(name, steps):
        return open_run(f"{folder}/{name}", steps, compress="off", checkpoint_every_steps=2,
                        checkpoint_fingerprint=name, checkpoint_archive=f"archive/{name}")
    def after_step(n):
        np.add(image, u * v, out=image)
        if event == "saves" and n == 3:
            await_event(run, 8, ["checkpoint_saved"])
        if event == "dies" or event == "saves" and n == 3:
            os.kill(os.getpid(), signal.SIGKILL)
    image = np.zeros_like(u)
    with sbx.exit_on_error():
        with stage("first", int(steps)) as run:
            event == "stops" and os.kill(os.getpid(), signal.SIGUSR1)
            run.protect_field("v", v, *where)
            run.solve(**count(v))
        with stage("second", 6) as run:
            run.protect_field("u", u, *where)
            run.protect_image("image", image, *where)
            run.solve(**count(u), after_step=after_step)
    assert (image == 21 * int(steps)).all()"""
    start(program, tmp_path, "one", 4, "ends")
    shutil.copytree(tmp_path / "archive/second", tmp_path / "before")
    start(program, tmp_path, "two", 5, "saves" if saves else "dies", code=137)
    if saves:
        shutil.rmtree(tmp_path / "archive/second")
        (tmp_path / "before").rename(tmp_path / "archive/second")
    start(program, tmp_path, "two", 5, "stops", code=70 if saves else 75)
    if not saves:
        shutil.rmtree(tmp_path / "stores")
        assert "of step 6" in start(program, tmp_path, "two", 5, "ends").stderr


@pytest.mark.parametrize("word", ["copied", ""])
def test_a_copy_that_took_no_step_resumes_from_its_archive(tmp_path: Path, word: str) -> None:
    program = """
    with sbx.exit_on_error(), open_run(words[0], 10, compress="off", checkpoint_fingerprint="shot",
                                       checkpoint_archive=words[1]) as run:
        run.protect_field("u", u, *where)
        run.solve(**count(u))"""
    start(program, tmp_path, "out", "first")
    shutil.copytree(tmp_path / "out", tmp_path / "copy")
    with declared(SBX_FOLDER="copied"):
        start(program, tmp_path, "copy", "second")
    shutil.rmtree(tmp_path / "stores")
    shutil.copytree(tmp_path / "copy", tmp_path / "third")
    with declared(SBX_FOLDER=word):
        assert "SBX_FOLDER" in start(program, tmp_path, "third", "second", code=64).stderr
        assert "of step 10" in start(program, tmp_path, "copy", "second").stderr
    assert "of step 10" in start(program, tmp_path, "out", "first").stderr
