"""Runs on three ranks, over two machines. The argument is an empty folder."""

import gc
import sys
from typing import Any

import numpy as np
import pytest
from mpi4py import MPI
from numpy.typing import NDArray

import sbx

comm = MPI.COMM_WORLD
GRID = (7, 5, 6)


def slab(axis: int, rank: int = comm.rank) -> sbx.Box:
    origin, extent = [0, 0, 0], list(GRID)
    origin[axis] = GRID[axis] * rank // comm.size
    extent[axis] = GRID[axis] * (rank + 1) // comm.size - origin[axis]
    return sbx.Box(origin, extent)


def values(box: sbx.Box, dtype: Any) -> NDArray[Any]:
    whole = np.arange(np.prod(GRID)).reshape(GRID) * (1 - 2j if np.dtype(dtype).kind == "c" else 1)
    return np.array(whole[tuple(slice(o, o + e) for o, e in zip(*box))], dtype)


def check_plans(dtype: Any) -> None:
    rows, columns = slab(0), slab(2)
    ranks = range(comm.size)
    send = [sbx.Box(slab(2, r).origin, (rows.extent[0], *slab(2, r).extent[1:])) for r in ranks]
    receive = [sbx.Box(slab(0, r).origin, (*slab(0, r).extent[:2], columns.extent[2]))
               for r in ranks]
    with sbx.Run(comm, steps=10, compress="always") as run:
        for out in (run.plan_transpose(dtype, rows, columns),
                    run.plan_subarrays(dtype, comm, rows.extent, send, columns.extent, receive)):
            back = run.plan_reverse(out)
            run.pair(out, back, 0, np.eye(GRID[0])[0])
            there, again = np.zeros(columns.extent, dtype), np.zeros(rows.extent, dtype)
            out.start(values(rows, dtype), there)
            gc.collect()
            out.finish()
            back.exchange(there, again)
            assert np.array_equal(there, values(columns, dtype))
            assert np.array_equal(again, values(rows, dtype))

        part = comm.Split(comm.rank % 2, -comm.rank)
        counts, offsets = np.full(part.size, 3), 4 * np.arange(part.size)
        source = (np.arange(4 * part.size) + 100 * comm.rank).astype(dtype)
        got, expected = np.zeros_like(source), np.zeros_like(source)
        run.plan_alltoallv(dtype, part, counts, offsets, counts, offsets).exchange(source, got)
        part.Alltoallv([source, (counts, offsets)], [expected, (counts, offsets)])
        assert np.array_equal(got, expected)


def check_refusals() -> None:
    with sbx.Run(comm, steps=10) as run:
        plan = run.plan_transpose(np.float32, slab(0), slab(2))
        source, target = values(slab(0), np.float32), values(slab(2), np.float32)
        wrong: list[tuple[Any, Any, str]] = [
            (source.astype(float), target, "holds float64, but must hold float32"),
            (source.astype(">f4"), target, "holds another type"),
            (source[:1], target, "elements, but needs"),
            (np.pad(source, ((0, 0), (0, 0), (0, 2))), target, "elements, but its box has"),
            (source, np.zeros(GRID, np.float32), "elements, but its box has"),
            (source.swapaxes(0, 1).copy(), target, "has the shape"),
            (source, target.T.copy(), "has the shape"),
            (source, np.asfortranarray(target), "not contiguous"),
            (source, np.broadcast_to(target, target.shape), "read-only"),
            (source.tolist(), target, "NumPy arrays only")]
        for bad_source, bad_target, cause in wrong:
            with pytest.raises(sbx.Error, match=cause) as caught:
                plan.exchange(bad_source, bad_target)
            assert caught.value.exit == sbx.Exit.BAD_INPUT
        with pytest.raises(sbx.Error, match="has the shape"):
            run.plan_reverse(plan).start(target, source.T.copy())
        with pytest.raises(sbx.Error, match="must be float32"):
            run.plan_transpose(np.int32, slab(0), slab(2))
        run.no_test_steps()
        with pytest.raises(sbx.Error, match="one of its plans has failed"):
            run.solve(lambda n: None)
    with pytest.raises(sbx.Error, match="closed"):
        plan.exchange(source, target)


