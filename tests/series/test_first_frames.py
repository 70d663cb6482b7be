"""What a program stores or reads between steps goes by when it does so."""
from pathlib import Path

from tests.checkpoint.folders import start
from tests.run.test_outlived_results import SWAP
from tests.support.mpirun import needs_open_mpi

pytestmark = needs_open_mpi


def test_a_second_pass_keeps_just_the_frames_from_before_the_first_step(tmp_path: Path) -> None:
    program = """
    u = np.zeros((16, 32, 32))
    where = (32, 32, 32), ((16 * comm.rank, 0, 0), u.shape)
    shape = np.random.default_rng(0).normal(size=u.shape)
    with sbx.exit_on_error(), open_run("out", 60, compress=words[0]) as run:
        run.protect_field("u", u, *where, norm="energy", weights=np.ones(1))
        back, counted = (sbx.Series(run, name, u.dtype, *where) for name in ("back", "counted"))
        def body(n):
            if n % 20 == 0:
                back.append(60 - n, u)
                counted.append(len(counted.steps), u)
            if "stop" in words:
                os.kill(os.getpid(), signal.SIGUSR1)
        advance = lambda a: np.add(u, a[0] * shape, out=u)
        def before(n):
            if n == 0:
                counted.append(len(counted.steps), u)
                back.append(60, u)
        run.solve(**count(u) | dict(advance=advance), after_step=body, before_steps=before)
        steps = back.steps, counted.steps, run.statistics().steps_given_up > 0
        comm.rank or print(*steps)"""
    # A rounded checkpoint makes the first pass lossy.
    start(program, tmp_path, "always", "stop", code=75)
    assert start(program, tmp_path, "always").stdout == "[0, 20, 40, 60] [0, 1, 2, 3] False\n"
    assert start(program, tmp_path, "off").stdout == "[0, 20, 40, 60] [0, 1, 2, 3] True\n"


def test_it_gets_those_back_that_the_first_pass_has_erased_or_replaced(tmp_path: Path) -> None:
    program = SWAP + """
    with sbx.exit_on_error(), open_run("out", compress=words[0]) as run:
        solver, first = swapping(run, u), u.copy()
        rolling, slot = (sbx.Series(run, name, u.dtype, *where) for name in ("rolling", "slot"))
        def before(n):
            if n == 0:
                rolling.append(0, u), slot.append(7, u)
        def body(n):
            if n == 1:
                assert (rolling.read(0) == first).all() and (slot.read(7) == first).all()
                rolling.append(1, u), rolling.erase(0, 0), slot.append(7, u)
        run.solve(**solver, before_steps=before, after_step=body)
        comm.rank or print(rolling.steps, run.statistics().steps_given_up)"""
    assert start(program, tmp_path, "always").stdout == "[1] 0\n"
    assert start(program, tmp_path, "off").stdout == "[1] 100\n"


def test_a_first_array_that_it_has_updated_is_kept_anew(tmp_path: Path) -> None:
    program = SWAP + """
    with sbx.exit_on_error(), open_run("out", compress=words[0]) as run:
        def body(n):
            if n == 50:
                run.recall("sum", v, *where)
                assert not v.any()
                run.keep("sum", v + 1, *where)
        run.solve(**swapping(run, u), after_step=body,
                  before_steps=lambda n: n or run.keep("sum", 0 * v, *where))"""
    start(program, tmp_path, "always")
    assert "starts over" in start(program, tmp_path, "off").stderr


def test_the_output_sees_the_traces_of_its_own_step(tmp_path: Path) -> None:
    start("""
    with sbx.exit_on_error(), open_run("out", 5) as run:
        run.protect_field("u", u, *where)
        def output(n):
            table = run.traces()
            assert comm.rank or table.tolist() == [[k + 1] * 2 for k in range(n)], table
        run.solve(**count(u), after_step=output,
                  traces=sbx.Traces([comm.rank], lambda: [u.flat[0]]))""", tmp_path)
