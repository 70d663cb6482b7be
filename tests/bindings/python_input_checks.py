"""What a Python program can do to an input behind sbx's back. It takes a check's name."""

import collections
import functools
import sys
import threading
from collections.abc import Callable
from types import SimpleNamespace
from typing import Any

import numpy as np
import pytest
from mpi4py import MPI
from numpy.typing import NDArray

import sbx

comm = MPI.COMM_WORLD
GRID, BOX = (comm.size, 4, 4), sbx.Box((comm.rank, 0, 0), (1, 4, 4))
speed = np.full(BOX.extent, 0.5)


def solve(declare: Callable[[sbx.Run], object], factor: Callable[[], Any] = lambda: 0.5,
          edit: Callable[[], object] = lambda: None, on: MPI.Comm = comm) -> None:
    """The last rank alone makes the edit, after step 3."""
    u = np.ones(BOX.extent)
    with sbx.Run(on, steps=6, progress=False) as run:
        run.protect_field("u", u, GRID, BOX)
        declare(run)
        run.solve(advance=lambda _: np.multiply(u, factor(), out=u),
                  energy=lambda: float(np.sum(u * u)),
                  after_step=lambda step: (step, on.rank) == (3, on.size - 1) and edit())


def expect_a_change(values: Any, edit: Callable[[], object],
                    factor: Callable[[], Any] = lambda: 0.5) -> None:
    solve(lambda run: run.input("c", values), factor)
    with pytest.raises(sbx.Error, match="input c had changed after step 3"):
        solve(lambda run: run.input("c", values), factor, edit)


def temporaries() -> None:
    wide = np.ones((4, 6))
    with pytest.raises(sbx.Error, match="or it was a copy"):
        solve(lambda run: run.input("c", wide[:, 1:-1].ravel() if comm.rank else wide))
    with pytest.raises(sbx.Error, match="lambda"):
        solve(lambda run: run.input("c", 0.5))  # type: ignore[arg-type]
    with pytest.raises(sbx.Error, match="Python objects"):
        solve(lambda run: run.input("c", lambda: [SimpleNamespace(c=1)]))
    solve(lambda run: run.input("c", wide[1:]))
    solve(lambda run: run.input("c", np.empty(0) if comm.rank else wide))


def layouts() -> None:
    wide = np.ones((4, 6), np.int16)
    for view in wide.T, wide[::-1], wide[:, 1:-1], np.broadcast_to(wide[1], (3, 6)):
        expect_a_change(view, lambda: np.add.at(wide, (1, 1), 1))
    solve(lambda run: run.input("c", wide[:, 1:-1]), edit=lambda: wide[:, 0].fill(9))
    masked = np.ma.array(wide, mask=wide < 0)  # type: ignore[no-untyped-call]
    expect_a_change(masked, lambda: masked.__setitem__((0, 0), np.ma.masked))


def values_of_functions() -> None:
    held = SimpleNamespace()
    edits: list[tuple[object, object]] = [
        (1.5, 2.5), (2**70, 2**70 + 1), (None, 0), ("a", "ab"), (b"a", b"a\0"), ([], [[]]),
        ((1, [2, 3]), ([1, 2], 3)), ({"x": speed}, {"y": speed}), (np.zeros(2), np.zeros(3))]
    for before, after in edits:
        held.value = before
        expect_a_change(lambda: held.value, functools.partial(setattr, held, "value", after))
    held.value = speed
    solve(lambda run: run.input("c", lambda: 2 * held.value),
          edit=lambda: setattr(held, "value", speed.copy()))


def dropped_arrays() -> None:
    """The wave pair's hold on the array must not count as the program's."""
    u, previous = np.zeros((2, *BOX.extent))
    held = SimpleNamespace(c=speed / 9)
    with pytest.raises(sbx.Error, match="input c had changed after step 1"):
        with sbx.Run(comm, steps=6, progress=False) as run:
            run.protect_wave_pair("u", u, previous, held.c, GRID, BOX, (1, 1, 1), 1)
            run.input("c", held.c)
            run.solve(advance=lambda _: None, energy=lambda: float(np.sum(u**2 + previous**2)),
                      after_step=lambda _: setattr(held, "c", 2 * held.c))


class Model:
    __slots__ = "c", "unread"

    def __init__(self) -> None:
        self.c = self.unread = speed

    @property
    def factor(self) -> NDArray[np.float64]:
        return self.c


def rebound_names() -> None:
    """The program keeps the old array, as it would to put it back."""
    local, models, model, solver = speed, [speed], Model(), SimpleNamespace(model=Model())

    def rebind() -> None:
        nonlocal local
        local = 2 * speed

    expect_a_change(speed, rebind, lambda: local)
    expect_a_change(speed[0], lambda: models.insert(0, 2 * speed), lambda: models[0])
    solve(lambda run: run.input("c", speed), lambda: model.factor,
          lambda: setattr(model, "unread", None))
    expect_a_change(speed, lambda: setattr(model, "c", 2 * speed), lambda: model.factor)
    expect_a_change(speed, lambda: setattr(solver, "model", model), lambda: solver.model.c)
    ordered = collections.OrderedDict(c=speed)
    expect_a_change(speed, lambda: ordered.update(c=2 * speed), lambda: ordered["c"])
    held = SimpleNamespace(speed=speed)  # An attribute with the global's name is not the global.
    solve(lambda run: run.input("c", speed), lambda: held.speed,
          lambda: globals().update(speed=speed.copy()))
    expect_a_change(speed, lambda: globals().update(speed=2 * speed), lambda: speed)


def runs_on_two_threads() -> None:
    """Each rank's first thread is in a constructor that waits for the other rank's second."""
    lines, solved = [comm.Dup(), comm.Dup()], []
    has_begun = threading.Event()

    def shot(number: int) -> None:
        has_begun.set() if number == comm.rank else has_begun.wait()
        solve(sbx.Run.no_inputs, on=lines[number])
        solved.append(number)

    sys.setswitchinterval(1000)  # A thread then runs until it lets go of the GIL.
    threads = [threading.Thread(target=shot, args=(number,)) for number in (0, 1)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    assert sorted(solved) == [0, 1]


globals()[sys.argv[1]]()
print("passed")
