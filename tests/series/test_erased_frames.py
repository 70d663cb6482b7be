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
    def open_backward(steps, compress):
        v[...] = np.random.default_rng(comm.rank).random(v.shape)
        run = open_run("backward", steps, compress=compress)
        run.protect_field("v", v, *where, "energy", weights=np.ones(1))
        run.protect_image("image", image, *where)
        return run"""
# Takes the backward run's compress, the step at which it is dropped unsaved, and habits.
MIGRATION = PARTS + """
    with sbx.exit_on_error():
        forward, frames = solve_forward("forward", 60)
        def add(n):
            assert frames.steps[-1] == 61 - n
            image[...] += frames.read(61 - n)
            frames.erase(61 - n, 61 - n)
            if n == int(words[1]):
                sys.exit()
            if n % 10 == 0:
                backward.save_next()
            if n in (15, 35) and "stop" in words:
                os.kill(os.getpid(), signal.SIGUSR1)
            if n == 60 and "close" in words:
                forward.close()
        with forward, open_backward(60, words[0]) as backward:
            backward.solve(**count(v), after_step=add,
                           bearable=lambda: 0 if "faint" in words else np.inf)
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


@pytest.mark.parametrize("habit", ["saved", "unsaved"])
def test_a_second_pass_has_the_frames_of_a_run_that_it_does_not_take_again(
        habit: str, tmp_path: Path) -> None:
    folders.start(PARTS + """
    def use(step):
        values = frames.read(step)
        frames.erase(step, step + 6)
        return values
    def add(n):
        if n % 20 == 9:
            run.save_next()
        if n % 20 == 10:
            image[...] += use(n // 20 * 7 + 1)
    forward, frames = solve_forward("forward", 35)
    with sbx.exit_on_error(), open_run("backward", 100, compress="always",
                                       checkpoint_every_s=600 * ("unsaved" not in words)) as run:
        v[...] = np.random.default_rng(comm.rank).normal(size=v.shape)
        plan = run.plan_alltoallv(v.dtype, comm, [48, 48], [0, 48], [48, 48], [0, 48])
        run.protect_field("v", v, *where)
        run.protect_image("image", image, *where)
        run.solve(advance=lambda _: plan.exchange(v.copy(), v), energy=count(v)["energy"],
                  after_step=add, bearable=lambda: 0)
        forward.close()
        assert run.statistics().steps_given_up > 0 and (image == 75).all()""", tmp_path, habit)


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
