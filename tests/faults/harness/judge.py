"""What is checked after every scenario, once its last job has finished."""
import json
import re
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

import numpy as np

from bench.accuracy import Array
from tests.faults.checker.blocks import check_blocks
from tests.faults.checker.disks import check_disks, read_journal
from tests.faults.checker.events import Event, SetId, check_events, identity, named, read_events
from tests.faults.checker.outputs import check_outputs
from tests.faults.checker.runs import RunJournal, split_by_run
from tests.faults.checker.stores import (Listings, Manifest, PartList, Piece, check_stores,
                                         files_of)
from tests.faults.checker.surveys import check_checkpoint, check_survey, read_record
from tests.faults.harness.jobs import SBX
from tests.faults.harness.problem import FRAMES, SERIES_BOUND, TOLERANCE
from tests.faults.harness.trial import Trial

LINGER_S = 20
OF_THE_PROBLEM = tuple(b"sbx.identity." + name for name in (
    b"answer", b"steps", b"step_parts", b"start", b"start_parts", b"probes", b"receivers",
    b"unlike_steps", b"deposits"))
MUST_COUNT = ("saves", "durable reports", "exchanges", "blocks by value", "copies read", "states")


def judge(trial: Trial) -> None:
    """Adds to the trial's verdict."""
    (_judge_survey if trial.survey else _judge_one_run)(trial)
    _check_no_process_is_left(trial)
    for name in MUST_COUNT:
        trial.verdict.require(trial.verdict.counts[name], "record", f"there are no {name} to check")


def _judge_survey(trial: Trial) -> None:
    root, verdict = trial.site.root, trial.verdict
    assert trial.survey
    records = read_record(root / "record")
    check_survey(records, trial.survey, trial.compress == "lossless", verdict)
    runs = split_by_run(read_journal(trial.probe.journal))
    verdict.require(len(runs) == trial.survey.shots, "record", f"only {sorted(runs)} were saved")
    for name, run in runs.items():
        before = len(verdict.violations)
        _check_shot(trial, name, run)
        verdict.violations[before:] = [f"{name}: {each}" for each in verdict.violations[before:]]
    tiers = {record["tier"] for record in records if record["what"] == "returned"}
    verdict.require("pending" not in tiers, "verdict", "a shot answered before its verdict")
    if trial.compress == "always":
        _check_blocks_were_lossy(trial)


def _check_shot(trial: Trial, name: str, run: RunJournal) -> None:
    """Promises 1 to 4 hold for each run of a job, as for one that is alone."""
    root, verdict = trial.site.root, trial.verdict
    logged = (json.loads(entry.detail) for entry in run.entries if entry.operation == "event")
    events = list({identity(event): event for event in logged}.values())
    check_events(events, verdict, trial.may_lose)
    dead = check_disks(run.entries, Listings(root / "listed"), verdict)
    check_blocks(root.glob(f"history-{name}/*.jsonl"), events, verdict)
    stores = [root / "disks" / store for machine, store in run.stores.items()
              if machine not in dead]
    check_stores(stores, SetId.of(_last(events)["checkpoint"]), verdict)
    _check_a_rounded_checkpoint(trial, name, stores, events)


def _check_a_rounded_checkpoint(trial: Trial, name: str, stores: list[Path],
                                events: list[Event]) -> None:
    """Promise 2, by decoding the parent, since the last one is lossless. The frames of its step
    are what it was made of, and each restore of that step has added its error once more."""
    answer = read_record(trial.site.root / "record", "returned", name)[-1]
    frames = dict(zip(answer["frame_steps"].tolist()[:-1], answer["frames"]))
    last = f"{_last(events)['checkpoint']}.manifest"
    parent = Manifest(files_of(stores)[last][0].read_bytes()).parent
    if parent and (step := parent.step - answer["steps_given_up"]) in frames:
        state = [_export(trial, f"--folder={name}", f"--step={step}", f"--item={item}")[0]
                 for item in "uv"]
        roundings = 1 + sum(event["step"] == parent.step for event in named(events, "restored"))
        check_checkpoint(np.array(state), frames[step], roundings, trial.verdict)


