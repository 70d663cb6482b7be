"""The runs of a process know of each other, whichever of its threads they are on."""
from pathlib import Path

import pytest

from tests.support.mpirun import BUILD, PYTHON, declared, mpirun, needs_open_mpi, run

pytestmark = needs_open_mpi
SHOTS = """if True:
    import sys, numpy as np, sbx
    from concurrent.futures import ThreadPoolExecutor
    from mpi4py import MPI
    comm, (out, *words) = MPI.COMM_WORLD, sys.argv[1:]
    rows = 6 // comm.size

    def solve(name, strength, stack, u=None, before_steps=None, body=None, comm=comm):
        u = np.zeros((rows, 1, 4)) if u is None else u
        run = sbx.Run(comm, steps=10, progress=False, checkpoint_folder=f"{out}/{name}",
                      checkpoint_copies=min(comm.size, 2))
        run.protect_field("u", u, (6, 1, 4), ((comm.rank * rows, 0, 0), u.shape))
        run.protect_bytes("stack", stack.tobytes,
                          lambda saved: np.copyto(stack, np.frombuffer(saved)), per_rank="share")
        run.no_inputs()
        with run:
            run.solve(sources=lambda n: [strength], advance=lambda a: np.add(u, a[0], out=u),
                      energy=lambda: float(np.sum(u * u)), before_steps=before_steps,
                      after_step=body or (
                          lambda n: np.add(stack, strength * (1 + comm.rank), out=stack)))

    def on_a_thread(work):
        with ThreadPoolExecutor(1) as worker:
            return worker.submit(work).result()
"""


def start(program: str, *words: str | Path, ranks: int = 2, code: int = 0) -> str:
    result = mpirun([PYTHON, "-c", SHOTS + program, *words], [ranks - 1, 1], code)
    return result.stderr if code else result.stdout.strip()


def test_a_stack_is_handed_from_thread_to_thread(tmp_path: Path) -> None:
    program = """
    stack = np.zeros(1)
    with sbx.exit_on_error():
        for shot in words:
            on_a_thread(lambda: solve(shot, int(shot), stack))
    if comm.rank == 0:
        print(int(stack[0]))"""
    assert start(program, tmp_path, "1", "10", "100") == "1110"
    assert start(program, tmp_path, "1", "10", "100", ranks=3) == "1110"
    assert "other bytes in stack" in start(program, tmp_path, "2", "10", "100", code=64)


def test_threads_side_by_side_each_hand_on_their_own(tmp_path: Path,
                                                     monkeypatch: pytest.MonkeyPatch) -> None:
    program = """
    stacks, workers = np.zeros((2, 1)), [ThreadPoolExecutor(1), ThreadPoolExecutor(1)]
    with sbx.exit_on_error():
        for shot in map(int, words):
            workers[shot % 2].submit(lambda: solve(shot, shot, stacks[shot % 2])).result()
    if comm.rank == 0:
        print(stacks.sum())"""
    assert start(program, tmp_path, "1", "2", "3", "4") == "100.0"
    assert start(program, tmp_path, "1", "2", "3", "4", ranks=3) == "100.0"
    # Up to its first run, this start is that of a stage whose shot was dropped.
    assert "run.independent()" in start(program, tmp_path, "2", "1", "3", "4", code=64)
    monkeypatch.setenv("SBX_INDEPENDENT_RUNS", "1")
    assert start(program, tmp_path, "2", "1", "3", "4", ranks=3) == "100.0"


@pytest.mark.parametrize("shared, refusal", [
    ("folder", "the same checkpoint folder"), ("memory", "u shares memory with u"), ("", "")])
