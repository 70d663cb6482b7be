"""An MPI client with traces: leapfrog on 7 points, whose x derivative goes through two transposes.

Its argument is a `Scenario` as JSON. Rank 0 writes traces.npy and statistics.json in its folder.
"""
import json
import sys
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import numpy as np
from mpi4py import MPI
from numpy.typing import NDArray

import sbx

Array = NDArray[Any]
comm = MPI.COMM_WORLD


@dataclass
class Scenario:
    folder: str
    receivers: list[list[int]]
    steps: int
    grid: list[int] = field(default_factory=lambda: [24, 24, 24])
    dtype: str = "float64"
    loop: str = "solve"
    reading: str = "plain"
    options: dict[str, Any] = field(default_factory=dict)


def second_difference(a: Array, axis: int) -> Array:
    return np.asarray(np.roll(a, 1, axis) + np.roll(a, -1, axis) - 2 * a)


def slab(grid: list[int], axis: int) -> sbx.Box:
    origin, extent = [0, 0, 0], list(grid)
    origin[axis] = grid[axis] * comm.rank // comm.size
    extent[axis] = grid[axis] * (comm.rank + 1) // comm.size - origin[axis]
    return sbx.Box(origin, extent)


class Wave:
    """It makes a new array in each step, as most NumPy solvers do. A source fires at node 2."""

    def __init__(self, run: sbx.Run, scenario: Scenario) -> None:
        self.rows, columns = slab(scenario.grid, 0), slab(scenario.grid, 1)
        self.u, self.previous, self.force = (np.zeros(self.rows.extent, scenario.dtype)
                                             for _ in range(3))
        self.lines = np.zeros(columns.extent, scenario.dtype)
        self.out = run.plan_transpose(scenario.dtype, self.rows, columns)
        self.back = run.plan_reverse(self.out)
        run.protect_field("u", lambda: self.u, scenario.grid, self.rows)
        run.protect_field("previous", lambda: self.previous, scenario.grid, self.rows)

    def laplacian(self, u: Array) -> Array:
        self.out.exchange(u, self.lines)
        self.back.exchange(second_difference(self.lines, 0), self.force)
        return np.asarray(self.force + second_difference(u, 1) + second_difference(u, 2))

    def step(self, n: int) -> None:
        change = self.u - self.previous + self.laplacian(self.u) / 4
        self.u, self.previous = self.u + change, self.u
        if comm.rank == 0:
            q = (np.pi * (n - 25) / 16) ** 2
            self.u[2, 2, 2] += (1 - 2 * q) * np.exp(-q)

    def energy(self) -> float:
        u = self.u.astype(float)
        return float(np.sum(4 * (u - self.previous)**2 - u * self.laplacian(self.previous)))

    def traces(self, scenario: Scenario) -> sbx.Traces:
        nodes = np.array(scenario.receivers) - self.rows.origin
        mine = np.flatnonzero((nodes[:, 0] >= 0) & (nodes[:, 0] < self.rows.extent[0]))
        at = tuple(nodes[mine].T)
        readings = {"plain": lambda: self.u[at], "size": lambda: np.abs(self.u[at]),
                    "unprotected": lambda: self.force[at]}
        return sbx.Traces(mine, readings[scenario.reading])


def main(scenario: Scenario) -> None:
    options: dict[str, Any] = {"steps": scenario.steps, "memory_bytes": 1 << 26, **scenario.options}
    with sbx.exit_on_error(), sbx.Run(comm, checkpoint_folder=scenario.folder, **options) as run:
        wave = Wave(run, scenario)
        if scenario.loop != "solve":
            run.no_inputs()
        if scenario.loop == "untested":
            run.no_test_steps()

        def output(steps_done: int) -> None:
            if steps_done % 20 == 0:
                wave.energy()

        run.solve(wave.step, wave.energy, wave.traces(scenario), last_step=scenario.steps,
                  after_step=output if scenario.loop == "output" else None)
        traces, totals = run.traces(), run.statistics()
    if traces is not None:
        np.save(Path(scenario.folder, "traces.npy"), traces)
        Path(scenario.folder, "statistics.json").write_text(json.dumps({
            "ratio": totals.bytes_raw / totals.bytes_sent,
            "steps_given_up": totals.steps_given_up}))


if __name__ == "__main__":
    main(Scenario(**json.loads(sys.argv[1])))
