"""What a program has stored stays, through stops, second passes, mistakes and exceptions."""
import shutil
import sys
from pathlib import Path

import numpy as np
import pytest

from tests.checkpoint.folders import DROPS, fill_disks
from tests.support.mpirun import BUILD, PYTHON, Result, mpirun, needs_open_mpi

sys.path.insert(0, str(BUILD / "python"))
import sbx  # noqa: E402

pytestmark = needs_open_mpi
HERE = Path(__file__).parent
PRELUDE = """if True:
    import os, signal, sys, numpy as np, sbx
    from pathlib import Path
    from mpi4py import MPI
    comm, out, words = MPI.COMM_WORLD, Path(sys.argv[1]), sys.argv[2:]
    u = np.zeros((1, 8, 8))
    where = (comm.size, 8, 8), ((comm.rank, 0, 0), u.shape)

    def open_run(name="", **options):
        run = sbx.Run(comm, **{"steps": 20, "checkpoint_every_steps": 10, "progress": False,
                               "checkpoint_folder": out / name, **options},
                      checkpoint_fingerprint="count" + name)
        run.no_inputs()
        return run

    def counting(w):
        return lambda n: np.add(w, 1, out=w), lambda: float(np.sum(w * w))
""" + DROPS


def start(program: str, out: Path, *words: str, code: int = 0, machines: int = 2) -> Result:
    return mpirun([PYTHON, "-c", PRELUDE + program, out, *words], [1] * machines, code,
                  {"SBX_HOLDER_WAIT_S": "0.1"})


def test_a_run_that_is_dropped_before_its_step_s_frame_does_not_save_that_step(
        tmp_path: Path) -> None:
    program = """
    run = open_run()
    run.protect_field("u", u, *where)
    frames = sbx.Series(run, "frames", u.dtype, *where)
    def output(n):
        if n == 10 and words:
            raise Dropped
        frames.append(n, u)
    with contextlib.suppress(Dropped):
        run.solve(*counting(u), after_step=output)
    del frames, run"""
    start(program, tmp_path, "drop")
    start(program, tmp_path)
    assert sbx.open(tmp_path)["frames"].steps == list(range(1, 21))


def test_a_checkpoint_has_no_result_of_a_step_that_changes_one_value(tmp_path: Path) -> None:
    start("""
    u = np.zeros((1, 256, 256))
    where = (comm.size, 256, 256), ((comm.rank, 0, 0), u.shape)
    run = open_run()
    run.protect_field("u", u, *where)
    frames = sbx.Series(run, "frames", u.dtype, *where)
    def output(n):
        frames.append(n, u)
        if n == 12:
            await_event(run, 10, ["checkpoint_saved"])
            raise Dropped
    with contextlib.suppress(Dropped):
        run.solve(*counting(u[0, 1, 1:2]), after_step=output)
    del frames, run""", tmp_path)
    assert sbx.open(tmp_path)["frames"].steps == list(range(1, 11))


def test_results_are_refused_on_too_few_machines_with_checkpoints_off(tmp_path: Path) -> None:
    start("""
    with open_run(checkpoint_every_steps=0, checkpoint_every_s=0) as run:
        frames = sbx.Series(run, "frames", u.dtype, *where)
        run.protect_field("u", u, *where)
        refusals = []
        def store_both(n):
            for store in (lambda: frames.append(0, u)), (lambda: run.keep("u", u, *where)):
                try:
                    store()
                except sbx.Error as error:
                    refusals.append("needs 2 machines" in str(error))
            raise Dropped
        with contextlib.suppress(Dropped):
            run.solve(*counting(u), before_steps=store_both)
    assert refusals == [True, True]""", tmp_path, machines=1)


def test_a_reader_on_one_machine_with_checkpoints_off_saves_nothing(tmp_path: Path) -> None:
    program = """
    reads = {"checkpoint_every_steps": 0, "checkpoint_every_s": 0} if comm.size == 1 else {}
    u = np.ones((2 // comm.size, 8, 8))
    where = (2, 8, 8), ((comm.rank, 0, 0), u.shape)
    os.environ["SBX_FORCE_START"] = "1"
    with sbx.exit_on_error(), open_run(**reads) as run:
        frames = sbx.Series(run, "frames", u.dtype, *where, copies=None if reads else 2)
        run.no_test_steps()
        run.solve(lambda n: None, after_step=lambda n: frames.append(0, u), last_step=1)
        assert (frames.read(0) == 1).all()"""
    for machines in 2, 1:
        start(program, tmp_path, machines=machines)


