"""A result is as old as the oldest thing that it was made from."""
import shutil
from pathlib import Path

import pytest

from tests.checkpoint import folders
from tests.support.mpirun import declared, needs_open_mpi

pytestmark = needs_open_mpi
# The ranks swap halves of an array in each step, which may lose bits.
SWAP = """
    def swapping(run, w, seed=0):
        w[...] = np.random.default_rng([seed, comm.rank]).normal(size=w.shape)
        plan = run.plan_alltoallv(w.dtype, comm, [48, 48], [0, 48], [48, 48], [0, 48])
        run.protect_field("u", w, *where)
        return dict(advance=lambda _: plan.exchange(w.copy(), w), energy=count(w)["energy"])
    image = np.zeros(u.shape)"""
TELL = """
    if comm.rank == 0:
        print(image.tobytes().hex())"""


def told(program: str, root: Path, words: str) -> str:
    root.mkdir(exist_ok=True)
    return folders.start(SWAP + program + TELL, root, *words.split()).stdout


# Takes the route, the forward runs' compress, and the seed of each shot.
STAGES = """
    del os.environ["SBX_STORE"]
    for shot, seed in enumerate(words[2:]):
        with sbx.exit_on_error(), open_run(f"forward{shot}", compress=words[1]) as run:
            if words[0] == "file":
                file = sbx.Stream(run, "last")
                store = lambda n: file.append_field(n, u, *where)
            else:
                store = lambda n: run.keep("last", u, *where)
            run.output_steps(at=[100])
            run.solve(**swapping(run, u, int(seed)), after_step=store)
            if words[0] == "recall":
                run.recall("last", u, *where)
        with sbx.exit_on_error(), open_run(f"backward{shot}", 10, compress="off") as run:
            if words[0] == "independent":
                run.independent()
            run.solve(**swapping(run, v), after_step=lambda n: run.keep(
                "image", v if words[0] == "own" else u * v, *where))
            run.recall("image", image, *where)
            assert shot == 0 or run.statistics().steps_given_up == 0"""


@pytest.mark.parametrize("route", ["file", "recall", "memory"])
@declared(SBX_UPSTREAM="redo")
def test_a_later_stage_follows_what_it_may_have_read(route: str, tmp_path: Path) -> None:
    last = told(STAGES, tmp_path / "job", f"{route} always 1")
    shutil.rmtree(tmp_path / "job/forward0")
    for words in f"{route} always 2", f"{route} off 2":
        right = told(STAGES, tmp_path / words, words)
        assert right != last
        assert (last := told(STAGES, tmp_path / "job", words)) == right


