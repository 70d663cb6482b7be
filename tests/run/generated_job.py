"""A job of stages, as `test_generated_jobs.py` describes it in JSON. Each rank is a machine.

It writes the name of the stage that it is in to `at`, and all results to `results.json`.
"""
import json
import os
import signal
import sys
from pathlib import Path
from typing import Any

import numpy as np
from mpi4py import MPI

import sbx

comm, site, job = MPI.COMM_WORLD, Path(sys.argv[1]), json.loads(sys.argv[2])
os.environ.update(SBX_MACHINE=f"m{comm.rank}", SBX_HOLDER_WAIT_S="0.1")
if job["has_shared_stores"]:
    os.environ["SBX_STORE"] = str(site / f"stores/{comm.rank}")
SHAPE = 12 // comm.size, 2, 2
WHERE = (12, 2, 2), sbx.Box((SHAPE[0] * comm.rank, 0, 0), SHAPE)


class Stage:
    """Its field adds up its source. `way` says how it uses the result of the stage `before`."""

    run: sbx.Run
    frames: sbx.Series
    last: float
    given: float

    def __init__(self, plan: dict[str, Any], before: "Stage | None") -> None:
        self.plan, self.before, self.way = plan, before, plan["way"] if before else "none"
        self.given = before.last if before else 0.0
        self.u, self.image, self.total = np.zeros(SHAPE), np.zeros(SHAPE), np.zeros(1)
        self.u += self.given * (self.way == "state")
        self.source = plan["source"] + self.given * (self.way == "source")
        self.last = 0.0

    def weight(self, n: int) -> float:
        """What the body takes from the stage before."""
        if self.before and self.way == "frames":
            return float(self.before.frames.read(self.before.frames.steps[-1 - n % 2]).max())
        if self.before and self.way == "kept":
            self.before.run.recall("last", kept := np.zeros(SHAPE), *WHERE)
            return float(kept.max())
        return self.given if self.way == "memory" else 1.0

    def after_step(self, n: int) -> None:
        term = self.weight(n) * self.u
        self.frames.append(n, term if self.plan["makes"] == "frames" else self.u)
        self.image += term
        self.total += term.max()
        if [self.plan["name"], n] == job["fault"][:2] and comm.rank == comm.size - 1:
            os.kill(os.getpid(), signal.Signals[job["fault"][2]])

    def solve(self) -> list[float]:
        plan, u = self.plan, self.u
        if comm.rank == 0:
            (site / "at").write_text(plan["name"])
        name = f"{plan['name']}-{plan['version']}"
        self.run = run = sbx.Run(
            comm, steps=plan["steps"], compress=plan["compress"], progress=False,
            checkpoint_folder=site / job["root"] / name, checkpoint_every_s=0,
            checkpoint_every_steps=3 * plan["saves"], checkpoint_fingerprint=name * job["is_named"])
        run.protect_field("u", u, *WHERE, norm="lossless")
        is_independent = plan["is_independent"] and self.way != "memory"
        # Nothing else shows an independent body which stage it reads.
        read = self.before.plan["name"] if self.before and is_independent else ""
        run.input("read", np.frombuffer(read.ljust(8).encode(), np.uint8))
        self.frames = sbx.Series(run, "frames", u.dtype, *WHERE, bound=0)
        if plan["makes"] == "image":
            run.protect_image("image", self.image, *WHERE)
        if plan["makes"] == "bytes":
            run.protect_bytes("total", self.total.tobytes, per_rank="copy",
                              load=lambda saved: np.copyto(self.total, np.frombuffer(saved)))
        if is_independent:
            run.independent()
        if not plan["is_tested"]:
            run.no_test_steps()
        run.solve(sources=lambda n: [self.source], advance=lambda s: np.add(u, s[0], out=u),
                  energy=lambda: float(np.sum(u * u)), after_step=self.after_step)
        run.keep("last", u, *WHERE)
        self.last = float(u.max())
        made = {"image": self.image.max(), "bytes": self.total[0]}.get(plan["makes"], 0.0)
        return [self.last, float(made), *(self.frames.read(n).max() for n in self.frames.steps)]


def main() -> None:
    stages: list[Stage] = []
    results = []
    for plan in job["stages"]:
        stages.append(Stage(plan, stages[-1] if stages else None))
        results.append(stages[-1].solve())
    for stage in stages:
        stage.run.close()
    if comm.rank == 0:
        (site / "results.json").write_text(json.dumps(results))


with sbx.exit_on_error():
    main()