def test_a_restart_gives_old_frames_only_the_copies_that_the_program_asks_for(
        tmp_path: Path) -> None:
    program = """
    u = np.ones((6 // comm.size, 8, 8))
    where = (6, 8, 8), ((len(u) * comm.rank, 0, 0), u.shape)
    with sbx.exit_on_error(), open_run() as run:
        frames = sbx.Series(run, "frames", u.dtype, *where, copies=2 if words else None)
        run.no_test_steps()
        run.solve(lambda n: None, after_step=lambda n: frames.append(0, u), last_step=1)"""
    start(program, tmp_path)
    part = next(tmp_path.rglob("*.list")).stem
    start(program, tmp_path, "two", machines=3)
    assert len(list(tmp_path.rglob(f"{part}-rank0.piece"))) == 2


def test_a_finished_run_opens_though_the_frames_that_it_read_are_erased(tmp_path: Path) -> None:
    program = """
    v = np.zeros_like(u)
    with sbx.exit_on_error(), open_run("first") as first:
        first.protect_field("u", u, *where)
        frames = sbx.Series(first, "frames", u.dtype, *where)
        first.solve(lambda n: np.add(u, 1, out=u), lambda: float(np.sum(u * u)),
                    after_step=lambda n: frames.append(n - 1, u))
        with open_run("second") as second:
            second.protect_field("v", v, *where)
            second.solve(lambda n: np.add(v, frames.read(n), out=v), lambda: float(np.sum(v * v)))
        frames.erase()
    assert np.allclose(v, 210, rtol=1e-3)"""
    for _ in range(3):
        start(program, tmp_path)


def test_a_run_goes_on_though_the_frames_that_its_past_steps_read_are_erased(
        tmp_path: Path) -> None:
    program = """
    v = np.zeros_like(u)
    with sbx.exit_on_error(), open_run("first") as first:
        first.protect_field("u", u, *where)
        frames = sbx.Series(first, "frames", u.dtype, *where)
        first.solve(lambda n: np.add(u, 1, out=u), lambda: float(np.sum(u * u)),
                    after_step=lambda n: frames.append(n - 1, u))
        with open_run("second") as second:
            second.protect_field("v", v, *where)
            second.solve(lambda n: np.add(v, frames.read(n), out=v), lambda: float(np.sum(v * v)),
                         last_step=10 if words else 20)
        if words:
            frames.erase(0, 9)
    assert np.allclose(v, 55 if words else 210, rtol=1e-3)"""
    start(program, tmp_path, "half")
    start(program, tmp_path)


def test_a_finished_reader_is_refused_once_more_steps_have_replaced_its_array(
        tmp_path: Path) -> None:
    program = """
    v, got = np.zeros((2, *u.shape))
    with sbx.exit_on_error(), open_run("first", steps=int(words[0])) as first:
        first.protect_field("u", u, *where)
        first.solve(lambda n: np.add(u, 1, out=u), lambda: float(np.sum(u * u)),
                    after_step=lambda n: first.keep("early" if n < 5 else "last", u, *where))
        for name in "early", "last":
            with open_run(name, steps=2) as reader:
                reader.protect_field("v", v, *where)
                reader.solve(lambda n: np.add(v, 1, out=v), lambda: float(np.sum(v * v)),
                             after_step=lambda n: first.recall(name, got, *where))
            v[...] = 0"""
    for steps in "8", "8":
        start(program, tmp_path, steps)
    for steps in "10", "10":
        assert "has read results" in start(program, tmp_path, steps, code=64).stderr


