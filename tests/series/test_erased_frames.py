"""A finished run's erased frames last as long as a checkpoint of their reader needs them."""
from pathlib import Path

import pytest

from tests.checkpoint import folders
from tests.support.mpirun import needs_open_mpi

pytestmark = needs_open_mpi
PARTS = """
    image = np.zeros(u.shape)
    def solve_forward(folder, steps):
        u[...] = 0
        run = open_run(folder, steps, compress="off")
        run.protect_field("u", u, *where)
        frames = sbx.Series(run, "frames", u.dtype, *where)
        def append(n):
            frames.append(n, u)
            if n % 7 == 0:
                run.save_next()
        run.solve(**count(u), after_step=append)
        return run, frames
    def begin_backward(steps, compress):
        v[...] = np.random.default_rng(comm.rank).random(v.shape)
        run = open_run("backward", steps, compress=compress)
        run.protect_field("v", v, *where, "energy", weights=np.ones(1))
        run.protect_image("image", image, *where)
        run.begin(**count(v))
        return run"""
# Takes the backward run's compress, the step at which it is dropped unsaved, and habits.
MIGRATION = PARTS + """
    with sbx.exit_on_error():
        forward, frames = solve_forward("forward", 60)
        with forward, begin_backward(60, words[0]) as backward:
            while backward.step() or not backward.audit(0 if "faint" in words else np.inf):
                n = backward.steps_done()
                if n == 0:
                    continue
                assert frames.steps[-1] == 61 - n
                image += frames.read(61 - n)
                frames.erase(61 - n, 61 - n)
                if n == int(words[1]):
                    sys.exit()
                if n % 10 == 0:
                    backward.save_next()
                if n in (15, 35) and "stop" in words:
                    os.kill(os.getpid(), signal.SIGUSR1)
                if n == 60 and "close" in words:
                    forward.close()
            backward.finish()
    assert (image == 1830).all()"""


def parts(root: Path) -> int:
    return len({path.name for path in root.glob("stores/**/*.list")})


@pytest.mark.parametrize("compress, habit", [("off", "close"), ("auto", "keep")])
def test_a_reader_resumes_and_frees_them_all(compress: str, habit: str, tmp_path: Path) -> None:
    folders.start(MIGRATION, tmp_path, compress, 49)
    assert parts(tmp_path) > 0
    folders.start(MIGRATION, tmp_path, compress, -1, habit)
    assert parts(tmp_path) == 0
    folders.start(MIGRATION, tmp_path, compress, -1)
    folders.sbx("verify", tmp_path / "stores")


def test_a_second_pass_reads_them_again(tmp_path: Path) -> None:
    folders.start(MIGRATION, tmp_path, "always", -1, "stop", code=75)
    assert "starts over" in folders.start(MIGRATION, tmp_path, "always", -1, "faint").stderr
    assert parts(tmp_path) == 0


def test_an_exact_reader_may_be_resumed_with_loss_and_start_over(tmp_path: Path) -> None:
    folders.start(MIGRATION, tmp_path, "off", 39)
    folders.start(MIGRATION, tmp_path, "always", -1, "stop", code=75)
    assert "starts over" in folders.start(MIGRATION, tmp_path, "always", -1, "faint").stderr


@pytest.mark.parametrize("habit", ["reopen", "inner", "unsaved"])
def test_a_second_pass_has_the_frames_of_a_run_that_it_does_not_take_again(
        habit: str, tmp_path: Path) -> None:
    folders.start(PARTS + """
    def use(step):
        values = frames.read(step)
        frames.erase(step, step + 6)
        return values
    with sbx.exit_on_error(), open_run("backward", 100, compress="always",
                                       checkpoint_every_s=600 * ("unsaved" not in words)) as run:
        v[...] = np.random.default_rng(comm.rank).normal(size=v.shape)
        plan = run.plan_alltoallv(v.dtype, comm, [48, 48], [0, 48], [48, 48], [0, 48])
        run.protect_field("v", v, *where)
        run.protect_image("image", image, *where)
        run.begin(advance=lambda _: plan.exchange(v.copy(), v), energy=count(v)["energy"])
        forward, frames = solve_forward("forward", 35)
        while run.step() or not run.audit(0):
            n = run.steps_done()
            if n % 20 == 9:
                run.save_next()
            if n % 20 != 10:
                continue
            if "reopen" in words:
                forward.close()
                forward, frames = solve_forward("forward", 35)
            if "inner" in words:
                w, part = np.zeros((2, *u.shape))
                with open_run(f"inner{n}", 1) as inner:
                    inner.protect_field("w", w, *where)
                    inner.protect_image("part", part, *where)
                    inner.solve(**count(w),
                                after_step=lambda _: np.copyto(part, use(n // 20 * 7 + 1)))
            else:
                part = use(n // 20 * 7 + 1)
            image += part
            if "reopen" in words:
                forward.close()
        run.finish()
        forward.close()
        assert run.statistics().steps_given_up > 0 and (image == 75).all()""", tmp_path, habit)


@pytest.mark.parametrize("habit", ["close", "remove"])
def test_a_reader_that_began_first_frees_them_as_it_goes(habit: str, tmp_path: Path) -> None:
    inversion = PARTS + """
    import shutil
    with sbx.exit_on_error(), begin_backward(8, "auto") as backward:
        while backward.step():
            n = backward.steps_done()
            forward, frames = solve_forward(f"forward{n}", 5)
            image += frames.read(5)
            frames.erase()
            forward.close()
            if n == int(words[0]):
                sys.exit()
            if "remove" in words and comm.allreduce(1) and comm.rank == 0:
                shutil.rmtree(f"forward{n}")
        backward.finish()
    assert (image == 40).all()"""
    if habit == "close":
        folders.start(inversion, tmp_path, 7, habit)
        assert 0 < parts(tmp_path) <= 4
    folders.start(inversion, tmp_path, -1, habit)
    assert parts(tmp_path) == 0
    assert (tmp_path / "forward1").exists() == (habit == "close")
    folders.start(inversion, tmp_path, -1, habit)
    folders.sbx("verify", tmp_path / "stores")


def test_an_export_has_the_frames_that_are_left(tmp_path: Path) -> None:
    folders.start(PARTS + """
    forward, frames = solve_forward("forward", 40)
    frames.erase(1, 25)
    forward.close()""", tmp_path)
    frames = folders.exported(tmp_path, "forward", "frames")
    assert frames[:, 0, 0, 0].tolist() == list(range(26, 41))


def test_a_later_start_lists_them_and_fails_to_read_them(tmp_path: Path) -> None:
    program = PARTS + """
    with sbx.exit_on_error():
        forward, frames = solve_forward("forward", 40)
        assert frames.steps == list(range(1, 41))
        assert (frames.read(int(words[0])) == int(words[0])).all()
        frames.erase(1, 25)
        forward.close()"""
    for step in 1, 26:
        folders.start(program, tmp_path, step)
    for step in 1, 25:
        assert "erased after" in folders.start(program, tmp_path, step, code=64).stderr
