"""A survey hands its stack from shot to shot as `Bytes`, and is given again in a new process."""
from pathlib import Path

import pytest

from tests.support.mpirun import PYTHON, declared, mpirun, needs_open_mpi

pytestmark = needs_open_mpi
PROGRAM = """if True:
    import os, sys, time, numpy as np, sbx
    from mpi4py import MPI
    comm, (out, habit, *shots) = MPI.COMM_WORLD, sys.argv[1:]
    rows = 6 // comm.size
    stack, log = np.zeros(1), []

    def clear(steps_done):
        stack[...] *= steps_done > 0

    for shot, last in (map(int, each.split(":")) for each in shots):
        u = np.zeros((rows, 1, 4))
        if habit == "numbers":
            stack[0] = shot
        if habit == "fresh":
            stack[0] = 0
        log[:] = [time.time_ns().to_bytes(8, "little")]
        with sbx.exit_on_error(), sbx.Run(
                comm, steps=10, progress=False, checkpoint_folder=f"{out}/{shot}",
                checkpoint_fingerprint=f"shot {shot}" * (habit in ("names", "doubles"))) as run:
            run.protect_field("u", u, (6, 1, 4), ((comm.rank * rows, 0, 0), u.shape))
            run.protect_bytes("stack", stack.tobytes,
                              lambda saved: np.copyto(stack, np.frombuffer(saved)), per_rank="copy")
            if habit == "logs":
                run.protect_bytes("log", lambda: b"".join(log), log.append, is_note=True)
            run.no_inputs()

            def add(n):
                stack[0] += shot
                if n == last:
                    run.end_here("for_now")

            run.solve(sources=lambda n: [shot], advance=lambda a: np.add(u, a[0], out=u),
                      energy=lambda: float(np.sum(u * u)), after_step=add,
                      before_steps=clear if habit in ("clears", "resets") else None)
        stack *= 2 if habit == "doubles" else 1
    if comm.rank == 0:
        print(int(stack[0]))"""


def survey(out: Path, shots: str, habit: str = "", ranks: int = 2, code: int = 0) -> str:
    whole = [shot if ":" in shot else f"{shot}:10" for shot in shots.split()]
    result = mpirun([PYTHON, "-c", PROGRAM, out, habit, *whole], [1] * ranks, code)
    return result.stderr if code else result.stdout.strip()


def test_the_same_list_resumes_on_other_ranks_and_another_is_refused(tmp_path: Path) -> None:
    assert survey(tmp_path, "1 10 100:5", "logs") == "610"
    assert survey(tmp_path, "1 10 100", "logs", ranks=3) == "1110"
    for shots in ("1 100", "10 100"):
        assert "other bytes in" in survey(tmp_path, shots, "logs", code=64)


def test_a_fingerprint_does_not_vouch_for_another_shots_stack(tmp_path: Path) -> None:
    survey(tmp_path, "1 10 100", "names")
    assert "other bytes in stack" in survey(tmp_path, "1 100", "names", code=64)


def test_nor_for_one_that_the_program_changes_between_the_runs(tmp_path: Path) -> None:
    survey(tmp_path, "1 10 100", "doubles")
    assert "other bytes in stack" in survey(tmp_path, "1 100", "doubles", code=64)


@pytest.mark.usefixtures("independent_shots")
def test_a_buffer_that_is_reset_takes_nothing_over(tmp_path: Path) -> None:
    assert survey(tmp_path, "1 10 100", "resets") == "1000"
    assert survey(tmp_path, "1 100 10", "resets") == "100"


def test_a_stack_is_refused_once_an_earlier_shot_has_more_steps(tmp_path: Path) -> None:
    survey(tmp_path, "1:5 10:5")
    assert "other bytes in stack" in survey(tmp_path, "1 10", code=64)


@pytest.mark.parametrize("habit", ["", "clears"])
def test_zeros_do_not_show_that_a_shot_may_be_put_in_front(habit: str, tmp_path: Path) -> None:
    survey(tmp_path, "1", habit)
    assert "clear them before begin" in survey(tmp_path, "2 1", habit, code=64)


@declared(SBX_UPSTREAM="redo")
def test_it_may_if_each_begins_with_a_cleared_buffer(tmp_path: Path) -> None:
    survey(tmp_path, "1", "fresh")
    assert survey(tmp_path, "2 1", "fresh") == "10"


