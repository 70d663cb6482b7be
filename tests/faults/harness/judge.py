"""What is checked after every scenario, once its last job has finished."""
import json
import subprocess
import time

import numpy as np

from bench.accuracy import Array
from tests.faults.checker.blocks import check_blocks
from tests.faults.checker.disks import check_disks
from tests.faults.checker.events import Event, SetId, check_events, named, read_events
from tests.faults.checker.outputs import check_outputs
from tests.faults.checker.stores import Manifest, check_stores, files_of
from tests.faults.harness.jobs import SBX
from tests.faults.harness.problem import TOLERANCE
from tests.faults.harness.trial import Trial

LINGER_S = 20
MUST_COUNT = ("saves", "durable reports", "exchanges", "blocks by value", "copies read", "states")


def judge(trial: Trial) -> None:
    """Adds to the trial's verdict."""
    root, verdict = trial.site.root, trial.verdict
    events = read_events(root.rglob("events.jsonl"), verdict)
    check_events(events, verdict, trial.may_lose)
    check_disks(trial.probe.journal, verdict)
    for history in root.glob("history*"):
        check_blocks(history.glob("*.jsonl"), events, verdict)

    last = max(named(events, "checkpoint_saved") + named(events, "restored"),
               key=lambda event: (event["incarnation"], SetId.of(event["checkpoint"])))
    steps = trial.problem.steps
    verdict.require(last["step"] == trial.steps_given_up + steps, "results",
                    f"the last saved step is {last['step']}")
    check_stores(trial.site.stores(), SetId.of(last["checkpoint"]), verdict)

    finished = [out for out in trial.site.outs() if (out / "summary.json").exists()]
    for out in finished:
        check_outputs(out, trial.problem.reference, trial.problem.medium, verdict,
                      0 if trial.compress == "lossless" else TOLERANCE)
        given_up = json.loads((out / "summary.json").read_text())["steps_given_up"]
        verdict.require(given_up == trial.steps_given_up, "results",
                        f"the summary says that {given_up} steps were given up")
    if finished:
        _check_last_checkpoint(trial, last, np.load(finished[-1] / f"state_{steps}.npy"))
    _check_nothing_is_left(trial, last)
    # A run that the checks on the solver made exact would prove nothing about the bounds.
    for name in (*MUST_COUNT, *(["lossy blocks"] if trial.compress == "always" else [])):
        verdict.require(verdict.counts[name], "record", f"there are no {name} to check")


def _check_last_checkpoint(trial: Trial, event: Event, state: Array) -> None:
    """Promise 2, by decoding: the snapshot of the last step is what that checkpoint was made of."""
    exported = trial.site.root / "exported.npy"
    export = subprocess.run([SBX, "export", *trial.site.stores(), f"--step={event['step']}",
                             "-o", exported], capture_output=True, text=True)
    trial.expect(export.returncode == 0, export.stderr)
    decoded, energy = np.load(exported).astype(np.float64), trial.problem.medium.energy
    trial.verdict.require(energy(decoded - state) <= event["error_energy"], "promise 2",
                          "the last checkpoint's error is over what it declares")
    trial.verdict.require(abs(energy(decoded) / energy(state) - 1) <= 1e-3, "promise 2",
                          "the last checkpoint's energy is off by over 0.1%")


def _check_nothing_is_left(trial: Trial, last: Event) -> None:
    def strays() -> list[object]:
        return [*(process.arguments[:2] for job in trial.jobs for process in job.processes()),
                *(str(path) for path in trial.shared_memory if path.exists())]

    deadline = time.monotonic() + LINGER_S
    while strays() and time.monotonic() < deadline:
        time.sleep(0.05)
    trial.verdict.require(not strays(), "strays", str(strays()))
    if last["event"] != "checkpoint_saved":
        return
    stores = [store for store in trial.site.stores()
              if any(store.glob(f"checkpoints/*/{last['checkpoint']}.manifest"))]
    files = files_of(stores)
    manifest = Manifest(files[f"{last['checkpoint']}.manifest"][0].read_bytes())
    given_up = [piece.name for piece in manifest.pieces
                if SetId.of(piece.name).step <= trial.steps_given_up]
    trial.verdict.require(not given_up, "strays", f"a pass that was given up kept {given_up[:3]}")
    kept = (str(manifest.id), str(manifest.parent), "roster", "mark",
            *(piece.name for piece in manifest.pieces))
    left = [name for name in files if name.endswith(".draft") or not name.startswith(kept)]
    # An earlier start that ran could still write through its folder in drafts.
    replaced = tuple(f"i{start['incarnation']:06}-" for start in trial.events("run_started")
                     if start["incarnation"] < last["incarnation"])
    left += [path.name for store in stores for path in store.glob("drafts/**/*")
             if path.is_file() or path.name.startswith(replaced)]
    trial.verdict.require(not left, "strays", f"the stores still hold {left[:3]}")
