"""After a restore, each rank holds the `Bytes` that it was dealt, and nothing else."""
from pathlib import Path

import pytest

from tests.checkpoint import folders
from tests.support.mpirun import declared, needs_open_mpi

pytestmark = needs_open_mpi
# It follows the definitions of `item`, `body` and `result`.
SOLVE = """
    os.environ.update(SBX_MACHINE="m", SBX_STORE="store")
    with sbx.exit_on_error(), open_run("out", steps=10, checkpoint_copies=1,
                                       checkpoint_fingerprint="shot") as run:
        run.protect_field("u", u, *where)
        run.protect_bytes("item", per_rank=words[0], **item)
        run.solve(**count(u), after_step=body)
    results = comm.gather(result())
    if comm.rank == 0:
        print(*results)"""


def start(item: str, root: Path, ranks: int, *words: str, code: int = 0) -> str:
    result = folders.start(item + SOLVE, root, *words, code=code, machines=ranks)
    return result.stderr if code else result.stdout.strip()


@pytest.mark.parametrize("per_rank, how", [("share", "clear"), ("copy", "replace"),
                                           ("undeclared", "replace")])
def test_an_emptied_list_comes_back_empty(per_rank: str, how: str, tmp_path: Path) -> None:
    waiting = """
    waiting = bytearray(b"abc")
    def load(saved):
        waiting[:] = saved if words[1] == "replace" else waiting + saved
    item = dict(save=lambda: bytes(waiting), load=load,
                clear=waiting.clear if words[1] == "clear" else None)
    body, result = lambda n: waiting.clear(), lambda: len(waiting)"""
    for ranks in 2, 2, 3:
        assert start(waiting, tmp_path, ranks, per_rank, how).split() == ["0"] * ranks
    assert "Give it a clear" in start(waiting, tmp_path, 2, per_rank, "extend", code=64)


def test_new_ranks_that_begin_with_other_bytes_need_a_declaration(tmp_path: Path) -> None:
    planes = """
    total = np.full(1, sum(np.arange(12).reshape(comm.size, -1)[comm.rank]))
    item = dict(save=total.tobytes, load=lambda saved: np.copyto(total, np.frombuffer(saved, int)))
    body, result = lambda n: np.add(total, len(u), out=total), lambda: total[0]"""
    assert start(planes, tmp_path, 2, "share") == "75 111"
    assert "set it to own" in start(planes, tmp_path, 3, "share", code=64)
    assert start(planes, tmp_path, 3, "sum") == "75 111 0"
    assert start(planes, tmp_path, 3, "own") == "75 111 38"
    assert start(planes, tmp_path, 1, "own") in ("75", "111")


def test_equal_boxes_may_begin_with_a_term_that_depends_on_their_number(tmp_path: Path) -> None:
    planes = """
    total = np.full(1, len(u))
    item = dict(save=total.tobytes, load=lambda saved: np.copyto(total, np.frombuffer(saved, int)))
    body, result = lambda n: None, lambda: total[0]"""
    assert start(planes, tmp_path, 2, "sum") == "6 6"
    assert start(planes, tmp_path, 3, "sum") == "6 6 0"


def test_a_share_that_begins_alike_is_compared_on_other_ranks(tmp_path: Path) -> None:
    item = """
    total = np.full(1, float(words[1]))
    item = dict(save=total.tobytes, clear=lambda: total.fill(0),
                load=lambda saved: np.add(total, np.frombuffer(saved), out=total))
    body, result = lambda n: None, lambda: total[0]"""
    program = item + SOLVE.replace('"shot"', '"".join(words[2:])')
    for ranks in 2, 3:
        folders.start(program, tmp_path, "share", 5, machines=ranks)
    edited = folders.start(program, tmp_path, "share", 7, "shot", machines=3, code=64)
    assert "another problem" in edited.stderr


def test_a_list_of_zeros_is_not_empty(tmp_path: Path) -> None:
    samples = """
    log = bytearray(len(u))
    def load(saved):
        log[:] = saved if words[1] == "replace" else log + saved
    item, body, result = dict(save=lambda: bytes(log), load=load), log.append, lambda: len(log)"""
    assert start(samples, tmp_path, 2, "share", "replace") == "16 16"
    assert "a clear" in start(samples, tmp_path, 3, "share", "replace", code=64)
    assert "a clear" in start(samples, tmp_path, 2, "share", "extend", code=64)


def test_new_ranks_keep_what_every_rank_begins_with(tmp_path: Path) -> None:
    least = """
    least = np.full(1, np.inf)
    item = dict(save=least.tobytes,
                load=lambda saved: np.minimum(least, np.frombuffer(saved), out=least))
    body, result = lambda n: np.minimum(least, n, out=least), lambda: least[0]"""
    assert start(least, tmp_path, 2, "share") == "1.0 1.0"
    assert start(least, tmp_path, 3, "share") == "1.0 1.0 inf"


