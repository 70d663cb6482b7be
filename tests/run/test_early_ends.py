"""An early end holds only for the pass and the last steps that it was made under."""
import shutil
from pathlib import Path

from tests.checkpoint import folders
from tests.support.mpirun import needs_open_mpi

pytestmark = needs_open_mpi
# A run whose checkpoints are lossy, so that a restart spends some of its tolerance.
LOSSY = """
    def protect(run, w):
        w[...] = np.random.default_rng(comm.rank).random(w.shape)
        run.protect_field("u", w, *where, "energy", weights=np.ones(1))
    def stop_at(run, step):
        if run.steps_done() == step and "stop" in words:
            os.kill(os.getpid(), signal.SIGUSR1)"""
# Windows of 40 steps. Prints the sum of the short runs' steps over all turns.
WINDOWS = LOSSY + """
    steps, total = int(words[0]), np.zeros(u.shape)
    leaders_end = words[-1].partition(":")[2]
    last_step = int(words[2]) if leaders_end else steps
    with sbx.exit_on_error(), open_run("long", last_step, compress=words[1]) as long:
        protect(long, u)
        long.protect_image("total", total, *where)
        first = long.begin(**count(u))
        for window in range(max(first - 1, 0) // 40, -(-steps // 40)):
            with open_run(f"window{window}", 40, compress="off") as short:
                protect(short, v)
                turns = sbx.Turns(long, short)
                def body(n):
                    long.step()
                    total[...] += n
                    stop_at(long, 20)
                    if "solve" in words and long.steps_done() == steps:
                        short.end_here()
                if "solve" in words:
                    short.solve(**count(v), after_step=body)
                    continue
                short.begin(**count(v))
                while long.steps_done() < steps and turns.next() and short.step():
                    body(short.steps_done())
                short.end_here("for_now" if "for_now" in words else "for_good")
                short.finish()
        if leaders_end:
            long.end_here(leaders_end)
        long.finish()
    if comm.rank == 0:
        print(int(total.max()))"""


def sum_over_windows(steps: int) -> str:
    return f"{sum(n % 40 + 1 for n in range(steps))}\n"


def test_windows_after_a_pass_was_cut_short_take_their_steps_in_the_next(tmp_path: Path) -> None:
    folders.start(WINDOWS, tmp_path, 80, "always", "stop", code=75)
    folders.start(WINDOWS, tmp_path, 80, "always")
    folders.start(WINDOWS, tmp_path, 200, "lossless", code=75)
    assert folders.start(WINDOWS, tmp_path, 200, "lossless").stdout == sum_over_windows(200)


def test_an_extension_asks_whether_the_last_window_goes_on(tmp_path: Path) -> None:
    folders.start(WINDOWS, tmp_path, 60, "off")
    assert "end_here for_now" in folders.start(WINDOWS, tmp_path, 120, "off", code=64).stderr
    for steps in 60, 110, 120:
        result = folders.start(WINDOWS, tmp_path, steps, "off", "for_now")
        assert result.stdout == sum_over_windows(steps)


def test_an_extended_leader_does_not_finish_short_of_its_end(tmp_path: Path) -> None:
    folders.start(WINDOWS, tmp_path, 60, "off", "solve")
    for _ in range(2):
        result = folders.start(WINDOWS, tmp_path, 160, "off", "solve", code=64)
        assert "only 140 of its 160 steps" in result.stderr


def test_the_leader_may_have_ended_early_too(tmp_path: Path) -> None:
    for ending, last_step in ("for_good", 80), ("for_now", 160):
        root = tmp_path / ending
        root.mkdir()
        folders.start(WINDOWS, root, 60, "off", last_step, f"leader:{ending}")
        assert "end_here for_now" in folders.start(WINDOWS, root, 160, "off", code=64).stderr


def test_a_window_whose_folder_was_removed_is_not_taken_twice(tmp_path: Path) -> None:
    in_folders = """
    del os.environ["SBX_STORE"]""" + WINDOWS
    folders.start(in_folders, tmp_path, 80, "off")
    shutil.rmtree(tmp_path / "window1")
    assert "another store now" in folders.start(in_folders, tmp_path, 120, "off", code=64).stderr


def test_a_leader_on_end_step_lets_its_partner_start_over(tmp_path: Path) -> None:
    pair = LOSSY + """
    with sbx.exit_on_error(), open_run("a", 60, compress="off") as a, \\
            open_run("b", 60, compress=words[0]) as b:
        protect(a, u)
        protect(b, v)
        exact = sum([1.0] * 60, v)
        a.restore()
        a.calibrate(lambda n: np.add(u, 1, out=u), count(u)["energy"], last_step=60)
        b.begin(**count(v))
        turns = sbx.Turns(a, b)
        while turns.next():
            u += 1
            a.end_step()
            b.step()
            stop_at(b, 20)
        a.finish()
        b.finish()
    assert words[0] == "always" or (v == exact).all()"""
    folders.start(pair, tmp_path, "always", "stop", code=75)
    for compress, code in ("always", 0), ("lossless", 75), ("lossless", 0):
        folders.start(pair, tmp_path, compress, code=code)


TEAM = LOSSY + """
    where = u.shape, ((0, 0, 0), u.shape)
    run = sbx.Run(MPI.COMM_SELF, steps=int(words[0]), checkpoint_folder=f"team{comm.rank}",
                  compress=words[1], checkpoint_copies=1, progress=False)
    run.no_inputs()
    protect(run, u)"""


def test_members_on_some_ranks_go_back_with_a_leader_that_has_no_steps(tmp_path: Path) -> None:
    led = TEAM + """
    exact = sum([1.0] * int(words[0]), u)
    with sbx.exit_on_error(), open_run("leader", 0) as leader, run:
        leader.protect_field("v", v, (12, 4, 4), ((len(v) * comm.rank, 0, 0), v.shape))
        leader.begin(**count(v))
        run.begin(**count(u))
        turns = sbx.Turns(leader, run)
        while True:
            while turns.next():
                run.step()
                stop_at(run, 20)
            if comm.allreduce(leader.audit() & run.audit(), MPI.LAND):
                break
        run.finish()
        leader.finish()
    assert words[1] == "always" or (u == exact).all()"""
    folders.start(led, tmp_path, 40, "always", "stop", code=75)
    folders.start(led, tmp_path, 40, "always")
    assert "starts over" in folders.start(led, tmp_path, 80, "lossless").stderr