def test_runs_that_overlap_share_neither_folder_nor_memory(shared: str, refusal: str,
                                                           tmp_path: Path) -> None:
    program = """
    u, stacks = np.zeros((rows, 1, 4)), np.zeros((2, 1))
    def overlap(n):
        try:
            on_a_thread(lambda: solve("a" if "folder" in words else "b", 2, stacks[1],
                                      u if "memory" in words and comm.rank == 1 else None))
        except sbx.Error as error:
            assert error.exit == sbx.Exit.BAD_INPUT
            print(error)
    solve("a", 1, stacks[0], u, overlap)
    assert stacks[0] == 10 * (1 + comm.rank)
    u[...] = stacks[...] = 0
    on_a_thread(lambda: solve("a", 1, stacks[0], u))"""
    told = start(program, tmp_path, shared)
    assert told.count(refusal) == 2 if refusal else not told


STAGE = """
    stack, image = np.zeros((2, 1))
    with sbx.exit_on_error(), ThreadPoolExecutor(1) as shots, ThreadPoolExecutor(1) as stages:
        for shot in words:
            own = np.zeros(1)
            shots.submit(solve, shot, int(shot), own).result()
            stack += own
        stages.submit(solve, "stage", 0, image, body=lambda n: np.add(image, stack, out=image)
                      ).result()
    if comm.rank == 0:
        print(int(image[0]))"""


def test_a_stage_on_a_worker_thread_is_refused_if_a_shot_is_left_out(tmp_path: Path) -> None:
    assert start(STAGE, tmp_path, "1", "10") == "1100"
    told = start(STAGE, tmp_path, "1", code=64)
    assert "has left out" in told and "run.independent()" in told
    assert start(STAGE, tmp_path, "1", "10") == "1100"


def test_a_stage_on_a_worker_thread_starts_over_if_a_shot_is_added(tmp_path: Path) -> None:
    assert start(STAGE, tmp_path, "1") == "100"
    assert "SBX_UPSTREAM=redo" in start(STAGE, tmp_path, "1", "10", code=64)
    with declared(SBX_UPSTREAM="redo"):
        assert start(STAGE, tmp_path, "1", "10") == "1100"


# Takes the order of two starts, as in a+b+a-b-, where + opens a shot and - ends it. Each shot has a
# thread of its own. The first start is killed after its last.
POOL = """
    import os, threading
    is_first = not os.path.exists(f"{out}/killed")
    order, shots = words[0 if is_first else 1], {}
    for name, event in zip(order[::2], order[1::2]):
        if event == "-":
            shots[name][0].set()
            shots[name][1].result()
            continue
        def work(name, opened, may_end):
            def pause(n):
                opened.set()
                may_end.wait()
            with sbx.exit_on_error():
                solve(name, ord(name), np.zeros(1), comm=comm.Dup(), body=pause,
                      before_steps=lambda n: (print(name, n), n > 0 and pause(n)))
        opened, may_end = threading.Event(), threading.Event()
        shots[name] = may_end, ThreadPoolExecutor(1).submit(work, name, opened, may_end)
        opened.wait()
    if is_first:
        open(f"{out}/killed", "w").close()
        sys.stdout.flush()
        os.kill(os.getpid(), 9)"""


def restart_pool(folder: Path, first: str, second: str, code: int = 0) -> list[str]:
    launcher = [str(BUILD / "bin/sbx"), *"run --machines 1 --ranks 1 --store".split(), str(folder)]
    told = run([*launcher, "--", PYTHON, "-c", SHOTS + POOL, folder, first, second], code)
    return (told.stderr if code else told.stdout).splitlines()


@pytest.mark.parametrize("first, second", [("a+a-b+b-", "b+b-a+a-"), ("a+b+a-b-", "a+a-b+b-"),
                                           ("a+b+a-b-", "a+b+a-b-")])
def test_a_launchers_restart_lets_a_pool_reopen_in_any_order(tmp_path: Path, first: str,
                                                             second: str) -> None:
    assert sorted(restart_pool(tmp_path, first, second)) == ["a 0", "a 10", "b 0", "b 10"]


def test_a_launchers_restart_still_sees_a_shot_in_the_place_of_another(tmp_path: Path) -> None:
    assert "run.independent()" in "".join(restart_pool(tmp_path, "a+a-b+b-", "c+c-b+b-", 64))
