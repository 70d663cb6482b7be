"""Python keeps track of a protected array that something else holds too."""
from pathlib import Path

from tests.run.starts import check
from tests.support.mpirun import needs_open_mpi

pytestmark = needs_open_mpi
LOOPS = '''
    LOOPS = [
        "run.begin(**count(u))\\n while run.step():\\n  BODY\\n AFTER\\n run.finish()",
        "for n in range(run.restore(), 9):\\n  u[...] += 1; BODY; run.end_step()\\n AFTER\\n"
        " run.finish()",
        "def add(n):\\n  nonlocal image\\n  BODY\\n run.solve(**count(u), after_step=add)"]
    folders = map(str, range(100))
    def start(loop, body, kind):
        u[...] = 0
        stack = [np.zeros(u.shape)]
        scope = dict(u=u, np=np, count=count, stack=stack)
        text = loop.replace("BODY", body).replace("AFTER", "image = image / 9")
        exec("def migrate(run, image):\\n " + text, scope)
        with open_run(next(folders), 9, compress="off") as run:
            run.protect_field("u", u, *where)
            if kind == "image": run.protect_image("image", stack[0], *where)
            if kind == "bytes": protect_sum(run, "image", stack[0])
            scope["migrate"](run, stack[0])
        assert np.all(stack[0] == 45)'''


def test_a_sum_that_is_bound_anew_is_refused(tmp_path: Path) -> None:
    check(LOOPS + """
    for loop in LOOPS:
        for body, kind in ("image = image + u", "bytes"), ("stack; image = image + u", "image"):
            assert "bound its name" in refusal(start, loop, body, kind)""", tmp_path)


def test_so_is_one_that_began_in_place_or_has_no_last_output(tmp_path: Path) -> None:
    check(LOOPS + """
    for loop in LOOPS:
        body = "stack[0] += u == 1; image = image + u"
        assert "bound its name" in refusal(start, loop, body, "image")
    for first, last in ("run.output_steps(2)", ""), ("pass", "; n == 5 and run.end_here()"):
        body = "stack; image = image + u" + last
        assert "bound its name" in refusal(start, f"{first}\\n {LOOPS[2]}", body, "image")""",
          tmp_path)


def test_a_name_may_be_reused_or_copied_back(tmp_path: Path) -> None:
    check(LOOPS + """
    for loop in LOOPS:
        start(loop, "image = u / 2; image = 2 * image; stack[0] += image", "image")
        start(loop, "image = +u; image *= 5; stack[0] += image * (u == 9)", "image")
        start(loop, "image = image + u; stack[0][...] = image", "image")""", tmp_path)


def test_a_helper_may_reuse_its_parameter_and_hold_any_object(tmp_path: Path) -> None:
    check("""
    import weakref
    class Settings(dict):
        __slots__ = ()
        __getattr__ = dict.__getitem__
    def take(run, w, settings=Settings(), dead=weakref.proxy(np.zeros(1))):
        w += 1
        if w.max() > 2: w = -w
        run.end_step()
    with open_run("run", 9) as run:
        run.protect_field("u", u, *where)
        for n in range(run.restore(), 9): take(run, u)
        run.finish()""", tmp_path)


def test_the_watch_keeps_no_variable_alive(tmp_path: Path) -> None:
    check("""
    import weakref
    def start():
        work = np.zeros(9)
        with open_run("run") as run:
            run.protect_field("u", u, *where)
            run.restore()
            work = weakref.ref(work)
            assert work() is None
    start()""", tmp_path)


def test_solve_does_not_start_from_what_a_restore_has_overwritten(tmp_path: Path) -> None:
    check("""
    def start(end, follows):
        initial = np.zeros(u.shape)
        now = [initial]
        with open_run("first") as run:
            run.protect_field("u", lambda: now[0], *where)
            for n in range(run.restore(), end):
                now[0] = now[0] + 1
                run.end_step()
            run.finish()
        with open_run(f"second{end}", 9) as run:
            run.protect_field("u", (lambda: initial) if follows else initial, *where)
            run.solve(**count(initial))
        assert np.all(initial == 9)
    start(10, True)
    with open_run("first") as run, open_run("stage", 9) as stage:
        result = np.zeros(u.shape)
        run.protect_field("u", lambda: result, *where)
        run.restore()
        run.finish()
        stage.protect_field("u", result, *where)
        stage.solve(**count(result))
    assert np.all(result == 19)
    for end, follows in (20, True), (30, False):
        assert "holds that run's checkpoint" in refusal(start, end, follows)""", tmp_path)