def _last(events: list[Event]) -> Event:
    return max(named(events, "checkpoint_saved") + named(events, "restored"),
               key=lambda event: (event["incarnation"], SetId.of(event["checkpoint"])))


def _places_of_the_run(trial: Trial, last: Event) -> dict[Path, Path]:
    """By store. A spare that is sent files before its first claim keeps the run in `runs`."""
    places = {store: store for store in trial.site.stores()}
    for store in places:
        if not (store / "checkpoints").exists():
            for manifest in store.glob(f"runs/*/checkpoints/*/{last['checkpoint']}.manifest"):
                places[store] = manifest.parents[2]
    return places


def _judge_one_run(trial: Trial) -> None:
    root, verdict = trial.site.root, trial.verdict
    events = read_events(root.rglob("events.jsonl"), verdict)
    check_events(events, verdict, trial.may_lose)
    entries = read_journal(trial.probe.journal)
    last = _last(events)
    places = _places_of_the_run(trial, last)
    for store, place in places.items():
        if place != store:
            inner, outer = (f"{path.relative_to(root / 'disks')}/" for path in (place, store))
            entries = [entry._replace(path=entry.path.replace(inner, outer),
                                      detail=entry.detail.replace(inner, outer))
                       for entry in entries]
    dead = check_disks(entries, Listings(root / "listed"), verdict)
    for history in root.glob("history*"):
        check_blocks(history.glob("*.jsonl"), events, verdict)

    steps = trial.problem.steps
    verdict.require(last["step"] == trial.steps_given_up + steps, "results",
                    f"the last saved step is {last['step']}")
    check_stores([place for store, place in places.items() if f"stores/{store.name}" not in dead],
                 SetId.of(last["checkpoint"]), verdict)

    if trial.client:
        trial.client.check(trial.site.out(0), verdict,
                           trial.compress == "lossless" or trial.fails_verdict)
    else:
        _check_results(trial, last)
    _check_no_file_is_left(trial, last)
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


def _check_blocks_were_lossy(trial: Trial) -> None:
    """An exact run proves nothing about the bounds, and even it has lossy blocks in its checks."""
    verdict = trial.verdict
    lossy, compared = verdict.counts["lossy blocks"], verdict.counts["blocks by value"]
    verdict.require(lossy > compared / 4, "record", f"only {lossy} of {compared} blocks are lossy")


def _check_it_was_lossy(trial: Trial, events: list[Event]) -> None:
    verdict = trial.verdict
    _check_blocks_were_lossy(trial)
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
                      0 if trial.compress == "lossless" else trial.problem.tolerance)
        summary = json.loads((out / "summary.json").read_text())
        verdict.require(summary["steps_given_up"] == trial.steps_given_up, "results",
                        f"the summary says that {summary['steps_given_up']} steps were given up")
        verdict.require(not summary["guard_tripped"], "results", "a fault tripped the guard")
    if not finished:
        return
    state = np.load(finished[-1] / f"state_{problem.steps}.npy")
    _check_last_checkpoints(trial, last, state)
    if "snapshot_bound" in problem.keys:
        _check_series(trial, state)


def _export(trial: Trial, *options: str,
            stores: list[Path] | None = None) -> tuple[Array, dict[str, Any]]:
    exported = trial.site.root / "exported.npy"
    export = subprocess.run([SBX, "export", *(stores or trial.site.stores()), *options, "--json",
                             "-o", exported], capture_output=True, text=True)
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