def check_shapes() -> None:
    box = slab(0)
    source = values(box, np.float32)
    turned = source.T.copy()
    with sbx.Run(comm, steps=10) as run:
        plan = run.plan_transpose(np.float32, box, slab(2))
        for shape in [(-1,), (-1, 6), (1, -1, 30), (-1, 5, 2, 3)]:
            target = np.zeros(np.prod(slab(2).extent), np.float32)
            plan.exchange(source.reshape(shape), target)
            assert np.array_equal(target, values(slab(2), np.float32).ravel())
        with pytest.raises(sbx.Error, match="the field 'u' has the shape"):
            run.protect_field("u", turned, GRID, box)
        with pytest.raises(sbx.Error, match="weights has the shape"):
            run.protect_field("u", source, GRID, box, norm="energy", weights=turned)
        with pytest.raises(sbx.Error, match="c2_dt2 has the shape"):
            run.protect_wave_pair("wave", source, source.copy(), turned, GRID, box, (1, 1, 1), 0.1)


def check_restart(folder: str) -> None:
    box = slab(0)
    for saved_steps in (0, 3):
        field = np.zeros(box.extent, np.complex64)
        u, u_previous = np.zeros(box.extent), np.zeros(box.extent)
        notes: list[bytes] = []
        with sbx.Run(comm, steps=1000, checkpoint_folder=folder,
                     checkpoint_fingerprint="restart") as run:
            run.protect_field("field", field, GRID, box, norm="absolute", bound=0.01)
            run.protect_wave_pair("wave", u, u_previous, np.full(box.extent, 0.01), GRID, box,
                                  (1, 1, 1), 0.1)
            run.protect_bytes("note", lambda: b"rank %d" % comm.rank, notes.append)
            with pytest.raises(sbx.Error, match="needs one weight"):
                run.protect_field("unweighted", u, GRID, box, norm="energy")

            def begin(steps_done: int) -> None:
                assert steps_done == saved_steps
                if saved_steps == 0:
                    run.keep("snapshot", values(box, np.complex128), GRID, box)
                else:
                    snapshot = np.zeros(slab(2).extent, np.complex128)
                    run.recall("snapshot", snapshot, GRID, slab(2))
                    assert np.array_equal(snapshot, values(slab(2), np.complex128))
                run.still_working()

            def step(_: int) -> None:
                field[...], u[...] = values(box, np.complex64), values(box, float)

            run.no_test_steps()
            run.solve(step, lambda: 1.0, before_steps=begin, last_step=3)
            assert run.statistics().steps_given_up == 0
        assert np.allclose(field, values(box, np.complex64), rtol=0, atol=0.015)
        assert np.allclose(u, values(box, float), rtol=0, atol=0.1)
    assert notes == [b"rank %d" % comm.rank]


class Turning:
    """Each node turns in the plane (a, b) by a twelfth of a circle, into new arrays."""

    def __init__(self) -> None:
        self.a = values(slab(0), float)
        self.b = 0 * self.a

    def step(self, _: int) -> None:
        self.a, self.b = self.b / 2 + self.a * 0.75**0.5, self.b * 0.75**0.5 - self.a / 2

    def energy(self) -> float:
        return float(np.sum(self.a**2 + self.b**2))

    def protect(self, run: sbx.Run) -> None:
        run.protect_field("a", lambda: self.a, GRID, slab(0))
        run.protect_field("b", lambda: self.b, GRID, slab(0))

    def traces(self) -> sbx.Traces:
        return sbx.Traces([comm.size - 1 - comm.rank], lambda: [self.a[0, 0, 1]])