def test_a_forward_run_that_reads_a_model_is_not_replaced_unseen(tmp_path: Path) -> None:
    # A word is a shot. With a `-` its forward run is skipped, and with a `+` that is a new one.
    program = """
    def solve(run, w, gain, **calls):
        run.solve(lambda n: np.add(w, gain, out=w), lambda: float(np.sum(w * w)), **calls)
    def open_with_model(name):
        run, w = open_run(name), np.zeros_like(u)
        if name != "model":
            model.recall("result", u, *where)
        run.protect_field("p" if name == "preview" else "u", w, *where)
        return run, w
    with sbx.exit_on_error():
        model, w = open_with_model("model")
        solve(model, w, 7.0)
        model.keep("result", w, *where)
        preview, w = open_with_model("preview")
        solve(preview, w, 9.0)
        preview.keep("result", w, *where)
        for word in words:
            if "-" not in word:
                forward, w = open_with_model("forward" + word)
                solve(forward, w, len(word))
                forward.keep("result", w, *where)
            backward, w = open_with_model("backward" + word[0])
            solve(backward, w, 5.0, after_step=lambda n: forward.recall("result", u, *where))
            backward.keep("image", w, *where)"""
    start(program, tmp_path, "a", "b")
    start(program, tmp_path, "a", "b-")
    assert "has read results" in start(program, tmp_path, "b+", code=64).stderr
    shutil.rmtree(tmp_path / "forwardb")
    start(program, tmp_path, "a-", "b-")
    assert "has read results" in start(program, tmp_path, "b+", code=64).stderr


def test_a_reader_is_refused_if_another_run_has_taken_its_inputs_place(tmp_path: Path) -> None:
    program = """
    v = np.zeros_like(u)
    with sbx.exit_on_error():
        for name in words:
            first = open_run(name)
            first.protect_field("u", u, *where)
            frames = sbx.Series(first, "frames", u.dtype, *where)
            first.solve(lambda n: np.add(u, 1, out=u), lambda: float(np.sum(u * u)),
                        after_step=lambda n: frames.append(n - 1, u))
        with open_run("reader") as reader:
            reader.protect_field("v", v, *where)
            reader.solve(lambda n: np.add(v, 1, out=v), lambda: float(np.sum(v * v)),
                         after_step=lambda n: frames.read(n - 1))"""
    start(program, tmp_path, "old")
    start(program, tmp_path)
    assert "has read results" in start(program, tmp_path, "new", code=64).stderr
    start(program, tmp_path, "old")


def test_a_run_follows_one_that_is_taken_again(tmp_path: Path) -> None:
    program = """
    u += np.random.default_rng(comm.rank).normal(size=u.shape)
    v = np.zeros_like(u)
    with sbx.exit_on_error(), open_run("first", compress=words[0]) as first:
        there = first.plan_alltoallv(u.dtype, comm, [32, 32], [0, 32], [32, 32], [0, 32])
        first.protect_field("u", u, *where)
        first.solve(advance=lambda _: there.exchange(u.copy(), u),
                    energy=lambda: float(np.sum(u * u)))
        with open_run("second") as second:
            v += u
            second.protect_field("v", v, *where)
            second.solve(advance=lambda _: np.negative(v, out=v),
                         energy=lambda: float(np.sum(v * v)))
            assert np.array_equal(u, v)
            assert (second.statistics().steps_given_up > 0) == (words[0] == "off")"""
    for compress in "always", "off":
        start(program, tmp_path, compress)


def test_frames_that_0_2_erased_are_not_missed_while_a_machine_is_away(tmp_path: Path) -> None:
    shutil.unpack_archive(HERE / "released_series.tar.gz", tmp_path)
    for machines in [1, 1], [1, 1, 1]:
        mpirun([PYTHON, HERE / "counting_series.py", tmp_path, "20"], machines,
               env={"SBX_HOLDER_WAIT_S": "0.1"})


