"""Whether a step changes protected `Bytes` is seen whatever their size. A clock is a note."""
from pathlib import Path

import pytest

from tests.support.mpirun import PYTHON, mpirun, needs_open_mpi

pytestmark = needs_open_mpi
PROGRAM = """if True:
    import sys, numpy as np, sbx
    from mpi4py import MPI
    comm, (out, values) = MPI.COMM_WORLD, sys.argv[1:]
    u, memory = np.zeros((1, 1, 4)), np.zeros(int(values))

    def step(n):
        memory[:4] = 0.5 * memory[:4] + 0.1 * u.ravel()
        u[...] = 0.5 * u - memory[:4] + (n == 3)

    for n in range(20):
        step(n)
    right = u.copy()
    u[...] = memory[...] = 0
    with sbx.exit_on_error(), sbx.Run(comm, steps=20, progress=False, compress="always",
                                      checkpoint_folder=out) as run:
        run.protect_field("u", u, (comm.size, 1, 4), ((comm.rank, 0, 0), u.shape))
        run.protect_bytes("memory", memory.tobytes,
                          lambda saved: np.copyto(memory, np.frombuffer(saved)))
        run.solve(step, lambda: float(np.sum(u * u)))
        assert np.array_equal(u, right)
        if comm.rank == 0:
            print(run.statistics().why_exact)"""


@pytest.mark.parametrize("values", [4, 20_000])
def test_the_run_is_exact_and_names_the_bytes(values: int, tmp_path: Path) -> None:
    assert "memory" in mpirun([PYTHON, "-c", PROGRAM, tmp_path, str(values)], [1, 1]).stdout


def test_large_bytes_that_only_a_late_step_changes_are_seen(tmp_path: Path) -> None:
    program = PROGRAM.replace("range(20)", "range(200)").replace("steps=20", "steps=200").replace(
        "memory[:4] = 0.5 * memory[:4] + 0.1 * u.ravel()", "memory[4] += n == 171")
    assert "memory" in mpirun([PYTHON, "-c", program, tmp_path, "4000000"], [1, 1]).stdout


TIMED = """if True:
    import itertools, json, pickle, sys, zlib, numpy as np, sbx
    from mpi4py import MPI
    comm, (out, form, clock, place, habit) = MPI.COMM_WORLD, sys.argv[1:]
    u, total, calls, ticks = np.zeros((1, 1, 4)), [3.0], [0], itertools.count()
    dumps, loads = {
        "text": (lambda numbers: json.dumps(numbers).encode(), json.loads),
        "pickle": (pickle.dumps, pickle.loads),
        "zipped": (lambda numbers: zlib.compress(pickle.dumps(numbers)),
                   lambda saved: pickle.loads(zlib.decompress(saved)))}[form]

    def read():
        # A slow clock ticks once. The memory in use grows, and no load puts that back.
        return {"fine": next(ticks), "slow": int(calls[0] > 1), "memory": calls[0]}[clock]

    def load(saved):
        assert habit != "idles"
        total[0] = loads(saved)[0] + total[0] * (habit == "adds")

    def advance(amplitudes):
        u[...] += amplitudes[0]
        total[0] += float(u[0, 0, 0]) * (habit == "sums")
        calls[0] += 1

    with sbx.exit_on_error(), sbx.Run(comm, steps=10, progress=False, compress="always",
                                      checkpoint_folder=out) as run:
        run.protect_field("u", u, (comm.size, 1, 4), ((comm.rank, 0, 0), u.shape))
        run.protect_bytes("results", lambda: dumps([*total, read() * (place == "beside")]), load)
        run.protect_bytes("clock", lambda: dumps(read()), print, is_note=True)
        run.solve(sources=lambda n: [1.0], advance=advance, energy=lambda: float(np.sum(u * u)))
        if comm.rank == 0:
            print(total[0], "results" in run.statistics().why_exact)"""
CLOCKS = [("zipped", "fine"), ("pickle", "slow"), ("text", "memory")]


@pytest.mark.parametrize("habit", ["sums", "adds"])
@pytest.mark.parametrize("form, clock", CLOCKS)
def test_a_clock_in_them_is_refused(form: str, clock: str, habit: str, tmp_path: Path) -> None:
    command = [PYTHON, "-c", TIMED, str(tmp_path), form, clock, "beside", habit]
    refusal = mpirun(command, [1, 1], 64).stderr
    assert "results" in refusal and "is_note" in refusal


@pytest.mark.parametrize("habit, told", [("sums", "58.0 True"), ("idles", "3.0 False")])
@pytest.mark.parametrize("form, clock", CLOCKS)
def test_one_in_a_note_neither_hides_a_step_s_work_nor_passes_for_it(
        form: str, clock: str, habit: str, told: str, tmp_path: Path) -> None:
    command = [PYTHON, "-c", TIMED, str(tmp_path), form, clock, "apart", habit]
    assert mpirun(command, [1, 1]).stdout.strip() == told


