"""What NumPy can do to an array behind sbx's back. It takes a check's name and a new folder."""

import ctypes
import functools
import pickle
import resource
import sys
import weakref
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, cast

import numpy as np
import pytest
from mpi4py import MPI
from numpy.typing import NDArray

import sbx

comm = MPI.COMM_WORLD
GRID = (4 * comm.size, 4 * comm.size, 6)
ROWS = sbx.Box((4 * comm.rank, 0, 0), (4, *GRID[1:]))
COLUMNS = sbx.Box((0, 4 * comm.rank, 0), (GRID[0], 4, GRID[2]))


def stored_run(**options: Any) -> sbx.Run:
    return sbx.Run(comm, steps=40, checkpoint_folder=sys.argv[2], checkpoint_fingerprint="one",
                   progress=False, **options)


def noise() -> NDArray[np.float64]:
    return np.random.default_rng(comm.rank).normal(size=ROWS.extent)


def rest(steps_done: int) -> None:
    """A step that changes nothing."""


def outputs_that_are_copies() -> None:
    with stored_run() as run:
        plan = run.plan_transpose(float, ROWS, ROWS)
        fft = run.plan_fft(float, GRID, (1, 1, 1), ROWS)
        laplacian = fft.plan_laplacian()
        u, spectrum = noise(), np.zeros(fft.spectrum_shape, complex)
        run.no_test_steps()
        run.solve(rest, last_step=1)
        run.keep("u", u, GRID, ROWS)

        def overlapped(out: NDArray[Any]) -> None:
            try:
                plan.start(u, out.ravel())
            finally:
                plan.finish()

        alias, plans, methods = plan.exchange, [plan], [plan.exchange]
        calls: list[Callable[[NDArray[Any]], None]] = [
            lambda out: alias(u, out.ravel()),
            lambda out: methods[0](u, out.ravel()),
            lambda out: next(iter(methods))(u, out.ravel()),
            lambda out: plans[0].exchange(u, out.ravel()),
            lambda out: plan.exchange(u, out.ravel()),
            lambda out: plan.exchange(u, np.ascontiguousarray(out)),
            overlapped,
            lambda out: laplacian.apply(u, out.ravel()),
            lambda out: laplacian.apply([u], targets=[out.ravel()]),
            lambda out: fft.backward(spectrum, out.ravel()),
            lambda out: run.recall("u", out.ravel(), GRID, ROWS)]
        for call in calls:
            call(noise())
            with pytest.raises(sbx.Error, match="nothing refers to"):
                call(np.pad(u, 1)[1:-1, 1:-1, 1:-1])
        # A tuple or a list may be all that holds an output.
        pair, outputs = (u, noise()), [noise()]
        plan.exchange(*pair)
        laplacian.apply([u], outputs)
        # So may nothing, if the call makes it.
        plan.exchange(u, np.empty_like(u))
        laplacian.apply(
            [u],
            [np.zeros(ROWS.extent)])
        # Compiled code, as these iterators are, frees its own array before it returns.
        compiled = map(laplacian.apply, [u], map(np.negative, [u]))
        list(compiled)
        steppers = [map(laplacian.apply, [u], map(np.negative, [u]))]
        steppers[0].__next__()
        with pytest.raises(sbx.Error, match="nothing refers to"):
            plan.exchange(u, u.copy())


def outputs_on_a_thread() -> None:
    def tracer(*_: Any) -> None:
        pass

    def work() -> None:
        outputs_that_are_copies()
        assert sys.gettrace() is None
        with sbx.Run(comm, steps=1) as run:
            plan, out = run.plan_transpose(float, ROWS, ROWS), noise()
            list(map(plan.exchange, [noise()] * 1200, [out] * 1200))
            sys.settrace(tracer)
            plan.exchange(noise(), out)
            assert sys.gettrace() is tracer

    ThreadPoolExecutor().submit(work).result()


def dropped_plans() -> None:
    u, out = noise(), np.zeros(ROWS.extent)
    with sbx.Run(comm, steps=1, compress="off") as run:
        kept = run.plan_transpose(float, ROWS, ROWS)
        for _ in range(4200):
            plan = run.plan_transpose(float, ROWS, ROWS)
            plan.start(u, out)
            plan.finish()
        kept.exchange(2 * u, out)
    assert np.array_equal(out, 2 * u)


