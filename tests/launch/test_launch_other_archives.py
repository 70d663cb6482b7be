"""75 needs the archives of runs that the one which gives it cannot see."""
from pathlib import Path

import pytest

from tests.checkpoint.folders import COUNTER, exported, start
from tests.support.mpirun import needs_open_mpi

pytestmark = needs_open_mpi
ON_THREADS = """
    from concurrent.futures import ThreadPoolExecutor
    def first():
        with open_run("first", 10, checkpoint_archive="archive") as run:
            run.protect_field("u", u, *where)
            run.solve(**count(u))
    def second():
        with open_run("second", 10 ** 6, validated=True) as run:
            run.protect_field("u", v, *where)
            run.solve(**count(v), after_step=lambda n: os.kill(os.getpid(), signal.SIGUSR1))
    del os.environ["SBX_STORE"]  # Only the process then knows of the first run.
    with sbx.exit_on_error():
        for shot in first, second:
            with ThreadPoolExecutor(1) as worker:
                worker.submit(shot).result()"""
# The slow run stays in the body of step 5 until the quick one has archived its stop. If it is
# "stuck", it stays for good. If it "spoils", its archive then fails.
SIDE_BY_SIDE = """
    import json, threading, time
    def has_archived():
        return any(json.loads(line)["event"] == "checkpoint_archived"
                   for folder, _, names in os.walk("stores") if "events.jsonl" in names
                   for line in Path(folder, "events.jsonl").read_text().split("\\n")[:-1])
    def stay(n):
        if n != 5:
            return
        if words[0] == "spoils" and comm.rank == 0:
            os.rename("slow-archive", "gone")
            Path("slow-archive").touch()
        os.kill(os.getpid(), signal.SIGUSR1)
        while words[0] == "stuck" or not has_archived():
            time.sleep(0.01)
    def shot(name, own, w, body):
        with sbx.exit_on_error(), sbx.Run(own, steps=20000, checkpoint_folder=name,
                                          checkpoint_archive=f"{name}-archive", progress=False,
                                          compress="lossless", validated=True) as run:
            run.protect_field("u", w, *where)
            run.no_inputs()
            run.solve(**count(w), after_step=body)
    os.environ["SBX_STOP_PATIENCE_S"] = "0.2" if words[0] == "stuck" else "60"
    has_stepped = threading.Event()
    slow = comm.Dup()
    def pause(n):
        has_stepped.set()
        time.sleep(0.01)
    threading.Thread(target=shot, args=("quick", comm, u, pause)).start()
    has_stepped.wait()
    shot("slow", slow, v, stay)"""
# Rank 0's run is left with a rounded checkpoint, which the next start may not use. Rank 1 finishes
# a run at the first start, while a file may stand in its archive's way, and then skips it.
SECOND_PASS = """
    sbx.join_job(comm, "independent")
    rank, is_first = comm.rank, words[0] != "again"
    u = np.zeros((32, 32, 32))
    comm, where = MPI.COMM_SELF, (u.shape, ((0, 0, 0), u.shape))
    shape = np.random.default_rng(0).normal(size=u.shape)
    if rank == 1 and not is_first:
        sys.exit()
    with sbx.exit_on_error(), open_run(
            f"shot{rank}", 20, checkpoint_copies=1, checkpoint_archive=f"shared{rank}/archive",
            checkpoint_every_steps=10, compress="always" if is_first else "off") as run:
        run.protect_field("u", u, *where, norm="energy", weights=np.ones(1))
        run.no_inputs()
        # This load cannot empty the log, so a second pass is left to the next start.
        log = bytearray()
        run.protect_bytes("log", lambda: bytes(log), log.extend)
        def spoil(n):
            while rank == 1 and words[0] == "spoils" and not Path("shared1").is_file():
                if Path("shared1").exists():
                    os.rename("shared1", f"gone{len(os.listdir())}")
                Path("shared1").touch()
        solve_until(run, 15 if rank == 0 and is_first else -1, has_archive=True,
                    **count(u) | dict(advance=lambda a: np.add(u, a[0] * shape, out=u)),
                    before_steps=spoil, after_step=log.append)"""


def test_a_stop_needs_the_run_of_another_thread_archived(tmp_path: Path) -> None:
    start(COUNTER.replace("    options =", '    del os.environ["SBX_STORE"]\n    options ='),
          tmp_path, "first", 5, -1)
    (tmp_path / "archive").touch()
    assert "is not archived in" in start(ON_THREADS, tmp_path, code=70).stderr
    (tmp_path / "archive").unlink()
    start(ON_THREADS, tmp_path, code=75)


@pytest.mark.parametrize("slow, code", [("stops", 75), ("spoils", 70), ("stuck", 70)])
def test_a_stop_waits_for_the_run_of_another_thread(tmp_path: Path, slow: str, code: int) -> None:
    said = start(SIDE_BY_SIDE, tmp_path, slow, code=code).stderr
    if code == 75:
        assert exported(tmp_path, "slow-archive", stores="slow-archive").min() >= 5
    else:
        assert ("has not stopped" if slow == "stuck" else "could not be archived") in said


def test_a_teams_second_pass_needs_the_other_teams_archived(tmp_path: Path) -> None:
    for first, code in ("spoils", 70), ("works", 75):
        (tmp_path / first).mkdir()
        start(SECOND_PASS, tmp_path / first, first, code=70 * (first == "spoils"))
        said = start(SECOND_PASS, tmp_path / first, "again", code=code).stderr
        assert "must be taken again" in said and ("shot1 is not archived" in said) == (code == 70)