def test_a_word_holds_for_later_starts(
        tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    told(STAGES, tmp_path, "file off 1")
    shutil.rmtree(tmp_path / "forward0")
    with declared(SBX_UPSTREAM="redo"):
        image = told(STAGES, tmp_path, "file off 2")
    shutil.rmtree(tmp_path / "forward0")
    refusal = folders.start(SWAP + STAGES + TELL, tmp_path, "file", "off", 3, code=64)
    assert "SBX_INDEPENDENT_RUNS=1" in refusal.stderr
    for word in "1", "":
        monkeypatch.setenv("SBX_INDEPENDENT_RUNS", word)
        assert told(STAGES, tmp_path, "file off 3") == image


@pytest.mark.parametrize("kind", ["own", "independent"])
def test_a_later_shot_keeps_its_results(kind: str, tmp_path: Path) -> None:
    image = told(STAGES, tmp_path, f"{kind} off 1 2")
    shutil.rmtree(tmp_path / "forward0")
    assert told(STAGES, tmp_path, f"{kind} off 3 2") == image


# A run with no test steps sums the shots' fields from memory. Takes the step at which it leaves,
# and the shots' seeds.
STACK = """
    del os.environ["SBX_STORE"]
    fields = np.zeros(u.shape)
    for seed in words[1:]:
        with sbx.exit_on_error(), open_run(f"shot{seed[-1]}", 2, compress="off") as run:
            run.solve(**swapping(run, u, int(seed)))
        fields += u
    with sbx.exit_on_error(), open_run("stack", 4, checkpoint_fingerprint="stack") as run:
        run.protect_field("v", v, *where)
        run.protect_image("image", image, *where)
        def add(n):
            if n - 1 == int(words[0]):
                sys.exit()
            image[...] += fields
            run.save_next()
        run.no_test_steps()
        run.solve(lambda n: np.add(v, 1, out=v), after_step=add)
    assert len(words) == 1 or np.allclose(image, 4 * fields)"""


@declared(SBX_UPSTREAM="redo")
def test_a_stack_follows_the_first_of_many_shots(tmp_path: Path) -> None:
    folders.start(SWAP + STACK, tmp_path, -1, *range(10))
    shutil.rmtree(tmp_path / "shot0")
    folders.start(SWAP + STACK, tmp_path, -1, 10, *range(1, 10))


def test_steps_survive_a_repeated_run_and_are_asked_for_another_or_none(tmp_path: Path) -> None:
    folders.start(SWAP + STACK, tmp_path, 3, 1)
    assert "run.independent()" in folders.start(SWAP + STACK, tmp_path, -1, 2, code=64).stderr
    shutil.rmtree(tmp_path / "shot1")
    with declared(SBX_UPSTREAM="keep"):
        folders.start(SWAP + STACK, tmp_path, -1, 1)
    assert "has left out" in folders.start(SWAP + STACK, tmp_path, -1, code=64).stderr


def test_a_run_is_not_made_from_those_that_came_after_it(tmp_path: Path) -> None:
    windows = """
    for seed in words:
        with sbx.exit_on_error(), open_run(f"window{seed}", 2, compress="off") as run:
            keep = (lambda n: run.keep("image", u * u, *where)) if seed == "1" else None
            run.solve(**swapping(run, u, int(seed)), after_step=keep)
            assert run.statistics().steps_given_up == 0"""
    told(windows, tmp_path, "1 2 3 1")
    folders.start(SWAP + windows, tmp_path, *"321", code=64)


def test_the_final_field_may_replace_an_array_that_was_recalled(tmp_path: Path) -> None:
    program = """
    with sbx.exit_on_error(), open_run("run", int(words[0])) as run:
        run.protect_field("u", u, *where)
        run.solve(**count(u))
        if words[1:]:
            run.recall("final", eval(words[1]), *where)
        run.keep("final", u, *where)"""
    folders.start(program, tmp_path, 4)
    folders.start(program, tmp_path, 6, "v")
    assert "read and then replaced" in folders.start(program, tmp_path, 8, "u", code=64).stderr
    assert (folders.exported(tmp_path, "run", "final") == 6).all()


# Follows a program's first runs, and prints its own steps given up.
LAST_STAGE = """
    with sbx.exit_on_error(), open_run("last", 2) as run:
        run.protect_field("v", v, *where)
        v[...] = 0
        run.solve(**count(v), after_step=lambda n: run.keep("image", u * v, *where))
        if comm.rank == 0:
            print(run.statistics().steps_given_up)"""


def given_up(program: str, root: Path, *words: object, machines: int = 2) -> int:
    return int(folders.start(program + LAST_STAGE, root, *words, machines=machines).stdout)


def test_independent_teams_may_deal_their_shots_anew_on_other_ranks(tmp_path: Path) -> None:
    program = """
    sbx.join_job(comm, teams="independent")
    with sbx.exit_on_error(), open_run(f"shot{comm.size}", comm.size) as run:
        run.protect_field("u", u, *where)
        run.solve(**count(u))
    u[...] = 1"""
    assert [given_up(program, tmp_path, machines=machines) for machines in (2, 3)] == [0, 0]


def test_erased_frames_are_made_again_for_a_reader_that_starts_over(tmp_path: Path) -> None:
    program = """
    with sbx.exit_on_error(), open_run("forward", 2, compress="off") as forward:
        forward.protect_field("u", u, *where)
        frames = sbx.Series(forward, "frames", u.dtype, *where)
        forward.solve(**count(u), after_step=lambda n: frames.append(n, u))
        with open_run("backward", compress=words[0]) as run:
            run.protect_image("image", image, *where)
            run.output_steps(at=[100])
            run.solve(**swapping(run, v), after_step=lambda n: (
                np.add(image, frames.read(2) * v, out=image), frames.erase()))"""
    right = told(program, tmp_path / "right", "off")
    assert told(program, tmp_path / "job", "always") != right
    folders.start(SWAP + program + TELL, tmp_path / "job", "off", code=75)
    assert told(program, tmp_path / "job", "off") == right
