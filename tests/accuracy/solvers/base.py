"""What the small solvers share: slabs, a registry of fields, and a measure that needs no sbx."""

from collections.abc import Callable
from typing import Any

import numpy as np
from mpi4py import MPI
from numpy.typing import NDArray

import sbx

Array = NDArray[Any]
State = dict[str, Array]
comm = MPI.COMM_WORLD


def ricker(t: float, period: float) -> float:
    a = (np.pi * (t / period - 1.5)) ** 2
    return float((1 - 2 * a) * np.exp(-a))


def squares(values: Array, weight: Array | float = 1.0) -> float:
    return float(np.sum(weight * np.abs(values.astype(np.complex128)) ** 2))


class Solver:
    """A solver on slabs of x. Its twists are the mistakes and awkward features that it has."""

    grid = (32, 24, 16)
    steps = 600
    dtype: Any = np.float32

    def __init__(self, run: sbx.Run, twists: dict[str, float]) -> None:
        self.run, self.twists = run, twists
        if "double" in twists:
            self.dtype = np.result_type(self.dtype, np.float64)
        self.box = self.slab(0)
        self.x, self.y, self.z = np.meshgrid(*map(np.arange, self.grid), indexing="ij")
        self.f: State = {}
        self.weights: State = {}  # Of the true energy, over the whole grid.
        self.heard = ""
        self.spots = [(3, 5, 0), (self.grid[0] // 2, 2, 0), (self.grid[0] - 6, 14, 0)]
        self.spots[0] = (3, 5 + int(twists.get("moved", 0)), 0)
        self.setup()

    def setup(self) -> None:
        raise NotImplementedError

    def step(self, n: int) -> None:
        raise NotImplementedError

    def between(self, done: int) -> None:
        """What the program does after a step, where sbx does not look."""

    def slab(self, axis: int) -> sbx.Box:
        origin, extent = [0, 0, 0], list(self.grid)
        origin[axis] = self.grid[axis] * comm.rank // comm.size
        extent[axis] = self.grid[axis] * (comm.rank + 1) // comm.size - origin[axis]
        return sbx.Box(origin, extent)

    def mine(self, whole: Array | float, dtype: Any = None) -> Array:
        first, planes = self.box.origin[0], self.box.extent[0]
        part = np.broadcast_to(whole, self.grid)[first:first + planes]
        return np.array(part, dtype or self.dtype, order="C")

    def blob(self, x: float, y: float, z: float, width: float) -> Array:
        r2 = (self.x - x) ** 2 + (self.y - y) ** 2 + (self.z - z) ** 2
        return np.asarray(np.exp(-r2 / width**2))

    def field(self, name: str, values: Array | float = 0.0, weight: Array | float = 0.0) -> None:
        """Adds an array to the state. One with a weight has an energy, and is saved lossily."""
        self.f[name] = self.mine(values)
        lossy = bool(np.any(weight))
        if lossy:
            self.weights[name] = np.broadcast_to(weight, self.grid)
        if f"forget_{name}" in self.twists:
            return
        place: Array | Callable[[], Array] = lambda: self.f[name]  # noqa: E731
        if "unfollowed" in self.twists:
            place = self.f[name]
        if not lossy:
            self.run.protect_field(name, place, self.grid, self.box)
            return
        if "unit_weights" in self.twists:
            weight = 1.0
        if "mean_weights" in self.twists:
            weight = float(np.mean(weight))
        if "inverse_weights" in self.twists:
            weight = 1 / (weight + np.max(weight) * 1e-6)
        weights = self.mine(weight, self.f[name].real.dtype)
        if np.iscomplexobj(self.f[name]):
            weights = weights.ravel()[:1]
        self.run.protect_field(name, place, self.grid, self.box, "energy", weights=weights)

    def derivatives(self, terms: list[sbx.Term], h: float = 1.0) -> Any:
        return self.run.plan_derivatives(self.dtype, self.grid, (h, h, h), self.box, terms,
                                         "edges" if "edges" in self.twists else "transposes")

    def fft(self) -> Any:
        return self.run.plan_fft(self.dtype, self.grid, (1, 1, 1), self.box)

    def applied(self, operator: Any, sources: list[Array], outputs: int = 1) -> Array:
        result = np.empty((outputs, *self.box.extent), self.dtype)
        operator.apply(sources, list(result))
        return result

    def share(self) -> float:
        inside = self.x >= self.twists.get("window", 0)
        if "unweighted" in self.twists:
            return sum(squares(self.f[name]) for name in self.weights)
        return sum(squares(self.f[name], self.mine(weight * inside, float))
                   for name, weight in self.weights.items() if f"omit_{name}" not in self.twists)

    def energy(self) -> float:
        share = self.share() * self.twists.get("units", 1.0)
        if "summed" in self.twists:
            return float(comm.allreduce(share))
        if "root_only" in self.twists:
            return share if comm.rank == 0 else 0.0
        return share

    def true_energy(self, whole: State) -> float:
        return sum(squares(whole[name], weight) for name, weight in self.weights.items())

    def traces(self) -> sbx.Traces | None:
        if "traces" not in self.twists:
            return None
        first, planes = self.box.origin[0], self.box.extent[0]
        here = {i: (x - first, y, z) for i, (x, y, z) in enumerate(self.spots)
                if first <= x < first + planes}
        return sbx.Traces(list(here), lambda: [self.f[self.heard][at].real for at in here.values()])

    def whole(self) -> State:
        return {name: np.concatenate(comm.allgather(part)) for name, part in self.f.items()}
