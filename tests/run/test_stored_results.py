"""What decides a result's content is stored with it."""
from pathlib import Path

import pytest

from tests.checkpoint import folders
from tests.support.mpirun import needs_open_mpi

pytestmark = needs_open_mpi
# Takes the folder, the steps, the interval of the output, and habits. Prints the sum of the steps
# that had output, and the steps given up.
OUTPUT = """
    steps, total = int(words[1]), np.zeros(u.shape)
    with sbx.exit_on_error(), open_run(
            words[0], steps, checkpoint_fingerprint="shot" * ("named" in words)) as run:
        run.protect_field("u", u, *where)
        run.protect_image("total", total, *where)
        table = sbx.Stream(run, "table") if "stream" in words else None
        run.output_steps(every=int(words[2]), at=[steps])
        def output(n):
            total[...] += n * ("idle" not in words)
            if table is not None:
                table.append(n, f"{n} ")
            if "stop" in words:
                os.kill(os.getpid(), signal.SIGUSR1)
        run.solve(**count(u), after_step=output)
        if comm.rank == 0:
            print(int(total.max()), run.statistics().steps_given_up)"""


def output(root: Path, words: str, code: int = 0) -> str:
    result = folders.start(OUTPUT, root, *words.split(), code=code)
    return result.stderr if code else result.stdout.strip()


@pytest.mark.parametrize("habits", ["", "named", "named stream"])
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
