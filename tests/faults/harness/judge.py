"""What is checked after every scenario, once its last job has finished."""
import json
import re
import subprocess
import time
from pathlib import Path
from typing import Any

import numpy as np

from bench.accuracy import Array
from tests.faults.checker.blocks import check_blocks
from tests.faults.checker.disks import check_disks
from tests.faults.checker.events import Event, SetId, check_events, named, read_events
from tests.faults.checker.outputs import check_outputs
from tests.faults.checker.stores import Manifest, PartList, Piece, check_stores, files_of
from tests.faults.harness.jobs import SBX
from tests.faults.harness.problem import FRAMES, SERIES_BOUND, TOLERANCE
from tests.faults.harness.trial import Trial

LINGER_S = 20
OF_THE_PROBLEM = (b"sbx.identity.answer", b"sbx.identity.steps")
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

    if trial.client:
        trial.client.check(trial.site.out(0), verdict,
                           trial.compress == "lossless" or trial.fails_verdict)
    else:
        _check_results(trial, last)
    _check_nothing_is_left(trial, last)
    for name in MUST_COUNT:
        verdict.require(verdict.counts[name], "record", f"there are no {name} to check")
    if trial.compress == "always":
        _check_it_was_lossy(trial, events)
        _check_it_was_judged(trial, last)


def _check_it_was_judged(trial: Trial, last: Event) -> None:
    """A lossy pass has a verdict, and no summary comes before that."""
    step = trial.steps_given_up if trial.fails_verdict else last["step"]
    failed = {event["verdict"] == "failed" for event in trial.events("judged")
              if event["step"] == step}
    trial.verdict.require(failed == {trial.fails_verdict}, "verdict",
                          f"at step {step} the verdicts are {trial.events('judged')}")
    before = trial.probe.journal.read_text().partition('"event": "judged"')[0]
    trial.verdict.require(not re.search(r"\trenamed\touts/[^/]+/summary.json\t", before),
                          "verdict", "a summary was written before the verdict")
    trial.verdict.counts["verdicts"] += 1


def _check_it_was_lossy(trial: Trial, events: list[Event]) -> None:
    """An exact run proves nothing about the bounds, and even it has lossy blocks in its checks."""
    verdict = trial.verdict
    lossy, compared = verdict.counts["lossy blocks"], verdict.counts["blocks by value"]
    verdict.require(lossy > compared / 4, "record", f"only {lossy} of {compared} blocks are lossy")
    failures = [e["incarnation"] for e in trial.events("judged") if e["verdict"] == "failed"]
    for event in named(events, "checked"):
        if trial.fails_verdict and failures and event["incarnation"] > min(failures):
            continue
        verdict.require(not event["why_exact"] and event["lossy_checkpoints"], "record",
                        f"start {event['incarnation']} is exact: {event['why_exact']}")


def _check_results(trial: Trial, last: Event) -> None:
    problem, verdict = trial.problem, trial.verdict
    finished = [out for out in trial.site.outs() if (out / "summary.json").exists()]
    for out in finished:
        check_outputs(out, problem.reference, problem.medium, verdict,
                      0 if trial.compress == "lossless" else TOLERANCE)
        summary = json.loads((out / "summary.json").read_text())
        verdict.require(summary["steps_given_up"] == trial.steps_given_up, "results",
                        f"the summary says that {summary['steps_given_up']} steps were given up")
        verdict.require(not summary["guard_tripped"], "results", "a fault tripped the guard")
    if not finished:
        return
    state = np.load(finished[-1] / f"state_{problem.steps}.npy")
    _check_last_checkpoint(trial, last, state)
    if "snapshot_bound" in problem.keys:
        _check_series(trial, state)


def _export(trial: Trial, *options: str) -> tuple[Array, dict[str, Any]]:
    exported = trial.site.root / "exported.npy"
    export = subprocess.run([SBX, "export", *trial.site.stores(), *options, "--json", "-o",
                             exported], capture_output=True, text=True)
    trial.expect(export.returncode == 0, export.stderr)
    return np.load(exported).astype(np.float64), json.loads(export.stdout)


def _check_series(trial: Trial, last_state: Array) -> None:
    """Only the last frame of a lossy run has a known original. The others may add the run's error,
    which is far less than a frame of another step would have."""
    frames, told = _export(trial, "--item=u")
    truths = {int(path.stem.removeprefix("state_")): path
              for path in (trial.problem.reference / FRAMES).iterdir()}
    trial.expect(told["frames"] == sorted(truths), f"the series has the steps {told['frames']}")
    for step, frame in zip(told["frames"], frames):
        is_last = step == trial.problem.steps
        true = (last_state if is_last else np.load(truths[step]))[0].astype(np.float64)
        known = is_last or trial.compress == "lossless"
        share = float(np.linalg.norm(frame - true) / np.linalg.norm(true)) / SERIES_BOUND
        trial.verdict.require(share <= 1 + (0 if known else 10 * TOLERANCE / SERIES_BOUND),
                              "series", f"frame {step} is off by {share:.3g} of its bound")
        trial.verdict.measure("frame error / bound" if known else "with the run's error", share)
        trial.verdict.counts["frames"] += 1


def _check_last_checkpoint(trial: Trial, event: Event, state: Array) -> None:
    """Promise 2, by decoding: the snapshot of the last step is what that checkpoint was made of.
    If that step was restored and saved again, each of those checkpoints has added its error."""
    chain = {link["checkpoint"]: link["error_energy"] for link in [*trial.events("restored"), event]
             if link["step"] == event["step"]}
    declared = np.sqrt(list(chain.values())).sum()**2
    decoded, energy = _export(trial, f"--step={event['step']}")[0], trial.problem.medium.energy
    trial.verdict.require(energy(decoded - state) <= declared, "promise 2",
                          "the last checkpoint's error is over what it declares")
    trial.verdict.require(abs(energy(decoded) / energy(state) - 1) <= 1e-3, "promise 2",
                          "the last checkpoint's energy is off by over 0.1%")


def _pieces(manifest: Manifest, files: dict[str, list[Path]]) -> list[Piece]:
    return manifest.pieces + [piece for part in manifest.parts for path in files[f"{part}.list"][:1]
                              for piece in PartList(path.read_bytes()).pieces]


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
    given_up = [piece.name for piece in _pieces(manifest, files) if piece.item not in OF_THE_PROBLEM
                and SetId.of(piece.name).step <= trial.steps_given_up]
    trial.verdict.require(not given_up, "strays", f"a pass that was given up kept {given_up[:3]}")
    # The parent may need kept arrays that have been replaced since.
    both = [manifest, *(Manifest(path.read_bytes())
                        for path in files[f"{manifest.parent}.manifest"][:1])]
    kept = (str(manifest.id), str(manifest.parent), "roster", "mark",
            *(f"{part}.list" for part in manifest.parts),
            *(piece.name for one in both for piece in _pieces(one, files)))
    left = [name for name in files if name.endswith(".draft") or not name.startswith(kept)]
    # An earlier start that ran could still write through its folder in drafts.
    replaced = tuple(f"i{start['incarnation']:06}-" for start in trial.events("run_started")
                     if start["incarnation"] < last["incarnation"])
    left += [path.name for store in stores for path in store.glob("drafts/**/*")
             if path.is_file() or path.name.startswith(replaced)]
    trial.verdict.require(not left, "strays", f"the stores still hold {left[:3]}")
