"""A `load` that drops a rank's share, or counts one twice, is refused, and nothing is lost."""
from pathlib import Path

from tests.checkpoint import folders
from tests.support.mpirun import PYTHON, mpirun, needs_open_mpi

pytestmark = needs_open_mpi
PROGRAM = """if True:
    import sys, numpy as np, sbx
    from mpi4py import MPI
    comm, (out, first, how, per_rank) = MPI.COMM_WORLD, sys.argv[1:]
    u, stack = np.zeros((6 // comm.size, 1, 4)), np.full(2, float(first))
    combine = dict(replace=lambda own, saved: saved, add=np.add, largest=np.maximum,
                   mix=lambda own, saved: [own[0] + saved[0], saved[1]])[how.split()[0]]
    with sbx.exit_on_error(), sbx.Run(comm, steps=10, progress=False, checkpoint_folder=out,
                                      checkpoint_fingerprint="stack", checkpoint_copies=1) as run:
        run.protect_field("u", u, (6, 1, 4), ((comm.rank * len(u), 0, 0), u.shape))
        run.protect_bytes("stack", stack.tobytes,
                          lambda saved: np.copyto(stack, combine(stack, np.frombuffer(saved))),
                          per_rank=per_rank)
        term = 1 if "equal" in how else 1 + comm.rank
        run.solve(lambda n: np.add(u, 1, out=u), lambda: float(np.sum(u * u)),
                  after_step=lambda n: np.add(stack, term, out=stack))
    total = comm.allreduce(stack[0], MPI.MAX if how == "largest" else MPI.SUM)
    if comm.rank == 0:
        print(int(total))"""


def start(out: Path, first: int, how: str, ranks: int, code: int = 0,
          per_rank: str = "share") -> str:
    result = mpirun([PYTHON, "-c", PROGRAM, str(out), str(first), how, per_rank], [ranks], code)
    return result.stderr if code else result.stdout.strip()


def test_one_that_replaces_is_refused_on_fewer_ranks(tmp_path: Path) -> None:
    assert start(tmp_path, 0, "replace", 2) == "30"
    assert "keeps only the last" in start(tmp_path, 0, "replace", 1, code=64)
    assert start(tmp_path, 0, "replace", 2) == "30"
    assert start(tmp_path, 0, "add", 1) == "30"


def test_one_that_adds_is_refused_unless_it_begins_with_zeros(tmp_path: Path) -> None:
    assert start(tmp_path, 100, "add", 2) == "230"
    for ranks in 2, 1:
        assert "adds to what it held" in start(tmp_path, 100, "add", ranks, code=64)
    assert start(tmp_path, 100, "replace", 2) == "230"


def test_one_that_keeps_the_largest_may_end_with_the_last_share(tmp_path: Path) -> None:
    for ranks in 2, 1:
        assert start(tmp_path, 100, "largest", ranks) == "120"


def test_one_that_replaces_a_part_is_refused_on_fewer_ranks(tmp_path: Path) -> None:
    assert start(tmp_path, 0, "mix", 3) == "60"
    assert "keeps only the last" in start(tmp_path, 0, "mix", 2, code=64)


def test_equal_bytes_are_not_taken_for_copies(tmp_path: Path) -> None:
    assert start(tmp_path, 0, "replace equal", 2, per_rank="undeclared") == "20"
    for ranks in 1, 3:
        assert "Set its per_rank" in start(tmp_path, 0, "replace equal", ranks, 64, "undeclared")
    assert "keeps only the last" in start(tmp_path, 0, "replace equal", 1, code=64)
    for ranks in 1, 3:
        assert start(tmp_path, 0, "add equal", ranks) == "20"


def test_every_rank_loads_a_copy_once(tmp_path: Path) -> None:
    for ranks in 2, 3, 1:
        assert start(tmp_path, 0, "add equal", ranks, per_rank="copy") == str(10 * ranks)


def test_copies_must_be_equal(tmp_path: Path) -> None:
    assert start(tmp_path, 0, "add", 2) == "30"
    for ranks in 1, 3:
        assert "had different bytes" in start(tmp_path, 0, "add", ranks, 64, "copy")


def test_a_share_with_a_clear_is_handed_from_shot_to_shot_on_any_ranks(tmp_path: Path) -> None:
    shots = """
    total = np.zeros(1)
    for shot in range(int(words[0])):
        u[...] = 0
        with sbx.exit_on_error(), open_run(f"shot{shot}", steps=10, checkpoint_copies=1) as run:
            run.protect_field("u", u, *where)
            run.protect_bytes("total", total.tobytes, per_rank="share", clear=lambda: total.fill(0),
                              load=lambda saved: np.add(total, np.frombuffer(saved), out=total))
            run.solve(**count(u), after_step=lambda n: np.add(total, len(u), out=total))
        assert comm.allreduce(total[0]) == 120 * (shot + 1)"""
    one_machine = """
    os.environ.update(SBX_MACHINE="m", SBX_STORE="store")"""
    # The last start has ranks that the third shot lacked, and that hold a share of the second.
    for count, ranks in (2, 3), (3, 2), (4, 4):
        folders.start(one_machine + shots, tmp_path, count, machines=ranks)


def test_a_second_pass_clears_a_sum_and_loads_the_one_that_it_began_with(tmp_path: Path) -> None:
    passes = """
    total = np.full(1, 100.0)
    u += np.random.default_rng(comm.rank).random(u.shape)
    with sbx.exit_on_error(), open_run("out", compress=words[0]) as run:
        def add(n):
            total[0] += 1
            if n == 12 and words[0] == "always":
                os.kill(os.getpid(), signal.SIGUSR1)
        run.protect_field("u", u, *where, "energy", weights=np.ones(1))
        run.protect_bytes("total", total.tobytes, per_rank="share", clear=lambda: total.fill(0),
                          load=lambda saved: np.add(total, np.frombuffer(saved), out=total))
        run.solve(**count(u), after_step=add)
    assert total[0] == 200"""
    folders.start(passes, tmp_path, "always", code=75)
    assert "starts over" in folders.start(passes, tmp_path, "lossless").stderr
