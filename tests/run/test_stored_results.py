"""What decides a result's content is stored with it."""
from pathlib import Path

import numpy as np
import pytest

from tests.checkpoint import folders
from tests.support.mpirun import needs_open_mpi

pytestmark = needs_open_mpi
# Takes the folder, the steps, the interval of the output, and habits. Prints the sum of the steps
# that had output, and the steps given up.
OUTPUT = """
    steps, total = int(words[1]), np.zeros(u.shape)
    with sbx.exit_on_error(), open_run("partner", steps) as partner, open_run(
            words[0], steps, checkpoint_fingerprint="shot" * ("named" in words)) as run:
        run.protect_field("u", u, *where)
        (partner if "partner" in words else run).protect_image("total", total, *where)
        table = sbx.Stream(run, "table") if "stream" in words else None
        run.output_steps(every=int(words[2]), at=[steps])
        if "partner" in words:
            partner.protect_field("v", v, *where)
            partner.begin(**count(v))
            turns = sbx.Turns(partner, run)
        def output(n):
            while "partner" in words and partner.steps_done() < n:
                partner.step()
            total[...] += n * ("idle" not in words)
            if table is not None:
                table.append(n, f"{n} ")
            if "stop" in words:
                os.kill(os.getpid(), signal.SIGUSR1)
        run.solve(**count(u), after_step=output)
        if "partner" in words:
            partner.finish()
        if comm.rank == 0:
            print(int(total.max()), run.statistics().steps_given_up)"""


def output(root: Path, words: str, code: int = 0) -> str:
    result = folders.start(OUTPUT, root, *words.split(), code=code)
    return result.stderr if code else result.stdout.strip()


@pytest.mark.parametrize("habits", ["", "partner", "named", "named partner", "named stream"])
def test_an_extension_keeps_no_output_of_the_old_last_step(habits: str, tmp_path: Path) -> None:
    assert output(tmp_path, f"out 15 10 {habits}") == "25 0"
    assert output(tmp_path, f"out 30 10 {habits}") == "60 15"
    assert output(tmp_path, f"out 40 10 {habits}") == "100 15"
    assert "stream" not in habits or (tmp_path / "out/table").read_text() == "10 20 30 40 "


def test_nor_does_a_sum_in_a_kept_array(tmp_path: Path) -> None:
    program = """
    with sbx.exit_on_error(), open_run("out", int(words[0])) as run:
        run.protect_field("u", u, *where)
        run.output_steps(every=10, at=[int(words[0])])
        def add(n):
            if n > 10:
                run.recall("total", v, *where)
            run.keep("total", v + n, *where)
        run.solve(**count(u), after_step=add)"""
    for steps in 15, 30:
        folders.start(program, tmp_path, steps)
    assert folders.exported(tmp_path, "out", "total").max() == 60


def test_other_output_steps_of_an_unfinished_run_need_a_fingerprint(tmp_path: Path) -> None:
    output(tmp_path, "out 100 10 idle stop", 75)
    assert "other steps than output_steps" in output(tmp_path, "out 100 5 idle", 64)
    assert output(tmp_path, "out 100 5 idle named").endswith(" 0")


def test_that_does_not_vouch_for_a_sum_that_the_output_has_changed(tmp_path: Path) -> None:
    output(tmp_path, "out 100 10 stop", 75)
    for habit in "", "named":
        assert "other steps than output_steps" in output(tmp_path, f"out 100 5 {habit}", 64)


def test_a_mistyped_list_leaves_the_finished_result(tmp_path: Path) -> None:
    assert output(tmp_path, "out 100 10") == "550 0"
    output(tmp_path, "out 100 5 stop", 75)
    assert output(tmp_path, "out 100 10") == "550 0"


def test_a_new_folder_gets_no_stream_of_other_steps(tmp_path: Path) -> None:
    output(tmp_path, "coarse 20 10 named stream")
    output(tmp_path, "fine 20 5 named stream")
    assert (tmp_path / "fine/table").read_text() == "5 10 15 20 "


def test_an_inner_run_may_not_write_to_the_outer_one_s_stream(tmp_path: Path) -> None:
    assert "is not saved with this one" in folders.start("""
    with sbx.exit_on_error(), open_run("outer", 1) as outer:
        outer.protect_field("u", u, *where)
        log = sbx.Stream(outer, "log")
        def solve_inner(step):
            with open_run("inner", 10) as inner:
                inner.protect_field("v", v, *where)
                inner.solve(**count(v), after_step=lambda n: log.append(step, "line"))
        outer.solve(**count(u), after_step=solve_inner)""", tmp_path, code=64).stderr


def test_a_result_is_not_replaced_by_what_was_made_from_it(tmp_path: Path) -> None:
    halve = """
    with sbx.exit_on_error(), open_run("out", 8) as run:
        run.protect_field("u", u, *where)
        run.solve(**count(u), after_step=lambda n: run.keep("image", u, *where))
        if "anew" in words:
            run.keep("image", u, *where)
        run.recall("image", v, *where)
        run.keep("image", v / 2, *where)"""
    assert "under another name" in folders.start(halve, tmp_path, code=64).stderr
    assert folders.exported(tmp_path, "out", "image").max() == 8
    folders.start(halve, tmp_path, "anew")
    assert folders.exported(tmp_path, "out", "image").max() == 4


def test_nor_between_the_loop_and_finish(tmp_path: Path) -> None:
    assert "under another name" in folders.start("""
    with sbx.exit_on_error(), open_run("out", 8) as run:
        run.protect_field("u", u, *where)
        run.begin(**count(u))
        while run.step():
            run.keep("image", u, *where)
        run.recall("image", v, *where)
        run.keep("image", v / 2, *where)
        run.finish()""", tmp_path, code=64).stderr


def test_a_window_s_header_has_the_field_that_it_began_with(tmp_path: Path) -> None:
    windows = """
    with sbx.exit_on_error(), open_run("long", int(words[0])) as long:
        long.protect_field("u", u, *where)
        for window in range(max(long.begin(**count(u)) - 1, 0) // 20, int(words[0]) // 20):
            with open_run(f"window{window}", 20) as short:
                v[...] = u
                short.protect_field("v", v, *where)
                movie = sbx.Stream(short, "movie")
                movie.append(movie.HEADER, "x" * int(v.max()) + words[0])
                movie.append_field(movie.HEADER, v, *where)
                movie.append_parts(movie.HEADER, v.astype(np.uint8).tobytes())
                turns = sbx.Turns(long, short)
                short.solve(**count(v), after_step=lambda n: long.step())
        long.finish()"""
    first = np.full(192, 20.0)
    for machines in 2, 3:
        folders.start(windows, tmp_path, 40, machines=machines)
        movie = (tmp_path / "window1/movie").read_bytes()
        assert movie == b"x" * 20 + b"40" + first.tobytes() + first.astype(np.uint8).tobytes()
    folders.start(windows, tmp_path, 60)
    assert (tmp_path / "window1/movie").read_bytes().lstrip(b"x").startswith(b"60")