def check_solve(folder: str) -> None:
    for first, last in ((0, 15), (15, 24)):
        solver, seen = Turning(), list[int]()
        with sbx.Run(comm, steps=24, checkpoint_folder=folder, progress=False) as run:
            solver.protect(run)
            run.no_inputs()
            run.solve(solver.step, solver.energy, solver.traces(), last_step=last,
                      before_steps=seen.append, after_step=seen.append,
                      report=lambda: (solver.energy(), 0.0))
            traces = run.traces(first_receiver=1, to_rank=1)
            assert run.statistics().checked
        assert seen == list(range(first, last + 1))
    assert np.allclose(solver.a, values(slab(0), float))
    heights = [values(slab(0, rank), float)[0, 0, 1] for rank in (1, 0)]
    assert (traces is not None) == (comm.rank == 1)
    assert traces is None or np.allclose(traces, np.outer(np.cos(np.arange(1, 25) * np.pi / 6),
                                                          heights))


def check_sources(folder: str) -> None:
    def output(n: int) -> None:
        gc.collect()
        assert np.all(u == n * (n - 1) / 4)

    for first, last in ((0, 4), (4, 9)):
        u, starts = np.zeros(slab(0).extent), list[int]()
        with sbx.Run(comm, steps=9, checkpoint_folder=folder, progress=False) as run:
            run.protect_field("u", u, GRID, slab(0))
            run.no_inputs()
            run.solve(sources=lambda n: (n, 0.5), advance=lambda s: np.add(u, s[0] * s[1], u),
                      energy=lambda: float(np.sum(u**2)), last_step=last,
                      before_steps=starts.append, after_step=output)
            assert starts == [first] and run.steps_done() == last
            assert run.statistics().verdict.tier == "exact"


def check_mistakes_in_solve() -> None:
    mistakes: list[tuple[dict[str, Any], str]] = [
        ({"step": None}, "step must be a function"),
        ({"advance": print}, "not both"),
        ({"step": None, "advance": len, "sources": lambda n: 1j}, "must return real numbers"),
        ({"step": None, "advance": len, "sources": lambda n: None}, "must return real numbers"),
        ({"energy": lambda: None}, "energy must return a real number"),
        ({"traces": [0]}, "must be sbx.Traces"),
        ({"traces": sbx.Traces([0], lambda: [0])}, "listed 3 times"),
        ({"traces": sbx.Traces([comm.rank + 1], lambda: [0])}, "without a gap"),
        ({"traces": sbx.Traces(np.ones((1, 3), int), lambda: [0])}, "not their positions"),
        ({"traces": sbx.Traces([comm.rank], lambda: [0, 0])}, "each of this rank's 1 receivers"),
        ({"traces": sbx.Traces([comm.rank], lambda: np.ones(1, complex))}, "a real number for")]
    for mistake, cause in mistakes:
        solver = Turning()
        with pytest.raises(sbx.Error, match=cause), sbx.Run(comm, steps=10) as run:
            solver.protect(run)
            right: dict[str, Any] = {"step": solver.step, "energy": solver.energy}
            run.solve(**right | mistake)

    with pytest.raises(sbx.Error, match="no longer uses the array"), sbx.Run(comm, steps=9) as run:
        run.protect_field("a", solver.a.reshape(-1), GRID, slab(0))
        run.no_test_steps()
        run.solve(solver.step)
    with pytest.raises(sbx.Error, match="it was a copy"), sbx.Run(comm, steps=9) as run:
        run.protect_field("a", solver.a[..., ::-1].reshape(-1), GRID, slab(0))
        run.solve(solver.step, solver.energy)
    with sbx.Run(comm, steps=10) as run:
        with pytest.raises(sbx.Error, match="is a copy"):
            run.protect_field("a", lambda: solver.a + 0, GRID, slab(0))
        with pytest.raises(sbx.Error, match="is a copy"):
            run.protect_field("a", lambda: solver.a[..., ::-1].reshape(-1), GRID, slab(0))
        with pytest.raises(sbx.Error, match="given no traces"):
            run.traces()


if sys.argv[1] == "unchecked":
    with sbx.exit_on_error():
        sbx.Run(comm, steps=1, compress="zip")  # type: ignore[arg-type]
for kind in (np.float32, np.float64, np.complex64, np.complex128):
    check_plans(kind)
check_refusals()
check_shapes()
check_restart(sys.argv[1])
check_solve(f"{sys.argv[1]}/solve")
check_sources(f"{sys.argv[1]}/sources")
check_mistakes_in_solve()
print("all passed")
