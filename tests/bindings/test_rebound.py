"""Python keeps track of a protected array that something else holds too."""
from pathlib import Path

from tests.run.starts import check
from tests.support.mpirun import needs_open_mpi

pytestmark = needs_open_mpi
LOOPS = '''
    LOOPS = [
        "def add(n):\\n  nonlocal image\\n  BODY\\n run.no_test_steps()\\n"
        " run.solve(**count(u), after_step=add)",
        "def step(n):\\n  nonlocal image\\n  u[...] += 1; BODY\\n run.no_test_steps()\\n"
        " run.solve(step)",
        "def add(n):\\n  nonlocal image\\n  BODY\\n run.solve(**count(u), after_step=add)"]
    folders = map(str, range(100))
    def start(loop, body, kind):
        u[...] = 0
        stack = [np.zeros(u.shape)]
        scope = dict(u=u, np=np, count=count, stack=stack)
        text = loop.replace("BODY", body)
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
        assert "bound its name" in refusal(start, f"{first}\\n {LOOPS[-1]}", body, "image")""",
          tmp_path)


def test_a_name_may_be_reused_or_copied_back(tmp_path: Path) -> None:
    check(LOOPS + """
    for loop in LOOPS:
        start(loop, "image = u / 2; image = 2 * image; stack[0] += image", "image")
        start(loop, "image = +u; image *= 5; stack[0] += image * (u == 9)", "image")
        start(loop, "image = image + u; stack[0][...] = image", "image")
        sliced = "line = image[0]\\n " + loop.replace("nonlocal image", "nonlocal image, line")
        start(sliced, "image += 45 * (u == 9); line = image[0]; line = line + 1", "image")""",
          tmp_path)


def test_a_helper_may_reuse_its_parameter_and_hold_any_object(tmp_path: Path) -> None:
    check("""
    import weakref
    class Settings(dict):
        __slots__ = ()
        __getattr__ = dict.__getitem__
    def take(run, w, settings=Settings(), dead=weakref.proxy(np.zeros(1))):
        w += 1
        if w.max() > 2: w = -w
    with open_run("run", 9) as run:
        run.protect_field("u", u, *where)
        run.no_test_steps()
        run.solve(lambda n: take(run, u))""", tmp_path)


def test_the_watch_keeps_no_variable_alive(tmp_path: Path) -> None:
    check("""
    import weakref
    def start():
        work = np.zeros(9)
        with open_run("run") as run:
            run.protect_field("u", u, *where)
            def drop(n):
                nonlocal work
                if n == 1:
                    work = weakref.ref(work)
                    assert work() is None
            run.solve(**count(u), after_step=drop)
    start()""", tmp_path)


def test_so_is_a_whole_or_a_part_of_what_was_protected(tmp_path: Path) -> None:
    check("""
    folders = map(str, range(100))
    def start(whole, view, body):
        first = np.ones((2, *u.shape))
        scope = dict(y=eval(whole), first=first, np=np)
        exec("def step(n):\\n global y\\n " + body, scope)
        with open_run(next(folders), 9) as run:
            run.protect_field("u", eval(view, scope), *where)
            run.no_test_steps()
            run.solve(scope["step"])
    for whole, view in (("first", "y[0]"), ("first.reshape(2, -1)", "y[1].reshape(first[0].shape)"),
                        ("first[1].ravel()", "y.reshape(first[0].shape)"),
                        ("first[0, 1:-1]", "first[0]")):
        for body in "y = y + 1", "y = y + first.max()":
            assert "bound its name" in refusal(start, whole, view, body), (whole, body)
        for body in "y += 1", "old = y; y = y + 1; old[...] = y; y = old", "y = y + 0":
            start(whole, view, body)
    start("first[0, 1:-1]", "first[0]", "y = first[0, 1:-1]\\n y = y + 1")""", tmp_path)