@pytest.mark.parametrize("habit", ["", "names"])
def test_the_shots_before_an_unfinished_one_must_be_opened(habit: str, tmp_path: Path) -> None:
    survey(tmp_path, "1 10:5", habit)
    assert "also those that have finished" in survey(tmp_path, "10", habit, code=64)
    assert survey(tmp_path, "1 10", habit) == "110"


def test_a_run_with_no_test_steps_is_not_asked_for_a_note_before_its_restore(
        tmp_path: Path) -> None:
    program = """if True:
        import sys, sbx
        from mpi4py import MPI
        with sbx.Run(MPI.COMM_WORLD, steps=1, checkpoint_folder=sys.argv[1]) as run:
            run.protect_bytes("late", lambda: late, print, is_note=True)
            run.no_inputs()
            run.no_test_steps()
            run.solve(lambda n: None, before_steps=lambda n: globals().update(late=bytes(1 + n)))"""
    mpirun([PYTHON, "-c", program, tmp_path], [1, 1])


def test_no_second_pass_drops_the_shots_that_a_start_has_skipped(tmp_path: Path) -> None:
    program = """if True:
        import os, signal, sys, numpy as np, sbx
        from mpi4py import MPI
        comm, (out, compress, *shots) = MPI.COMM_WORLD, sys.argv[1:]
        stack = np.zeros(1)
        for shot in shots:
            u = np.random.default_rng(comm.rank).normal(size=(1, 8, 8))
            with sbx.exit_on_error(), sbx.Run(comm, steps=300, compress=compress, progress=False,
                                              checkpoint_folder=f"{out}/{shot}") as run:
                there = run.plan_alltoallv(u.dtype, comm, [32, 32], [0, 32], [32, 32], [0, 32])
                run.protect_field("u", u, (2, 8, 8), ((comm.rank, 0, 0), u.shape))
                run.protect_bytes("stack", stack.tobytes,
                                  lambda saved: np.copyto(stack, np.frombuffer(saved)))
                run.no_inputs()

                def after_step(n):
                    stack[0] += 1
                    if (shots, shot, n) == (["a", "b"], "b", 60) and compress == "always":
                        assert run.statistics().lossy_uses > 0
                        os.kill(os.getpid(), signal.SIGUSR1)

                run.solve(advance=lambda _: there.exchange(u.copy(), u), after_step=after_step,
                          energy=lambda: float(np.sum(u * u)))"""
    mpirun([PYTHON, "-c", program, tmp_path, "always", "a", "b"], [1, 1], 75)
    refusal = mpirun([PYTHON, "-c", program, tmp_path, "off", "b"], [1, 1], 64).stderr
    assert "other bytes in stack" in refusal


def test_nor_does_one_begin_from_the_run_s_own_sums(tmp_path: Path) -> None:
    program = """if True:
        import sys, numpy as np, sbx
        from mpi4py import MPI
        comm, (out, habit) = MPI.COMM_WORLD, sys.argv[1:]
        count = np.zeros(1)
        for compress in "always", "off":
            u = np.random.default_rng(comm.rank).normal(size=(1, 8, 8))
            count *= habit != "clears"
            with sbx.exit_on_error(), sbx.Run(comm, steps=300, compress=compress, progress=False,
                                              checkpoint_folder=out) as run:
                there = run.plan_alltoallv(u.dtype, comm, [32, 32], [0, 32], [32, 32], [0, 32])
                run.protect_field("u", u, (2, 8, 8), ((comm.rank, 0, 0), u.shape))
                run.protect_bytes("count", count.tobytes,
                                  lambda saved: np.copyto(count, np.frombuffer(saved)))
                run.no_inputs()
                run.solve(advance=lambda _: there.exchange(u.copy(), u),
                          after_step=lambda n: np.add(count, 1, out=count),
                          energy=lambda: float(np.sum(u * u)))
                given_up = run.statistics().steps_given_up
        assert (count[0], given_up) == (300, 300)"""
    refusal = mpirun([PYTHON, "-c", program, tmp_path / "a", "keeps"], [1, 1], 64).stderr
    assert "opened again with its own results in count" in refusal
    mpirun([PYTHON, "-c", program, tmp_path / "b", "clears"], [1, 1])


