"""Runs small solvers raw, and compressed with a stop and a resume, and prints how far they differ.

    mpirun -n 2 python3 -m tests.accuracy.solvers.compare FOLDER Leapfrog,fft,late=200 ...

Each error is a share of its limit. A twist `then_NAME` takes effect after the stop.
"""

import json
import os
import signal
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import numpy as np

import sbx

from . import flows, waves
from .base import Array, Solver, State, comm

STRIDE = 10


def start(kind: type[Solver], twists: dict[str, float], states: dict[int, State], stop_at: int = 0,
          **options: Any) -> tuple[Solver, Array | None, Any]:
    steps = int(twists.get("steps", kind.steps))
    with sbx.Run(comm, steps=steps, tolerance=twists.get("tolerance", 1e-3), progress=False,
                 **options) as run:
        solver = kind(run, twists)
        run.no_inputs()  # Some twists break this word, and the checks must see that.

        def after_step(done: int) -> None:
            solver.between(done)
            if done % max(STRIDE, steps // 60) == 0:
                states[done] = solver.whole()
            if done == stop_at:
                os.kill(os.getpid(), signal.SIGUSR1)

        if "untested" in twists:
            run.no_test_steps()
        run.solve(solver.step, solver.energy, solver.traces(), after_step=after_step)
        return solver, run.traces() if "traces" in twists else None, run.statistics()


def compare(case: str, folder: str) -> dict[str, Any]:
    name, *words = case.split(",")
    kind = {**vars(waves), **vars(flows)}[name]
    before = {key: float(value or 1) for key, _, value in (word.partition("=") for word in words)}
    twists = before | {key[5:]: value for key, value in before.items() if key.startswith("then_")}
    tolerance = twists.get("tolerance", 1e-3)
    raw: dict[int, State] = {}
    lossy: dict[int, State] = {}
    options: dict[str, Any] = {"compress": "always", "checkpoint_folder": folder}
    if "saved_counter" in twists:
        options["checkpoint_fingerprint"] = name
    stops = int(twists.get("stops", 1))
    try:
        for stop in range(1, stops + 1):
            at = int(twists.get("steps", kind.steps) * 0.8 * stop / (stops + 1))
            try:
                start(kind, before, lossy, at, **options)
                return {"failed": "the stop was ignored"}
            except sbx.Error as error:
                if error.exit != sbx.Exit.RUN_AGAIN:
                    raise
        solver, traces, statistics = start(kind, twists, lossy, **options)
        _, raw_traces, _ = start(kind, twists, raw, compress="off")
    except sbx.Error as error:
        return {"refused": str(error), "code": int(error.exit)}
    state = energy = peak = 0.0
    for n in sorted(raw):
        level = solver.true_energy(raw[n])
        peak = max(peak, level, sys.float_info.min)
        wrong = solver.true_energy({key: lossy[n][key] - raw[n][key] for key in raw[n]})
        state = float(np.maximum(state, np.sqrt(abs(wrong) / peak)))
        energy = max(energy, abs(solver.true_energy(lossy[n]) - level) / peak)
    errors = {"state": state / tolerance, "energy": energy / tolerance}
    if traces is not None and raw_traces is not None:
        sizes, misses = (np.linalg.norm(a, axis=0) for a in (raw_traces, traces - raw_traces))
        loud = sizes > 1e-3 * sizes.max()
        errors["traces"] = float(np.linalg.norm(misses) / np.linalg.norm(sizes) / 2 / tolerance)
        errors["trace"] = float(np.max(misses[loud] / sizes[loud]) / 10 / tolerance)
    return {"errors": {key: float(f"{value:.3g}") for key, value in errors.items()},
            "ratio": round(statistics.bytes_raw / max(statistics.bytes_sent, 1), 1),
            "checkpoint_ratio": round(statistics.checkpoint_ratio, 1),
            "lossy_uses": statistics.lossy_uses, "given_up": statistics.steps_given_up,
            "why_exact": statistics.why_exact}


def main(root: Path, cases: list[str]) -> None:
    os.environ["SBX_MACHINE"] = f"m{comm.rank}"
    for case in cases:
        began = time.monotonic()
        result = compare(case, comm.bcast(tempfile.mkdtemp(dir=root) if comm.rank == 0 else None))
        if comm.rank == 0:
            seconds = round(time.monotonic() - began, 1)
            print(json.dumps({"case": case, **result, "seconds": seconds}), flush=True)


if __name__ == "__main__":
    with sbx.exit_on_error(), np.errstate(all="ignore"):
        main(Path(sys.argv[1]), sys.argv[2:])