# The words are the tolerance, the steps after which it is stopped, and what its first pass bears.
STRINGS = """
    rows = sbx.Box((8 * comm.rank, 0, 0), (8, 16, 16))
    columns = sbx.Box((0, 8 * comm.rank, 0), (16, 8, 16))
    x, y, z = np.ogrid[8 * comm.rank:8 * comm.rank + 8, :16, :16]
    u = np.cos(np.pi * x / 8) * np.cos(0.01 * (16 * y + z))
    v, force, lines = np.zeros_like(u), np.zeros_like(u), np.zeros(columns.extent)
    where = (16, 16, 16), rows
    run = open_run(steps=400, compress="always", tolerance=float(words[0]))
    there = run.plan_transpose(u.dtype, rows, columns)
    back = run.plan_reverse(there)
    run.protect_field("u", u, *where)
    run.protect_field("v", v, *where)

    def find_force():
        there.exchange(u, lines)
        back.exchange(0.25 * (np.roll(lines, 1, 0) + np.roll(lines, -1, 0)) - 0.51 * lines, force)

    def step(n):
        find_force()
        v[...] += force
        u[...] += v

    def energy():
        find_force()
        return float(np.sum(v**2 - (u - v) * force) / 2)

    began = []

    def before_steps(n):
        began.append(n)
        if len(began) > 1:
            return
        comm.rank or (out / "first").write_text(str(n))
        run.keep("model", np.ones_like(u), *where)
        if words[1] == "999":
            run.keep("added", np.ones_like(u), *where)

    def bearable():
        return float(words[2]) if len(began) == 1 else np.inf

    def after_step(n):
        if n == began[0] + int(words[1]):
            os.kill(os.getpid(), signal.SIGTERM)
        if n == 1 and bearable() == 0:
            run.keep("of the first pass", u, *where)

    with sbx.exit_on_error(), run:
        run.solve(step, energy, before_steps=before_steps, after_step=after_step,
                  bearable=bearable)"""


def test_what_each_start_keeps_before_its_steps_outlasts_a_second_pass(tmp_path: Path) -> None:
    for _ in range(2):
        start(STRINGS, tmp_path, "1e-3", "20", "0", code=75)
    assert "starts over" in start(STRINGS, tmp_path, "1e-3", "999", "0").stderr
    stored = sbx.open(tmp_path)
    assert np.all(np.asarray(stored["model"]) == 1)
    assert "added" in stored and "of the first pass" not in stored


def test_a_start_with_a_mistyped_tolerance_that_is_stopped_loses_nothing(tmp_path: Path) -> None:
    start(STRINGS, tmp_path, "1e-3", "200", "inf", code=75)
    assert "will not count" in start(STRINGS, tmp_path, "1e-9", "5", "inf", code=75).stderr
    assert "starts over" not in start(STRINGS, tmp_path, "1e-3", "999", "inf").stderr
    assert int((tmp_path / "first").read_text()) > 200


def test_an_exception_in_after_step_saves_no_half_step(tmp_path: Path) -> None:
    program = """
    image = np.zeros(1)
    with sbx.exit_on_error(), open_run() as run:
        run.protect_field("u", u, *where)
        run.protect_bytes("image", image.tobytes, lambda b: np.copyto(image, np.frombuffer(b)))
        def before_steps(n):
            assert n == int(words[1])
        def after_step(n):
            if (words[0], n) == ("raise", 15):
                await_event(run, 10, ["checkpoint_saved"])
                raise Dropped
            if (words[0], n) == ("exit", 17):
                sys.exit()
            image[0] += u[0, 0, 0]
            if (words[0], n) == ("leave", 18):
                run.end_here("for_now")
        with contextlib.suppress(Dropped):
            run.solve(*counting(u), before_steps=before_steps, after_step=after_step)
        assert words[0] != "end" or image == 210"""
    for way, first in ("raise", "0"), ("exit", "10"), ("leave", "10"):
        start(program, tmp_path, way, first)
    start(program, tmp_path, "end", "18")