def test_one_rank_s_undeclared_list_is_not_taken_for_rank_0_s(tmp_path: Path) -> None:
    well = """
    log = bytearray()
    item = dict(save=lambda: bytes(log), load=log.extend)
    body, result = lambda n: log.extend([n] * (comm.rank == 5 // len(u))), lambda: len(log)"""
    assert start(well, tmp_path, 2, "undeclared") == "10 0"
    assert "Set its per_rank" in start(well, tmp_path, 3, "undeclared", code=64)
    assert start(well, tmp_path, 3, "share") == "10 0 0"


@pytest.mark.parametrize("first, load, body, size", [("[7]", "extend", "append", 11),
                                                     ("{*range(20, 40)}", "update", "swap", 20),
                                                     ("set(range(12))", "update", "remove", 2)])
def test_a_load_that_keeps_what_a_list_began_with_needs_a_clear(
        first: str, load: str, body: str, size: int, tmp_path: Path) -> None:
    picks = f"""
    import pickle
    picks = {first}
    item = dict(save=lambda: pickle.dumps(sorted(picks)),
                load=lambda saved: picks.{load}(pickle.loads(saved)),
                clear=picks.clear if words[1:] else None)
    swap = lambda n: picks.symmetric_difference_update({{n - 1, n + 9, n + 19, n + 29}})
    body, result = getattr(picks, "{body}", swap), lambda: len(picks)"""
    assert start(picks, tmp_path, 1, "share") == str(size)
    assert "Give it a clear" in start(picks, tmp_path, 1, "share", code=64)
    assert start(picks, tmp_path, 1, "share", "clear") == str(size)


def test_a_longer_spelling_is_no_union(tmp_path: Path) -> None:
    # A pickle names a string again if it is another object.
    log = """
    import pickle
    log = dict(step=[], rows=[])
    def load(saved):
        for key, more in pickle.loads(saved).items():
            log[key] += more
    item = dict(save=lambda: pickle.dumps(log), load=load)
    body, result = lambda n: log["rows"].append(dict(step=n)), lambda: len(log["rows"])"""
    for _ in range(2):
        assert start(log, tmp_path, 1, "share") == "10"


def test_a_load_that_replaces_a_part_of_a_list_is_refused_on_fewer_ranks(tmp_path: Path) -> None:
    tally = """
    import pickle
    tally = [0, []]
    def load(saved):
        count, events = pickle.loads(saved)
        tally[:] = count + tally[0] * (words[1] == "add"), tally[1] + events
    def body(n):
        tally[:] = tally[0] + 1, tally[1] + [n]
    item, result = dict(save=lambda: pickle.dumps(tally), load=load), lambda: tally[0]"""
    assert start(tally, tmp_path, 2, "share", "replace") == "10 10"
    assert "keeps only the last" in start(tally, tmp_path, 1, "share", "replace", code=64)
    assert start(tally, tmp_path, 1, "share", "add") == "20"


SHOTS = """
    os.environ.update(SBX_MACHINE="m")
    cuts = [int(cut) for cut in words[0].split()]
    planes = range(*cuts[comm.rank:comm.rank + 2])
    total = np.zeros(1, int)
    def add(n):
        total[0] += sum(planes)
    for shot, steps in enumerate(map(int, words[1:])):
        u = np.zeros((len(planes), 2, 2))
        add(0)
        os.environ.update(SBX_STORE=f"store{shot}")
        with sbx.exit_on_error(), open_run(f"out{shot}", steps=10, checkpoint_copies=1,
                                           checkpoint_fingerprint=f"shot{shot}") as run:
            run.protect_field("u", u, (12, 2, 2), ((planes[0], 0, 0), u.shape))
            run.protect_bytes("total", total.tobytes, per_rank="sum",
                              load=lambda saved: np.copyto(total, np.frombuffer(saved, int)))
            def output(n):
                add(n)
                if n == steps < 10:
                    run.end_here("for_now")
            run.solve(**count(u), after_step=output, last_step=10 if steps else 0)
    total = comm.allreduce(total[0])
    if comm.rank == 0:
        print(total / 66)"""


def terms(program: str, root: Path, cuts: str, *steps: int) -> float:
    return float(folders.start(program, root, cuts, *steps, machines=cuts.count(" ")).stdout)


@pytest.mark.parametrize("steps, cuts", [(0, "0 4 8 12"), (3, "0 4 12")])
def test_the_terms_of_step_0_count_once(steps: int, cuts: str, tmp_path: Path) -> None:
    assert terms(SHOTS, tmp_path, "0 6 12", steps) == steps + 1
    assert terms(SHOTS, tmp_path, cuts, 10) == 11


def test_the_terms_of_a_shot_that_is_taken_again_count_once(tmp_path: Path) -> None:
    program = SHOTS.replace("add(0)", "").replace(
        "steps=10,", "steps=10, checkpoint_every_s=600 * shot, checkpoint_every_steps=0,")
    assert terms(program, tmp_path, "0 6 12", 10, 3) == 13
    with declared(SBX_UPSTREAM="keep"):
        assert terms(program, tmp_path, "0 4 8 12", 10, 10) == 20