def _check_last_checkpoints(trial: Trial, last: Event, state: Array) -> None:
    """Promise 2, by decoding: the snapshot of the last step is what its checkpoints were made of.
    The result is lossless, so the rounded one that it replaced is decoded too, from the files that
    the probe kept."""
    _check_decoded(trial, last, trial.site.stores(), state)
    rounded = [event for event in trial.events("checkpoint_saved")
               if event["step"] == last["step"] and event["error_energy"] > 0]
    for event in rounded[-1:]:
        name, stores = event["checkpoint"], set()
        with tempfile.TemporaryDirectory(dir=trial.site.root) as folder:
            for copies in trial.site.root.glob(f"listed/{name}[-.]*"):
                for number, copy in enumerate(copies.iterdir()):
                    stores.add(store := Path(folder, f"machine{number}"))
                    link = store / "checkpoints" / name.split("-n")[0] / copies.name
                    link.parent.mkdir(parents=True, exist_ok=True)
                    link.hardlink_to(copy)
            _check_decoded(trial, event, sorted(stores), state)
        trial.verdict.counts["rounded checkpoints"] += 1


def _check_decoded(trial: Trial, event: Event, stores: list[Path], state: Array) -> None:
    """If that step was restored and saved again, each of those checkpoints has added its error."""
    chain = {link["checkpoint"]: link["error_energy"] for link in [*trial.events("restored"), event]
             if link["step"] == event["step"]}
    declared = np.sqrt(list(chain.values())).sum()**2
    decoded = _export(trial, f"--step={trial.problem.steps}", stores=stores)[0]
    energy = trial.problem.medium.energy
    trial.verdict.require(energy(decoded - state) <= declared, "promise 2",
                          f"the error of {event['checkpoint']} is over what it declares")
    trial.verdict.require(abs(energy(decoded) / energy(state) - 1) <= 1e-3, "promise 2",
                          f"the energy of {event['checkpoint']} is off by over 0.1%")


def _pieces(manifest: Manifest, files: dict[str, list[Path]]) -> list[Piece]:
    return manifest.pieces + [piece for part in manifest.parts for path in files[f"{part}.list"][:1]
                              for piece in PartList(path.read_bytes()).pieces]


def _check_no_process_is_left(trial: Trial) -> None:
    def strays() -> list[object]:
        return [*(process.arguments[:2] for job in trial.jobs for process in job.processes()),
                *(str(path) for path in trial.shared_memory if path.exists())]

    deadline = time.monotonic() + LINGER_S
    while strays() and time.monotonic() < deadline:
        time.sleep(0.05)
    trial.verdict.require(not strays(), "strays", str(strays()))


def _check_no_file_is_left(trial: Trial, last: Event) -> None:
    if last["event"] != "checkpoint_saved":
        return
    stores = [store for store in _places_of_the_run(trial, last).values()
              if any(store.glob(f"checkpoints/*/{last['checkpoint']}.manifest"))]
    files = files_of(stores)
    manifest = Manifest(files[f"{last['checkpoint']}.manifest"][0].read_bytes())
    given_up = [piece.name for piece in _pieces(manifest, files) if piece.item not in OF_THE_PROBLEM
                and not piece.item.startswith((b"sbx.identity.input.", b"sbx.identity.start."))
                and SetId.of(piece.name).step <= trial.steps_given_up]
    trial.verdict.require(not given_up, "strays", f"a pass that was given up kept {given_up[:3]}")
    # The parent may need kept arrays that have been replaced since.
    both = [manifest, *(Manifest(path.read_bytes())
                        for path in files[f"{manifest.parent}.manifest"][:1])]
    kept = (str(manifest.id), str(manifest.parent), "roster", "mark", "reached",
            *(f"{part}.list" for part in manifest.parts),
            *(piece.name for one in both for piece in _pieces(one, files)))
    left = [name for name in files if name.endswith(".draft") or not name.startswith(kept)]
    # An earlier start that ran could still write through its folder in drafts.
    replaced = tuple(f"i{start['incarnation']:06}-" for start in trial.events("run_started")
                     if start["incarnation"] < last["incarnation"])
    left += [path.name for store in stores for path in store.glob("drafts/**/*")
             if path.is_file() or path.name.startswith(replaced)]
    trial.verdict.require(not left, "strays", f"the stores still hold {left[:3]}")
