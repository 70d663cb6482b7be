"""Runs on four ranks. Each case stores some steps, and resumes them with other inputs or boxes."""
import os
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
from mpi4py import MPI
from numpy.typing import NDArray

import sbx

Array = NDArray[Any]
Parts = tuple[int, int]
GRID = (12, 12, 4)
WORLD = MPI.COMM_WORLD


def box_of(parts: Parts) -> sbx.Box:
    x, y = divmod(WORLD.rank, parts[1])
    extent = (12 // parts[0], 12 // parts[1], 4)
    return sbx.Box((x * extent[0], y * extent[1], 0), extent)


def cut(whole: Array, parts: Parts, ghosts: int = 0) -> Array:
    places = (np.arange(first - ghosts, first + count + ghosts) % size
              for first, count, size in zip(*box_of(parts), GRID))
    part: Array = whole[np.ix_(*places)]
    return part


def start(name: str, parts: Parts, given: Callable[[], object] | str, last_step: int = 8,
          is_linear: bool = False, fingerprint: str = "") -> str:
    """Gives the refusal. No test state shows the input, as if it were a threshold out of reach."""
    comm, refusal = WORLD.Split(WORLD.rank < parts[0] * parts[1]), ""
    if WORLD.rank < parts[0] * parts[1]:
        u = np.ones(box_of(parts).extent)

        def advance(amplitudes: object) -> None:
            u[...] = 0.9 * (u if is_linear else np.sin(u))

        try:
            with sbx.Run(comm, steps=40, progress=False, checkpoint_folder=Path(sys.argv[1], name),
                         checkpoint_fingerprint=fingerprint, checkpoint_copies=1,
                         compress="lossless") as run:
                run.protect_field("u", u, GRID, box_of(parts))
                if callable(given):
                    run.input("model", given)
                elif given == "none":
                    run.no_inputs()
                run.solve(advance=advance, energy=lambda: float(np.sum(u * u)), last_step=last_step,
                          before_steps=resumed_at.append)
        except sbx.Error as error:
            refusal = str(error)
    comm.Free()
    return str(WORLD.bcast(refusal))


def expect(refusal: str, words: str, case: object) -> None:
    assert words in refusal and bool(words) == bool(refusal), (case, refusal)


def rounded(model: Array) -> Array:
    return np.where(np.indices(GRID).sum(0) % 3 == 0, np.nextafter(model, np.float32(9)), model)


resumed_at: list[int] = []
MODEL = np.full(GRID, 0.6, np.float32)
MODEL[2:5, 1:3], MODEL[7:9, 1:8] = 0.7, 0.9
EDITED = np.where(MODEL == np.float32(0.7), np.float32(0.71), MODEL)
LAYOUTS: dict[str, Callable[[Array, Parts], object]] = {
    "nodes": cut,
    "copies": lambda model, parts: model,
    "ghosts": lambda model, parts: cut(model, parts, 1),
    "padded": lambda model, parts: np.pad(cut(model, parts), 2),
    "plane": lambda model, parts: cut(model, parts)[:, :, 0],
    "transposed": lambda model, parts: cut(model, (1, parts[0] * parts[1])),
    "listed": lambda model, parts: [x for x in cut(model, parts).flat if x > 0.65],
    "mixed": lambda model, parts: (3e10, cut(model, parts), 7 - box_of(parts).origin[0], "text"),
    "untyped": lambda model, parts: cut(model, parts).view("V4"),
}

# No order of their values holds on all boxes.
UNORDERED = {"ghosts", "padded", "listed", "mixed"}


def check_layouts() -> None:
    for name, layout in LAYOUTS.items():
        expect(start(name, (2, 1), lambda: layout(MODEL, (2, 1))), "", name)
        for last, parts in enumerate([(2, 1), (3, 1), (2, 2), (1, 1)], 9):
            refusal = start(name, parts, lambda: layout(EDITED, parts), last)
            expect(refusal, "the input model", (name, parts))
            model = rounded(MODEL) if last % 2 and name != "untyped" else MODEL
            refusal = start(name, parts, lambda: layout(model, parts), last)
            is_unproven = name in UNORDERED and parts != (2, 1)
            expect(refusal, "fingerprint" if is_unproven else "", (name, parts))
            if is_unproven:
                expect(start(f"{name}{last}", (2, 1), lambda: layout(MODEL, (2, 1))), "", name)
                expect(start(f"{name}{last}", parts, lambda: layout(model, parts), last,
                             fingerprint="shot"), "", (name, parts))


def check_small_edits() -> None:
    edits: list[tuple[object, object]] = [
        (np.array([3e10, 0.5]), np.array([3e10, 0.5001])), (2**30, 2**30 + 1), ("soft", "sofu"),
        (np.array([np.nan, np.inf, 1]), np.array([np.nan, np.inf, 2])), (0.0, 1e-20), (np.inf, 5.0),
        (1.0, 1 + 1e-8), ([1, 2], [1, 2, 3]), (np.complex64(1 + 1e-3j), np.complex64(1 + 2e-3j))]
    for number, (old, new) in enumerate(edits):
        expect(start(f"edit{number}", (2, 1), lambda: old), "", old)
        expect(start(f"edit{number}", (2, 1), lambda: new), "the input model", new)
        expect(start(f"edit{number}", (3, 1), lambda: old), "", old)
    for number, given in enumerate([np.array([1e-7, 1000]), np.array([0.1, 1000], "f4")]):
        held = given.view("V8") if number else given
        expect(start(f"constant{number}", (2, 1), lambda: held, is_linear=True), "", number)
        given[0] *= 3
        expect(start(f"constant{number}", (2, 1), lambda: held, is_linear=True), "model", number)
    for zero in 0, 5e-17:
        expect(start("zeros", (2, 1), lambda: np.where(MODEL > 0.8, 0.3, zero)), "", zero)
    pair = np.stack([MODEL, MODEL], -1)
    others: list[Callable[[int], object]] = [
        lambda ranks: "smooth" if ranks == 2 else "rough",
        lambda ranks: cut(ranks * (MODEL > 0.8), (ranks, 1), 1),
        lambda ranks: cut(np.maximum(pair, np.roll(pair, ranks - 2, 1)), (ranks, 1))]
    for number, other in enumerate(others):
        expect(start(f"other{number}", (2, 1), lambda: other(2)), "", number)
        expect(start(f"other{number}", (3, 1), lambda: other(3)), "the input model", number)
    expect(start("moved", (2, 1), lambda: cut(MODEL, (2, 1))), "", "first")
    expect(start("moved", (2, 2), lambda: cut(np.roll(MODEL, 1, 0), (2, 2))), "model", "moved")


def check_lists() -> None:
    """A rank lists some of its cells. Each edit keeps within the values of the others."""
    for kind in np.float32, np.int64:
        values = (1 + np.indices(GRID).sum(0) % 5).astype(kind)
        edited = values.copy()
        edited[3, 2] = 5
        name, chosen = kind.__name__, MODEL > 0.65

        def resume(whole: Array, parts: Parts, last: int) -> str:
            return start(name, parts, lambda: cut(whole, parts)[cut(chosen, parts)], last)

        expect(resume(values, (3, 1), 8), "", name)
        expect(resume(edited, (2, 1), 9), "the input model", name)
        expect(resume(values, (2, 1), 9), "", name)


def check_tables() -> None:
    table = np.sin(np.arange(20.0))
    expect(start("table", (2, 1), lambda: table[:8]), "", "first")
    expect(start("table", (2, 1), lambda: -table[:12], 12), "the input model", "edited")
    expect(start("table", (2, 1), lambda: table[:12], 12), "", "grown")
    expect(start("table", (3, 1), lambda: table, 20), "", "grown on other boxes")
    expect(start("named", (2, 1), lambda: 1.0, fingerprint="shot"), "", "first")
    expect(start("named", (3, 1), lambda: 2.0, fingerprint="shot"), "CHANGED_INPUTS", "stale")
    os.environ["SBX_ACCEPT_CHANGED_INPUTS"] = "1"
    expect(start("named", (2, 1), lambda: 2.0, fingerprint="shot"), "", "accepted")
    del os.environ["SBX_ACCEPT_CHANGED_INPUTS"]
    expect(start("named", (2, 1), lambda: 2.0, 10, fingerprint="shot"), "", "adopted")


def check_declarations() -> None:
    for last in 8, 9:
        expect(start("linear", (2, 1), "", last, is_linear=True), "", "linear")
    ways: list[tuple[Callable[[], object] | str, str]] = [("none", ""), (lambda: 1, ""), ("", "a")]
    for number, (given, fingerprint) in enumerate(ways):
        expect(start(f"way{number}", (2, 1), ""), "", "first")
        expect(start(f"way{number}", (2, 1), "", 9), "no_inputs", "undeclared")
        expect(start(f"way{number}", (2, 1), given, 9, fingerprint=fingerprint), "", number)
        assert WORLD.rank > 1 or resumed_at[-1] == 8


def check_restarts() -> None:
    os.environ["SBX_JOB"] = "job"
    starts = [(2, 0.1, ""), (2, 0.3, "input model"), (3, 0.3, "input model"), (3, 0.1, "")]
    for number, (ranks, friction, words) in enumerate(starts):
        os.environ["SBX_JOB_START"] = str(number)
        refusal = start("job", (ranks, 1), lambda: (friction, 240 / ranks), 8 + number)
        expect(refusal, words, number)


def check_box_sizes() -> None:
    def sizes(parts: Parts) -> list[float]:
        x, y, z = box_of(parts).extent
        return [20.0 * x, 20.0 * (y - 1), 1 / (x * y * z)]

    for is_linear in True, False:
        name = str(is_linear)
        expect(start(name, (2, 1), lambda: sizes((2, 1)), 8, is_linear), "", "first")
        expect(start(name, (3, 1), lambda: sizes((3, 1)), 9, is_linear), "model", "no word")
        for last, parts in enumerate([(3, 1), (2, 2), (1, 1)], 9):
            refusal = start(name, parts, lambda: sizes(parts), last, is_linear, "shot")
            expect(refusal, "" if is_linear else "CHANGED_INPUTS", parts)


sbx.join_job(WORLD, "independent")
globals()["check_" + sys.argv[2]]()
