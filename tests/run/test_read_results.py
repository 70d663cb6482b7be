"""A run that has read the kept arrays of finished runs is held to those runs and their values."""
from pathlib import Path

import pytest

from tests.checkpoint.folders import start
from tests.support.mpirun import declared, needs_open_mpi

pytestmark = needs_open_mpi

# Takes the shots, what each keeps after its end, and habits. It prints the stack's largest value.
STACK = """
    shots, image, term = [], np.zeros(u.shape), np.zeros(u.shape)
    nodes = np.arange(u.size).reshape(u.shape) + u.size * comm.rank
    with sbx.exit_on_error():
        for name in words[0]:
            shots.append(run := open_run(name, 2))
            u[...] = 0
            run.protect_field("u", u, *where)
            run.solve(**count(u))
            if words[1]:
                run.keep("result", eval(words[1]), *where)
                run.keep("unread", np.random.random(u.shape), *where)
        def add(n):
            for shot in shots:
                shot.recall("result", term, *where)
                image[...] += term
        with open_run("stack", 2) as run:
            "independent" in words and run.independent()
            run.protect_field("v", v, *where)
            run.protect_image("image", image, *where)
            run.solve(**count(v), after_step=add)
        comm.rank or print(image.max())
        del shots, run"""


@pytest.mark.parametrize("habit", ["", "independent"])
def test_a_shot_that_was_read_is_missed_if_it_is_dropped(habit: str, tmp_path: Path) -> None:
    assert start(STACK, tmp_path, "abc", "u", habit).stdout == "12.0\n"
    assert "has left out" in start(STACK, tmp_path, "ac", "u", habit, code=64).stderr
    with declared(SBX_UPSTREAM="redo"):
        assert start(STACK, tmp_path, "ac", "u", habit).stdout == "8.0\n"


def test_an_array_that_was_read_may_be_kept_again_only_with_its_values(tmp_path: Path) -> None:
    def stack(values: str, code: int = 0, machines: int = 2) -> str:
        result = start(STACK, tmp_path, "ab", values, "independent", code=code, machines=machines)
        return result.stderr if code else result.stdout

    assert stack("u") == stack("") == "8.0\n"
    # The second start finds the new values in the shots' stores.
    for values in "u * (1 + 1e-4 * (nodes == 77))", "":
        assert "SBX_UPSTREAM" in stack(values, 64)
    assert stack("u * (1 + 1e-7 * np.sin(nodes))", machines=3) == "8.0\n"
    with declared(SBX_UPSTREAM="redo"):
        assert stack("u / 2") == "4.0\n"
    assert stack("u / 2") == stack("") == "4.0\n"


def test_a_fill_value_hides_no_change(tmp_path: Path) -> None:
    for gain, code in (1, 0), (2, 64), (1, 0):
        start(STACK, tmp_path, "a", f"np.where(nodes == 5, 1e20, {gain} * u)", code=code)
    start(STACK, tmp_path, "a", "np.where(nodes == 6, 1e20, u)", code=64)


def test_another_program_may_keep_the_same_values_again(tmp_path: Path) -> None:
    shots = STACK[:STACK.index("        def add")]
    for values, code in ("u", 0), ("u", 0), ("-u", 64):
        start(shots, tmp_path, "ab", values)
        start(STACK, tmp_path, "ab", "", code=code)


def test_an_array_from_before_the_steps_counts_too(tmp_path: Path) -> None:
    program = STACK.replace("**count(u))", """**count(u), before_steps=lambda n: run.keep(
                "result", 0 * u + float(words[2]), *where))""")
    for value, code in (1, 0), (1, 0), (2, 64), (1, 0):
        start(program, tmp_path, "ab", "", value, code=code)


def test_a_restart_is_refused_for_such_an_array_too(tmp_path: Path) -> None:
    for number, (values, code) in enumerate([("u", 0), ("u", 0), ("-u", 64)], 1):
        with declared(SBX_JOB="job", SBX_JOB_START=str(number)):
            start(STACK, tmp_path, "ab", values, code=code)