def subarrays_of_another_shape() -> None:
    with sbx.Run(comm, steps=1) as run:
        ranks = range(comm.size)
        part = (4, 4, GRID[2])
        plan = run.plan_subarrays(float, comm,
                                  ROWS.extent, [sbx.Box((0, 4 * r, 0), part) for r in ranks],
                                  COLUMNS.extent, [sbx.Box((4 * r, 0, 0), part) for r in ranks])
        rows, columns = noise(), np.zeros(COLUMNS.extent)
        for source, target in (np.pad(rows, 1), columns), (rows, np.pad(columns, 1)):
            with pytest.raises(sbx.Error, match="but its box has"):
                plan.exchange(source, target)
        plan.exchange(rows.ravel(), columns)


def masks() -> None:
    u = np.ma.array(noise(), mask=False)  # type: ignore[no-untyped-call]

    def step(steps_done: int) -> None:
        if steps_done == 0:
            run.keep("whole", u, GRID, ROWS)
            return
        u[0, 0, 0] = np.ma.masked
        with pytest.raises(sbx.Error, match="masked cells"):
            run.keep("masked", u, GRID, ROWS)

    with pytest.raises(sbx.Error, match="masked cells"), stored_run() as run:
        run.protect_field("u", u, GRID, ROWS)
        run.no_test_steps()
        run.solve(step, last_step=2)
    assert np.ma.is_masked(u)  # type: ignore[no-untyped-call]


def byte_orders() -> None:
    swapped = noise().astype(np.dtype(float).newbyteorder())
    native = swapped.byteswap().view(swapped.dtype.newbyteorder())
    assert native.dtype.byteorder != "="
    with sbx.Run(comm, steps=1) as run:
        plan, got = run.plan_transpose(native.dtype, ROWS, ROWS), np.zeros(ROWS.extent)
        plan.exchange(native, got)
        assert np.array_equal(got, noise())
        with pytest.raises(sbx.Error, match="another type"):
            plan.exchange(swapped, got)


def views_of_a_subclass() -> None:
    class Vector(np.ndarray):  # type: ignore[type-arg]
        pass

    vectors = [Vector((2, *ROWS.extent))]
    with pytest.raises(sbx.Error, match="no longer uses"), sbx.Run(comm, steps=2) as run:
        for name in 0, 1:
            run.protect_field(str(name), np.asarray(vectors[0][name]), GRID, ROWS)
        run.no_test_steps()
        run.solve(lambda n: vectors.clear() if n == 1 else None)
    assert not vectors


def views_of_foreign_memory() -> None:
    def as_f2py_makes_it() -> NDArray[Any]:
        """It has no base, and does not own its values. Only NumPy's C interface offers that."""
        array = noise().copy()
        flags = id(array) + object.__basicsize__ + 6 * ctypes.sizeof(ctypes.c_void_p)
        ctypes.c_int.from_address(flags).value &= ~4
        assert array.base is None and not array.flags.owndata
        return array

    with sbx.Run(comm, steps=1) as run:
        run.protect_field("u", as_f2py_makes_it()[...], GRID, ROWS)
        run.no_test_steps()
        run.solve(rest)


class Leapfrog:
    """It never changes an array."""

    def __init__(self, u: NDArray[Any], previous: NDArray[Any]) -> None:
        self.u, self.previous = u, previous

    def advance(self, amplitudes: NDArray[Any]) -> None:
        self.u, self.previous = self.u - self.previous, self.u

    def energy(self) -> float:
        return float(np.sum(self.u**2 + self.previous**2 - self.u * self.previous))


def arrays_left_behind() -> None:
    initial = noise(), 2 * noise()
    for last_step in 20, 40:
        solver = Leapfrog(*initial)
        snapshots = []
        with stored_run(checkpoint_every_steps=5) as run:
            run.protect_field("u", lambda: solver.u, GRID, ROWS)
            run.protect_field("previous", lambda: solver.previous, GRID, ROWS)
            run.no_inputs()
            run.solve(advance=solver.advance, energy=solver.energy, last_step=last_step,
                      after_step=lambda n: snapshots.append((solver.u, solver.u.copy())))
        assert len(snapshots) == 20 and all(np.array_equal(*pair) for pair in snapshots)
        assert np.array_equal(initial, (noise(), 2 * noise()))


def initial_arrays_of_shots() -> None:
    def shot(name: str, u: NDArray[Any], last: int) -> NDArray[Any]:
        def step(_: int) -> None:
            nonlocal u
            u = u + 1

        with sbx.Run(comm, steps=40, checkpoint_folder=Path(sys.argv[2]) / name, progress=False,
                     checkpoint_fingerprint=name) as run:
            run.protect_field("u", lambda: u, GRID, ROWS)
            run.solve(step, lambda: float(np.sum(u * u)), last_step=last)
        return u

    for last in 10, 10, 20:
        assert np.all(shot("first", initial := np.zeros(ROWS.extent), last) == last)
        assert np.all(shot(f"after {last}", initial, 10) == 10)
    shot("stage", np.zeros(ROWS.extent), 10)
    assert np.all(shot("next stage", shot("stage", np.zeros(ROWS.extent), 10), 10) == 20)