def test_a_run_is_taken_again_if_its_input_s_last_save_had_failed(
        tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    program = """
    with sbx.exit_on_error():
        with open_run("a", steps=1) as a:
            v = np.zeros_like(u)
            a.protect_field("v", v, *where)
            a.solve(*counting(v))
        if comm.rank == 0 and os.path.exists(words[0]):
            os.remove(words[0])
        comm.Barrier()
        u += int(words[1])
        with open_run("b") as b:
            b.protect_field("u", u, *where)
            b.solve(lambda n: np.add(u, 1, out=u), lambda: float(np.sum(u * u)))
        assert (u == 20 + int(words[1])).all()"""
    full = tmp_path / "full"
    full.touch()
    fill_disks(tmp_path, monkeypatch, [full])
    assert "FAILED" in start(program, tmp_path, str(full), "1").stderr
    assert "taken again" in start(program, tmp_path, str(full), "2").stderr
    start(program, tmp_path, str(full), "3", code=64)


@pytest.mark.parametrize("saves, array", [("yes", "u"), ("no", "u"), ("yes", "image")])
def test_a_loop_whose_last_state_is_not_finite_fails(
        tmp_path: Path, saves: str, array: str) -> None:
    program = """
    image = np.zeros_like(u)
    with sbx.exit_on_error(), open_run() if words[0] == "yes" else sbx.Run(comm, steps=20) as run:
        run.protect_field("u", u, *where)
        run.protect_image("image", image, *where)
        def spoil(array, n):
            if (array, n, comm.rank) == (words[1], 20, 1):
                globals()[array].flat[0] = np.inf
        run.no_test_steps()
        run.solve(lambda n: (np.add(u, 1, out=u), spoil("u", n + 1)),
                  after_step=lambda n: spoil("image", n))"""
    assert "NaN or Inf" in start(program, tmp_path, saves, array, code=70).stderr


def test_the_steps_wait_for_an_overdue_save(tmp_path: Path) -> None:
    """The steps wait after a quarter of the deadline, here for a twelfth of it."""
    start("""
    import time
    os.environ["SBX_SAVE_DEADLINE_S"] = "4"
    with open_run() as run:
        run.protect_field("u", u, *where)
        def after_step(n):
            global began
            if n == 10:
                began = time.monotonic()
            time.sleep(1.01 * (n == 11))
            if n == 12:
                events = "".join(log.read_text() for log in out.glob("store-*/events.jsonl"))
                assert "checkpoint_saved" in events or time.monotonic() > began + 1.33
        run.solve(*counting(u), after_step=after_step)""", tmp_path)


def test_traces_that_take_several_messages_arrive_whole(tmp_path: Path) -> None:
    start("""
    gains = 0.1 + np.arange(12_000 * comm.rank)
    with sbx.Run(comm, steps=200, progress=False) as run:
        run.protect_field("u", u, *where)
        run.solve(*counting(u), sbx.Traces(range(len(gains)), lambda: gains * u[0, 0, 0]))
        table = run.traces()
    assert comm.rank or np.array_equal(table, np.outer(range(1, 201), 0.1 + np.arange(12_000)))
    """, tmp_path)


def test_an_array_that_is_kept_after_the_end_outlives_two_disks(tmp_path: Path) -> None:
    program = """
    with sbx.exit_on_error(), open_run() as run:
        run.protect_field("u", u, *where)
        run.solve(lambda n: np.add(u, 1, out=u), lambda: float(np.sum(u * u)))
        getattr(run, words[0])("image", u, *where)"""
    start(program, tmp_path, "keep", machines=4)
    copies = sorted(tmp_path.glob("store-*/checkpoints/*/*-step20-rank1.piece"),
                    key=lambda copy: copy.name)
    for copy in copies[:2]:
        shutil.rmtree(copy.parents[2])
    start(program, tmp_path, "recall", machines=4)


def test_a_halt_tells_the_launcher_whose_disk_has_failed(tmp_path: Path) -> None:
    start("""
    import shutil
    pulses = out / f"pulses{comm.rank}"
    pulses.mkdir()
    os.environ["SBX_PULSE"] = str(pulses)
    with sbx.exit_on_error(), open_run(steps=10**6, checkpoint_every_steps=1) as run:
        run.protect_field("u", u, *where)
        def fail_disk(n):
            if comm.rank == 1:
                shutil.move(out / "store-m1", out / "dead")
                (out / "store-m1").touch()
        run.no_test_steps()
        run.solve(lambda n: np.add(u, 1, out=u), before_steps=fail_disk)""", tmp_path, code=70)
    blamed = [page.parent.name for page in tmp_path.glob("pulses*/*")
              if b"failing disk" in page.read_bytes()]
    assert blamed == ["pulses1"]


def test_a_run_is_taken_again_if_its_input_has_fallen_back(tmp_path: Path) -> None:
    program = """
    with sbx.exit_on_error():
        for name in words[1:]:
            u[...] = int(words[0]) * (name == "b")
            with open_run(name) as run:
                run.protect_field("u", u, *where)
                run.solve(lambda n: np.add(u, 1, out=u), lambda: float(np.sum(u * u)))"""
    start(program, tmp_path, "1", "a", "b")
    for piece in tmp_path.glob("a/store-*/checkpoints/*/*-step20-rank1.piece"):
        piece.unlink()
    assert "PASSING OVER" in start(program, tmp_path, "2", "a").stderr
    assert "taken again" in start(program, tmp_path, "2", "a", "b").stderr
    start(program, tmp_path, "3", "a", "b", code=64)


FINISHED = """
    with sbx.exit_on_error(), open_run() as run:
        run.protect_field("u", u, *where)
        run.solve(lambda n: np.add(u, 1, out=u), lambda: float(np.sum(u * u)))
        run.keep("image", u, *where)"""


def test_a_launcher_sees_a_finished_run_as_it_sees_a_closed_one(tmp_path: Path) -> None:
    start("""
    os.environ["SBX_PULSE"] = str(out)
    page = lambda: (out / str(os.getpid())).read_bytes()[8:]  # All but the count of beats.
    """ + FINISHED + """
        while_open = page()
    assert page() == while_open""", tmp_path)


def test_a_finished_run_s_reads_hear_a_stop(tmp_path: Path) -> None:
    assert "with step 20 saved" in start(FINISHED + """
        if comm.rank == 1:
            os.kill(os.getpid(), signal.SIGTERM)
        run.recall("image", u, *where)""", tmp_path, code=75).stderr


def test_a_stop_ends_the_wait_for_absent_machines(tmp_path: Path) -> None:
    program = """
    os.environ["SBX_HOLDER_WAIT_S"] = "30"
    with sbx.exit_on_error(), open_run(checkpoint_copies=1) as run:
        run.protect_field("u", u, (3, 8, 8), where[1])
        if comm.size == 2:
            os.kill(os.getpid(), signal.SIGTERM)
        run.solve(lambda n: np.add(u, 1, out=u), lambda: float(np.sum(u * u)))"""
    start(program, tmp_path, machines=3)
    [absent] = tmp_path.glob("**/store-m2")
    absent.rename(tmp_path / "on its own disk")
    assert "while waiting" in start(program, tmp_path, code=75).stderr


def test_a_run_with_a_new_initial_state_stores_its_first_frame_again(tmp_path: Path) -> None:
    program = """
    with sbx.exit_on_error():
        for name in "ab":
            with open_run(name) as run:
                run.protect_field("u", u, *where)
                frames = sbx.Series(run, "frames", u.dtype, *where)
                u[...] = int(words[0]) * (name == "b")
                run.solve(*counting(u), before_steps=lambda n: n or frames.append(0, u))
                assert name == "a" or (frames.read(0) == int(words[0])).all()"""
    start(program, tmp_path, "1")
    for piece in tmp_path.glob("a/store-*/checkpoints/*/*-step20-rank1.piece"):
        piece.unlink()
    start(program, tmp_path, "2")


def test_bytes_that_the_store_lacks_are_refused(tmp_path: Path) -> None:
    program = """
    with sbx.exit_on_error(), open_run() as run:
        run.protect_field("u", u, *where)
        for name in words:
            run.protect_bytes(name, lambda: b"", lambda saved: None)
        run.solve(lambda n: np.add(u, 1, out=u), lambda: float(np.sum(u * u)))"""
    for _ in range(2):
        start(program, tmp_path, "log")
    assert "without image" in start(program, tmp_path, "log", "image", code=64).stderr


def test_a_run_that_saves_nothing_takes_test_steps_only_to_resume(tmp_path: Path) -> None:
    program = """
    calls, every, rise = [], int(words[0]), int(words[1])
    def step(n):
        calls.append(n)
        u[...] += rise
    with sbx.exit_on_error(), open_run(compress="off", checkpoint_every_steps=every,
                                       checkpoint_every_s=0) as run:
        run.protect_field("u", u, *where)
        run.no_results()
        run.solve(step, lambda: float(np.sum(u * u)), last_step=10 if every else 20)
        assert (calls == list(range(20))) == ("fresh" in words)
        if "keep" in words:
            run.keep("last", u, *where)"""
    start(program, tmp_path, "0", "1", "fresh")
    assert "no_results" in start(program, tmp_path, "0", "1", "fresh", "keep", code=64).stderr
    assert not list(tmp_path.rglob("*.manifest"))
    start(program, tmp_path, "10", "1")
    assert "another problem" in start(program, tmp_path, "0", "2", code=64).stderr
    assert "of step 10" in start(program, tmp_path, "0", "1").stderr
