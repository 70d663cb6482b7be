"""Whether a step changes protected `Bytes` is seen whatever their size, and beside a clock."""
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


TIMED = """if True:
    import json, pickle, sys, time, numpy as np, sbx
    from mpi4py import MPI
    comm, (out, form, habit) = MPI.COMM_WORLD, sys.argv[1:]
    u, total, calls = np.zeros((1, 1, 4)), [0.0], [0]
    codec = pickle if form == "binary" else json

    def save():
        # The coarse clock jumps in the second test step.
        coarse = int(time.time()) + 7 * (calls[0] > 1)
        saved = codec.dumps({"date": coarse * (form in ("coarse", "both")), "total": total * 40,
                             "time": time.time() * (form != "coarse")})
        return saved if codec is pickle else saved.encode()

    def load(saved):
        assert habit == "sums"
        total[0] = codec.loads(saved)["total"][0]

    def advance(amplitudes):
        u[...] += amplitudes[0]
        total[0] += float(u[0, 0, 0]) * (habit == "sums")
        calls[0] += 1

    with sbx.exit_on_error(), sbx.Run(comm, steps=10, progress=False, compress="always",
                                      checkpoint_folder=out) as run:
        run.protect_field("u", u, (comm.size, 1, 4), ((comm.rank, 0, 0), u.shape))
        run.protect_bytes("results", save, load)
        run.solve(sources=lambda n: [1.0], advance=advance, energy=lambda: float(np.sum(u * u)))
        if comm.rank == 0:
            print(total[0], "results" in run.statistics().why_exact)"""


@pytest.mark.parametrize("form, habit, told", [
    ("binary", "sums", "55.0 True"), ("text", "sums", "55.0 True"), ("binary", "", "0.0 False"),
    ("text", "", "0.0 False"), ("coarse", "", "0.0 False"),
    ("both", "sums", "55.0 True"), ("both", "", "0.0 False")])
def test_a_clock_in_them_neither_hides_a_step_s_work_nor_passes_for_it(
        form: str, habit: str, told: str, tmp_path: Path) -> None:
    assert mpirun([PYTHON, "-c", TIMED, tmp_path, form, habit], [1, 1]).stdout.strip() == told


ONE_NUMBER = """if True:
    import itertools, json, pickle, struct, sys, numpy as np, sbx
    from mpi4py import MPI
    comm, (out, form, habit) = MPI.COMM_WORLD, sys.argv[1:]
    u, total, calls, ticks = np.zeros((1, 1, 4)), [3.0], [0], itertools.count(1)
    dumps, loads = {
        "text": (lambda numbers: json.dumps(numbers).encode(), json.loads),
        "pickle": (pickle.dumps, pickle.loads),
        "packed": (lambda numbers: struct.pack("4d", *numbers), struct.Struct("4d").unpack)}[form]

    def save():
        time = next(ticks) * 1.234567e-4
        # A clock in minutes ticks once. The memory in use grows, and no load puts that back.
        other = {"minutes": min(calls[0] // 3, 1), "memory": calls[0]}.get(habit, 0)
        return dumps([1.8e9 + time, total[0], time, 1000.0 + other])

    def load(saved):
        assert habit != "minutes"
        total[0] = loads(saved)[1]

    def advance(amplitudes):
        u[...] += amplitudes[0]
        total[0] += float(u[0, 0, 0]) * (habit == "sums")
        calls[0] += 1

    with sbx.exit_on_error(), sbx.Run(comm, steps=10, progress=False, compress="always",
                                      checkpoint_folder=out) as run:
        run.protect_field("u", u, (comm.size, 1, 4), ((comm.rank, 0, 0), u.shape))
        run.protect_bytes("results", save, load)
        run.solve(sources=lambda n: [1.0], advance=advance, energy=lambda: float(np.sum(u * u)))
        if comm.rank == 0:
            print(total[0], "results" in run.statistics().why_exact)"""


@pytest.mark.parametrize("form, habit, told", [
    ("text", "sums", "58.0 True"), ("pickle", "sums", "58.0 True"), ("packed", "sums", "58.0 True"),
    ("pickle", "minutes", "3.0 False"), ("text", "memory", "3.0 False")])
def test_one_number_between_two_clocks_is_the_step_s_work_or_another_reading(
        form: str, habit: str, told: str, tmp_path: Path) -> None:
    done = mpirun([PYTHON, "-c", ONE_NUMBER, tmp_path, form, habit], [1, 1])
    assert done.stdout.strip() == told


READINGS = """if True:
    import os, sys, time, numpy as np, sbx
    from mpi4py import MPI
    comm, (out, reading) = MPI.COMM_WORLD, sys.argv[1:]
    u, total, calls = np.zeros((1, 1, 4)), np.array([3.0]), [0]

    def save():
        other = os.times().user if reading == "processor" else calls[0]
        return np.array([total[0], time.time_ns() * 1e-9, other]).tobytes()

    def advance(amplitudes):
        u[...] += amplitudes[0]
        calls[0] += 1
        began = os.times().user
        while calls[0] < 6 and os.times().user == began:
            pass

    def load(saved):
        total[...] += np.frombuffer(saved)[0]

    try:
        with sbx.Run(comm, steps=10, progress=False, checkpoint_folder=out) as run:
            run.protect_field("u", u, (comm.size, 1, 4), ((comm.rank, 0, 0), u.shape))
            run.protect_bytes("sum", save, load)
            run.solve(sources=lambda n: [1.0], advance=advance, energy=lambda: float(np.sum(u * u)))
        told = total[0]
    except sbx.Error as error:
        told = "refused" if "did not put it back" in str(error) else error
    if comm.rank == 0:
        print(told)"""


@pytest.mark.parametrize("reading, told", [("processor", "3.0"), ("memory", "refused")])
def test_a_reading_beside_a_clock_never_doubles_a_sum(
        reading: str, told: str, tmp_path: Path) -> None:
    assert mpirun([PYTHON, "-c", READINGS, tmp_path, reading], [1, 1]).stdout.strip() == told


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
    import json, sys, time, numpy as np, sbx
    from mpi4py import MPI
    comm, (out, last_step, place) = MPI.COMM_WORLD, sys.argv[1:]
    u, total, saves = np.zeros((1, 1, 4)), [0.0], [0]

    def save():
        # Ranks that gathered unequally often would hang.
        saves[0] += 1
        return json.dumps([time.time(), total[0]]).encode() if comm.rank == 0 else b""

    def advance(amplitudes):
        u[...] += amplitudes[0]
        total[0] += float(u[0, 0, 0]) * (place == "step")

    def after_step(done):
        total[0] += float(u[0, 0, 0]) * (place == "after")

    with sbx.exit_on_error(), sbx.Run(comm, steps=20, progress=False, checkpoint_folder=out,
                                      checkpoint_fingerprint="shot") as run:
        run.protect_field("u", u, (comm.size, 1, 4), ((comm.rank, 0, 0), u.shape))
        run.protect_bytes("sum", save, lambda saved: total.__setitem__(0, json.loads(saved)[1]))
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