def images(out: Path, shots: str, *habits: str, code: int = 0) -> str:
    program = """if True:
        import pickle, sys, numpy as np, sbx
        from mpi4py import MPI
        comm, (out, shots, *habits) = MPI.COMM_WORLD, sys.argv[1:]
        image, pattern = np.zeros(50), np.random.default_rng(1).uniform(1, 2, 50)
        for shot in map(int, shots.split()):
            u, head = np.zeros((1, 1, 4)), ("x" * shot, shot) if "header" in habits else ()
            image *= "fresh" not in habits
            if "constant" in habits:
                image[...] = pattern
            name = "" if "constant" in habits else f"shot {shot}"
            with sbx.exit_on_error(), sbx.Run(comm, steps=10, progress=False,
                                              checkpoint_folder=f"{out}/{shot}",
                                              checkpoint_fingerprint=name) as run:
                run.protect_field("u", u, (2, 1, 4), ((comm.rank, 0, 0), u.shape))
                run.protect_bytes("image", (lambda: pickle.dumps(head) + image.tobytes()) if head
                                  else image.tobytes,
                                  lambda saved: np.copyto(image, np.frombuffer(saved[-400:])))
                solver = lambda n: np.add(u, shot, out=u), lambda: float(np.sum(u * u))
                if "untested" not in habits:
                    run.no_inputs()
                    run.solve(*solver, before_steps=lambda n: None,
                              after_step=lambda n: np.add(image, shot * pattern, out=image))
                    continue
                run.no_inputs()
                run.no_test_steps()
                def reset(n):
                    image[...] *= n > 0
                def add(n):
                    image[...] = pattern if "constant" in habits else image + shot * pattern
                run.solve(*solver, before_steps=reset if "resets" in habits else None,
                          after_step=add)
        if comm.rank == 0:
            print(round(image[0] / pattern[0]))"""
    result = mpirun([PYTHON, "-c", program, out, shots, *habits], [1, 1], code)
    return result.stderr if code else result.stdout.strip()


@pytest.mark.parametrize("habit", ["header", "untested"])
def test_a_stack_is_known_beside_a_header_and_with_no_test_steps(
        habit: str, tmp_path: Path) -> None:
    images(tmp_path, "4 5", habit)
    assert images(tmp_path, "4 5 6", habit) == "150"
    assert "other bytes in image" in images(tmp_path, "4 6", habit, code=64)
    assert "other bytes in image" in images(tmp_path, "3 4 5 6", habit, code=64)


@pytest.fixture
def independent_shots(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("SBX_INDEPENDENT_RUNS", "1")


@pytest.mark.usefixtures("independent_shots")
@pytest.mark.parametrize("habits", ["header fresh", "untested resets"])
def test_a_shots_own_image_is_not_taken_for_such_a_stack(habits: str, tmp_path: Path) -> None:
    images(tmp_path, "4 5 6", *habits.split())
    assert images(tmp_path, "4 3 6 5" if "resets" in habits else "3 4 6 5", *habits.split()) == "50"


@pytest.mark.usefixtures("independent_shots")
def test_a_shot_in_front_needs_the_image_cleared_before_the_restore(tmp_path: Path) -> None:
    images(tmp_path, "4 5 6", "untested", "resets")
    assert "other bytes in image" in images(tmp_path, "3 4 6 5", "untested", "resets", code=64)
    assert images(tmp_path, "3 4 6 5", "untested", "fresh") == "50"


@pytest.mark.usefixtures("independent_shots")
def test_a_shot_is_opened_alone_if_no_shot_changes_its_bytes(tmp_path: Path) -> None:
    images(tmp_path, "4 5", "untested", "constant")
    assert images(tmp_path, "5", "untested", "constant") == "1"


@declared(SBX_UPSTREAM="redo")
def test_nor_do_such_bytes_lack_a_shot_that_is_put_in_front(tmp_path: Path) -> None:
    images(tmp_path, "5", "untested", "constant")
    assert images(tmp_path, "4 5 6", "untested", "constant") == "1"


@pytest.mark.usefixtures("independent_shots")
def test_shots_that_count_from_0_may_protect_their_numbers(tmp_path: Path) -> None:
    survey(tmp_path, "0:5 1:5", "numbers")
    assert survey(tmp_path, "0 1", "numbers", ranks=3) == "11"


def test_their_numbers_are_no_stack_without_that_word_either(tmp_path: Path) -> None:
    survey(tmp_path, "0 1:5", "numbers")
    assert survey(tmp_path, "0 1", "numbers", ranks=3) == "11"


def test_a_run_may_be_opened_again(tmp_path: Path) -> None:
    assert survey(tmp_path, "1 10:5 10") == "110"


def test_but_not_over_what_a_later_shot_has_added(tmp_path: Path) -> None:
    assert "other bytes in stack" in survey(tmp_path, "1:5 10 1", code=64)
