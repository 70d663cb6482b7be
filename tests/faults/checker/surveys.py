"""Promise 5 and the rules for a job of many runs, from what survey_client.py sent and got back.

Each answer is held against NumPy's for the input that was sent, in whichever start it was given.
"""
from pathlib import Path
from typing import Any

import numpy as np

from bench.accuracy import trace_errors
from tests.faults.checker.verdict import Verdict
from tests.faults.harness import shots
from tests.faults.harness.problem import TOLERANCE
from tests.faults.harness.shots import FRAME_STEPS, KEEP_STEPS, Array
from tests.faults.harness.survey_plan import Plan

Record = dict[str, Any]

# A product of two fields, each within the tolerance in another norm. One step too many or too few
# is over this.
IMAGE_TOLERANCE = 4 * TOLERANCE
CHECKPOINT_TOLERANCE = 1e-4  # the default


def read_record(folder: Path, what: str = "", shot: str = "") -> list[Record]:
    """In the order of time."""
    records = [{name: value if value.ndim else value.item() for name, value in np.load(f).items()}
               for f in sorted(folder.glob(f"*{shot}.npz"))]
    return [record for record in records if what in ("", record["what"])]


def check_survey(records: list[Record], plan: Plan, lossless: bool, verdict: Verdict) -> None:
    _check_starts(records, plan, verdict)
    truths: dict[str, Array] = {}
    for record in records:
        if record["what"] == "returned":
            truths[record["shot"]] = shots.solve(record["initial"], record["amplitudes"],
                                                 plan.damping)
            _check_answer(record, truths[record["shot"]], plan, lossless, verdict)
            if "image" in record:
                _check_image(record["image"], truths["shot0"][:, 0], truths["shot1"][:, 0], plan,
                             lossless, verdict)
    verdict.require(len(truths) == plan.shots, "results", f"only {sorted(truths)} have answered")


def check_checkpoint(decoded: Array, state: Array, roundings: int, verdict: Verdict) -> None:
    error = (_energy(decoded - state) / _energy(state))**0.5
    verdict.require(error <= roundings * CHECKPOINT_TOLERANCE, "promise 2",
                    f"a checkpoint is off by {error:.2e}")
    verdict.measure("checkpoint error", error)
    verdict.counts["checkpoints decoded"] += 1


def _check_starts(records: list[Record], plan: Plan, verdict: Verdict) -> None:
    first: dict[str, Record] = {}
    answered = set()
    for record in records:
        shot = record["shot"]
        sent = first.setdefault(shot, record)
        verdict.require(all(np.array_equal(sent[key], record[key])
                            for key in ("initial", "amplitudes")),
                        "same input", f"{shot} has another input after a restart")
        if record["what"] == "returned":
            answered.add(shot)
            continue
        verdict.require(shot not in answered or record["step"] == plan.steps, "promise 1",
                        f"{shot} had finished, and begins at step {record['step']}")


def _energy(state: Array) -> float:
    return shots.energy(state, shots.bend(state[0]))


def _check_answer(record: Record, truth: Array, plan: Plan, lossless: bool,
                  verdict: Verdict) -> None:
    def require(holds: object, problem: str) -> None:
        verdict.require(holds, "promise 5", f"{record['shot']}: {problem}")

    steps = plan.steps
    frames = dict(zip(record["frame_steps"].tolist(), record["frames"]))
    require(list(frames) == list(range(FRAME_STEPS, steps + 1, FRAME_STEPS)) * plan.frames,
            f"the series has the steps {list(frames)}")
    peaks = np.maximum.accumulate([_energy(state) for state in truth])
    for step, state in [*frames.items(), (steps, record["state"])]:
        error = float(np.sqrt(_energy(state - truth[step]) / peaks[step]))
        drift = float(abs(_energy(state) - _energy(truth[step])) / peaks[step])
        require(np.array_equal(state, truth[step]) if lossless else max(error, drift) <= TOLERANCE,
                f"step {step} is off by {error:.2e}, and its energy by {drift:.2e}")
        verdict.measure("state error", error)
        verdict.counts["states"] += 1
    # A frame is lossless, and was given the same array.
    for step, kept in zip(range(KEEP_STEPS, steps + 1, KEEP_STEPS), record["kept"]):
        require(np.array_equal(kept, frames.get(step, truth[step])[0]),
                f"the array kept at step {step} is not that step's")
        verdict.counts["kept arrays"] += 1
    together, worst = trace_errors(record["traces"], truth[1:, 0, 0, 0, :shots.RECEIVERS])
    tolerance = 0 if lossless else TOLERANCE
    require(together <= 2 * tolerance and worst <= 10 * tolerance,
            f"the traces are off by {together:.2e}, and the worst by {worst:.2e}")
    verdict.measure("trace error", together)
    verdict.counts["answers"] += 1


def _check_image(image: Array, first: Array, second: Array, plan: Plan, lossless: bool,
                 verdict: Verdict) -> None:
    true = (first[::-1] * second)[FRAME_STEPS:-1:FRAME_STEPS].sum(0)
    error = float(np.linalg.norm(image - true) / np.linalg.norm(true))
    verdict.require(error <= (1e-12 if lossless else IMAGE_TOLERANCE), "promise 5",
                    f"the image is off by {error:.2e}")
    verdict.measure("image error", error)
    verdict.counts["images"] += 1