def test_a_note_is_one_on_every_rank(tmp_path: Path) -> None:
    program = """if True:
    import sys, sbx
    from mpi4py import MPI
    comm = MPI.COMM_WORLD
    with sbx.exit_on_error(), sbx.Run(comm, steps=1, checkpoint_folder=sys.argv[1]) as run:
        run.protect_bytes("log", bytes, print, is_note=comm.rank == 0)
        run.no_inputs()
        run.no_test_steps()
        run.solve(lambda n: None)"""
    assert "is_note for the same" in mpirun([PYTHON, "-c", program, tmp_path], [1, 1], 64).stderr


@pytest.mark.parametrize("is_note", [False, True])
def test_a_long_log_fits_any_box_as_a_note(is_note: bool, tmp_path: Path) -> None:
    program = """if True:
    import sys, numpy as np, sbx
    from mpi4py import MPI
    comm, (out, shift, is_note) = MPI.COMM_WORLD, sys.argv[1:]
    u, log = np.zeros((1, 8, 8)), bytearray()
    with sbx.exit_on_error(), sbx.Run(comm, steps=80, progress=False, checkpoint_folder=out,
                                      checkpoint_fingerprint="shot") as run:
        run.protect_field("u", u, (2, 8, 8), (((comm.rank + int(shift)) % 2, 0, 0), u.shape))
        run.protect_bytes("log", lambda: bytes(log), log.extend, is_note=is_note == "True")
        run.solve(lambda n: np.add(u, 1, out=u), lambda: float(np.sum(u * u)),
                  after_step=lambda n: log.extend(b"%d: %d," % (comm.rank, n - 1)))
    assert log.count(b",") == 80"""
    mpirun([PYTHON, "-c", program, tmp_path, "0", str(is_note)], [1, 1])
    mpirun([PYTHON, "-c", program, tmp_path, "1", str(is_note)], [1, 1], 0 if is_note else 64)


def test_a_run_that_needs_none_does_not_save_them() -> None:
    program = """if True:
    import numpy as np, sbx
    from mpi4py import MPI
    comm, u = MPI.COMM_WORLD, np.zeros((1, 1, 4))
    with sbx.Run(comm, steps=10, progress=False, compress="off") as run:
        run.protect_field("u", u, (comm.size, 1, 4), ((comm.rank, 0, 0), u.shape))
        run.protect_bytes("rows", lambda: np.stack([]).tobytes(), lambda saved: None)
        run.solve(lambda n: np.add(u, 1, out=u), lambda: float(np.sum(u * u)))"""
    mpirun([PYTHON, "-c", program], [1, 1])


GATHERED = """if True:
    import json, sys, numpy as np, sbx
    from mpi4py import MPI
    comm, (out, last_step, place) = MPI.COMM_WORLD, sys.argv[1:]
    u, total, saves = np.zeros((1, 1, 4)), [0.0], [0]

    def save():
        # Ranks that gathered unequally often would hang.
        saves[0] += 1
        return json.dumps(["sum", total[0]]).encode() if comm.rank == 0 else b""

    def advance(amplitudes):
        u[...] += amplitudes[0]
        total[0] += float(u[0, 0, 0]) * (place == "step")

    def after_step(done):
        total[0] += float(u[0, 0, 0]) * (place == "after")

    with sbx.exit_on_error(), sbx.Run(comm, steps=20, progress=False, checkpoint_folder=out,
                                      checkpoint_fingerprint="shot") as run:
        run.protect_field("u", u, (comm.size, 1, 4), ((comm.rank, 0, 0), u.shape))
        run.protect_bytes("sum", save, lambda saved: total.__setitem__(0, json.loads(saved)[1]))
        run.no_inputs()
        run.solve(sources=lambda n: [1.0], advance=advance, energy=lambda: float(np.sum(u * u)),
                  after_step=after_step, last_step=int(last_step))
    counts = set(comm.allgather(saves[0]))
    if comm.rank == 0:
        print(total[0], len(counts))"""


@pytest.mark.parametrize("place", ["after", "step"])
def test_all_ranks_save_them_equally_often(place: str, tmp_path: Path) -> None:
    for last_step, told in ("10", "55.0 1"), ("20", "210.0 1"):
        done = mpirun([PYTHON, "-c", GATHERED, tmp_path, last_step, place], [1, 1])
        assert done.stdout.strip() == told


def test_a_sweep_does_not_save_large_ones_in_every_step(tmp_path: Path) -> None:
    program = """if True:
    import sys, numpy as np, sbx
    from mpi4py import MPI
    comm, u, calls = MPI.COMM_WORLD, np.zeros((1, 1, 4)), []
    with sbx.Run(comm, steps=1000, progress=False, checkpoint_folder=sys.argv[1]) as run:
        run.protect_field("u", u, (comm.size, 1, 4), ((comm.rank, 0, 0), u.shape))
        run.protect_bytes("image", lambda: calls.append(1) or bytes(2_000_000), lambda saved: None)
        run.solve(lambda n: np.add(u, 1, out=u), lambda: float(np.sum(u * u)))
    assert len(calls) < 250, len(calls)"""
    mpirun([PYTHON, "-c", program, tmp_path], [1, 1])
