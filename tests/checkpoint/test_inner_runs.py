"""A stop that an inner run hears keeps the outer run's steps."""
from pathlib import Path

from tests.checkpoint.folders import exported, start
from tests.support.mpirun import needs_open_mpi

pytestmark = needs_open_mpi

# Each program prints where its outer run began.
ONE_INNER_RUN = """
    with sbx.exit_on_error(), open_run("outer", 60, checkpoint_fingerprint="outer",
                                       checkpoint_archive="archive") as outer:
        outer.protect_field("u", u, *where)
        print(outer.begin(**count(u)))
        while outer.step():
            if outer.steps_done() == 49 and "save_next" in words:
                outer.save_next()
            if outer.steps_done() != 50:
                continue
            if "stop" in words:
                os.kill(os.getpid(), signal.SIGUSR1)
            with open_run("inner") as inner:
                inner.protect_field("v", v, *where)
                inner.solve(**count(v))
        outer.finish()"""
WINDOWS = """
    with sbx.exit_on_error(), open_run("long", 200) as long:
        long.protect_field("u", u, *where)
        print(long.begin(**count(u)))
        for window in range(long.steps_done() // 100, 2):
            with open_run(f"window{window}") as short:
                v[...] = 0
                short.protect_field("v", v, *where)
                short.begin(**count(v))
                turns = sbx.Turns(long, short)
                while turns.next() and short.steps_done() < 100:
                    long.step(), short.step()
                short.end_here()
                short.finish()
                if "stop" in words:
                    os.kill(os.getpid(), signal.SIGUSR1)
        long.finish()"""


def test_the_first_inner_run_needs_save_next(tmp_path: Path) -> None:
    assert "Call save_next" in start(ONE_INNER_RUN, tmp_path, code=64).stderr
    start(ONE_INNER_RUN, tmp_path, "save_next", "stop", code=75)
    (tmp_path / "stores").rename(tmp_path / "given up")
    assert start(ONE_INNER_RUN, tmp_path, "save_next").stdout.count("49") == 2
    assert (exported(tmp_path, "outer") == 60).all()


def test_a_stop_between_two_windows_repeats_no_turn(tmp_path: Path) -> None:
    start(WINDOWS, tmp_path, "stop", code=75)
    assert start(WINDOWS, tmp_path).stdout.count("100") == 2
    assert (exported(tmp_path, "long") == 200).all()