def stages_after_a_kept_initial_array() -> None:
    def stages(*names: str) -> NDArray[Any]:
        initial = noise()
        solver = Leapfrog(initial, 2 * initial)
        for name in names:
            with sbx.Run(comm, steps=10, checkpoint_folder=Path(sys.argv[2]) / name, progress=False,
                         checkpoint_fingerprint=name) as run:
                run.protect_field("u", lambda: solver.u, GRID, ROWS)
                run.protect_field("previous", lambda: solver.previous, GRID, ROWS)
                run.solve(advance=solver.advance, energy=solver.energy)
        return solver.u

    stages("first")
    assert np.array_equal(stages("first", "second"), stages("unbroken first", "unbroken second"))


def dropped_ffts() -> None:
    def resident() -> int:
        return int(Path("/proc/self/statm").read_text().split()[1]) * resource.getpagesize()

    grid = (64, 64, 64)
    with sbx.Run(comm, steps=1, compress="off") as run:
        box = run.decompose(grid, "fft")
        u, out, sizes = np.ones(box.extent), np.ones(box.extent), []
        for _ in range(40):
            laplacian = run.plan_fft(float, grid, (1, 1, 1), box).plan_laplacian()
            laplacian.apply(u, out)
            sizes.append(resident())
        assert np.allclose(out, 0) and sizes[-1] - sizes[9] < 20 * u.nbytes


def pickles() -> None:
    """Objects that were loaded may be pickled to other bytes than those that were saved."""
    def draw(steps_done: int) -> None:
        random, draws = cast(tuple[Any, Any], state.values())
        draws.append({"draws": random.random()})
        if steps_done == 20:
            run.end_here("for_now")

    for start in 0, 1:
        u, state = noise(), {"random": np.random.default_rng(1), "draws": []}
        with stored_run() as run:
            run.protect_field("u", u, GRID, ROWS)
            run.protect_bytes("state", lambda: pickle.dumps(state),
                              lambda saved: state.update(pickle.loads(saved)))
            run.no_inputs()
            starts: list[int] = []
            run.solve(advance=lambda _: None, energy=lambda: float(np.sum(u * u)),
                      before_steps=starts.append, after_step=draw)
            assert starts == [20 * start]
    draws = cast(Any, state["draws"])
    assert [each["draws"] for each in draws] == list(np.random.default_rng(1).random(40))


def solvers_of_closed_runs() -> None:
    solver = Leapfrog(noise(), noise())
    with sbx.Run(comm, steps=9, progress=False) as run:
        vars(solver)["plan"] = run.plan_transpose(float, ROWS, COLUMNS)
        run.protect_field("u", functools.partial(getattr, solver, "u"), GRID, ROWS)
        run.protect_field("previous", functools.partial(getattr, solver, "previous"), GRID, ROWS)
        run.solve(advance=solver.advance, energy=solver.energy)
    watched = weakref.ref(solver)
    del solver, run
    assert watched() is None


def ghost_cells() -> None:
    widths = ((1, 2), (0, 0), (3, 1))
    halo: dict[str, Any] = {"halo": (1, 0, 3), "halo_after": (2, 0, 1)}
    outputs: list[int] = []
    for last_step, ghost in (10, 7), (21, 9):
        state = [np.pad(noise() + 1j, widths, constant_values=ghost)]

        def advance(_: object) -> None:
            state[0] = np.pad(1j * state[0][1:-2, :, 3:-1], widths, constant_values=ghost)

        with stored_run() as run:
            with pytest.raises(sbx.Error, match="with any halo"):
                run.protect_field("u", lambda: state[0], GRID, ROWS, halo=(1, 0, 1))
            run.protect_field("u", lambda: state[0], GRID, ROWS, **halo)
            run.no_stale_ghosts()
            run.output_steps(every=10, at=np.array([21, 3]))
            run.solve(advance=advance, after_step=outputs.append, last_step=last_step,
                      energy=lambda: float(np.sum(abs(state[0][1:-2, :, 3:-1]) ** 2)))
            run.keep("last", state[0], GRID, ROWS, **halo)
            dense = np.zeros(ROWS.extent, complex)
            run.recall("last", dense, GRID, ROWS)
        assert np.array_equal(dense, 1j ** last_step * (noise() + 1j))
    assert outputs == [3, 10, 20, 21]


globals()[sys.argv[1]]()
print("passed")
