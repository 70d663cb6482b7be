"""Holds a job's results to the float64 reference. A chained run is given the input that it had."""

from pathlib import Path

import numpy as np

from .problem import EVERY, GRID, RECEIVERS_X, SHOTS_X, STEPS, Array, Job, Reference, updated

# The manual bounds no image. One of two fields that are each within the tolerance gets this many
# tolerances; a single lost or doubled term near the peak is over 1e-2.
IMAGE_TOLERANCES = 4


def load(stem: Path) -> dict[str, Array]:
    if not stem.with_suffix(".txt").exists():
        return dict(np.load(stem.with_suffix(".npz")))
    traces, state = np.split(np.loadtxt(stem.with_suffix(".txt")), [STEPS * len(RECEIVERS_X)])
    return {"traces": traces.reshape(STEPS, -1), "state": state.reshape(2, *GRID)}


def shares_of_limits(name: str, job: Job, out: Path) -> dict[str, float]:
    """Each error over its limit. Raises `FileNotFoundError` if a result is lost."""
    errors: dict[str, float] = {}

    def compare(run: str, reference: Reference, image: Array | None = None) -> dict[str, Array]:
        found = load(out / run)
        each = reference.errors(found["traces"], found["state"])
        if image is not None:
            wrong = np.linalg.norm(found["image"] - image) / np.linalg.norm(image)
            each["image"] = float(wrong) / IMAGE_TOLERANCES
        errors.update({f"{run} {what}": error / job.tolerance for what, error in each.items()})
        return found

    model, is_product = job.model(), name == "product"
    if name in ("migration", "inversion"):
        for i in range(2 if name == "inversion" else 1):
            forward = Reference(model, SHOTS_X[:1], job.wavelet, job.mirror(2 * i))
            data = compare(f"forward{i}", forward)["traces"][::-1]
            back = Reference(model, RECEIVERS_X, data.__getitem__, job.mirror(2 * i + 1))
            image = np.sum(forward.fields[STEPS:0:-EVERY] * back.fields[1::EVERY], 0)
            model = updated(model, compare(f"back{i}", back, image)["image"])
        return errors
    shots = [Reference(model, (x,), job.wavelet, job.mirror(i))
             for i, x in enumerate(SHOTS_X[:2] if is_product else SHOTS_X)]
    for i, shot in enumerate(shots):
        has_image = is_product and i == 1
        compare(f"shot{i}", shot, np.sum(shots[0].fields * shot.fields, 0) if has_image else None)
    return errors
