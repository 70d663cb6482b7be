"""The checker must pass a real history, and catch each way of doctoring it."""
import json
import re
import shutil
import subprocess
import sys
import zlib
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pytest

from tests.faults.campaign import run_scenario
from tests.faults.checker.disks import Entry, check_disks, parse_journal, read_journal
from tests.faults.checker.stores import Listings
from tests.faults.checker.verdict import Verdict
from tests.faults.harness.problem import Problem

Record = dict[str, Any]
Doctor = Callable[[Path], None]
BEGUN = "checkpoint_begun"
SHORT = "on under two working disks"


@pytest.fixture(scope="module")
def original(tmp_path_factory: pytest.TempPathFactory) -> tuple[Path, Problem]:
    """A compressed run with two restarts."""
    folder = tmp_path_factory.mktemp("original")
    problem = Problem.solve(folder / "problem", 1)
    outcome = run_scenario("kill_all/run/always", 1, problem, folder, keep=True)
    assert not outcome.verdict.violations, str(outcome)
    return outcome.folder, problem


def findings(original: tuple[Path, Problem], folder: Path, doctor: Doctor) -> str:
    """What the stand-alone checker prints of a doctored copy."""
    run, problem = original
    doctor(copy := shutil.copytree(run, folder / "run"))
    result = subprocess.run(
        [sys.executable, "-m", "tests.faults.checker", copy, "--stores", "--run-file",
         problem.run_file, "--outputs", copy / "disks/outs/shared", problem.reference],
        capture_output=True, text=True, cwd=Path(__file__).parents[2])
    assert result.returncode == (0 if result.stdout.endswith("\n0 violations\n") else 1)
    return result.stdout + result.stderr


def contents(run: Path) -> dict[Path, int]:
    return {file.relative_to(run): zlib.crc32(file.read_bytes())
            for file in run.rglob("*") if file.is_file()}


def violations(run: Path, journal: list[Entry]) -> list[str]:
    check_disks(journal, Listings(run / "listed"), verdict := Verdict())
    return verdict.violations


def edit_lines(file: Path, edit: Callable[[list[Record]], object]) -> None:
    records = [json.loads(line) for line in file.read_text().splitlines()]
    edit(records)
    file.write_text("".join(json.dumps(record) + "\n" for record in records))


def history(run: Path) -> Path:
    [file] = run.glob("history/incarnation2-rank1-*.jsonl")
    return file


def middle(records: list[Record], event: str) -> Record:
    found = [record for record in records if record["event"] == event]
    return found[len(found) // 2]


def in_history(edit: Callable[[list[Record]], object]) -> Doctor:
    return lambda run: edit_lines(history(run), edit)


def in_events(edit: Callable[[list[Record]], object]) -> Doctor:
    def doctor(run: Path) -> None:
        for file in run.rglob("events.jsonl"):
            edit_lines(file, edit)
    return doctor


def nudge_a_block(run: Path) -> None:
    records = [json.loads(line) for line in history(run).open()]
    block = middle([record for record in records if record.get("bound_rms")], "delivered")
    values = np.memmap(history(run).with_suffix(".values"), "<f4", "r+", block["offset"])
    values[:int(np.prod(block["extent"]))] += 1.01 * block["bound_rms"]
    values.flush()


def run_a_rank_twice(run: Path) -> None:
    shutil.copy(history(run), run / "history/incarnation2-rank1-pid1.jsonl")


def resume_from_the_first_save(events: list[Record]) -> None:
    first = next(event for event in events if event["event"] == "checkpoint_saved")
    middle(events, "restored").update({key: first[key] for key in ("checkpoint", "step", "energy")})


def in_last_checkpoint(pattern: str, change: Callable[[Path], object], spared: int) -> Doctor:
    def doctor(run: Path) -> None:
        paths = list(run.glob(f"disks/stores/*/checkpoints/*/*-step800{pattern}"))
        last = max(path.name for path in paths)
        for path in [path for path in paths if path.name == last][spared:]:
            change(path)
    return doctor


def in_result(name: str, change: Callable[[Any], Any]) -> Doctor:
    def doctor(run: Path) -> None:
        path = run / "disks/outs/shared" / name
        np.save(path, change(np.load(path)))
    return doctor


DOCTORS: dict[str, Doctor] = {
    "delivered what was not sent":
        in_history(lambda records: middle(records, "finished").update(delivered_digest=7)),
    "is at exchange": in_history(lambda records: records.remove(middle(records, "finished"))),
    "is missing from an exchange that finished":
        in_history(lambda records: records.remove(middle(records, "delivered"))),
    "was never sent": in_history(lambda records: records.remove(middle(records, "sent"))),
    "is not the block that was sent":
        in_history(lambda records: middle(records, "delivered").update(checksum=7)),
    "has a record of start 1":
        in_history(lambda records: middle(records, "delivered").update(incarnation=1)),
    "of its bound": nudge_a_block,
    "two processes ran as rank 1": run_a_rank_twice,
    "saved and then lost": in_events(resume_from_the_first_save),
    "starts afresh after a save": in_events(lambda e: middle(e, "run_started").update(step=0)),
    "with another energy": in_events(lambda e: middle(e, "restored").update(energy=1.0)),
    "its pieces never durable": in_events(lambda e: middle(e, "pieces_durable").update(step=7)),
    "could move the energy":
        in_events(lambda e: middle(e, "checkpoint_saved").update(error_energy=1.0)),
    "no event says that the run finished":
        in_events(lambda events: events.remove(middle(events, "run_finished"))),
    "has 1 good copies": in_last_checkpoint(
        "-rank0.piece", lambda path: path.write_bytes(path.read_bytes()[::-1]), spared=1),
    "has 2 manifests": in_last_checkpoint(".manifest", Path.unlink, spared=2),
    "state error 1": in_result("state_800.npy", lambda state: state * 1.0011),
    "traces error": in_result("traces.npy", lambda traces: np.roll(traces, 1, axis=0)),
    "lacks state_160.npy": lambda run: (run / "disks/outs/shared/state_160.npy").unlink(),
}


def test_a_true_history_passes(original: tuple[Path, Problem], tmp_path: Path) -> None:
    assert findings(original, tmp_path, lambda _: None).endswith("\n0 violations\n")


@pytest.mark.parametrize("finding", DOCTORS)
def test_a_doctored_history_is_caught(finding: str, original: tuple[Path, Problem],
                                      tmp_path: Path) -> None:
    assert finding in findings(original, tmp_path, DOCTORS[finding])
    assert contents(tmp_path / "run") != contents(original[0])


@pytest.mark.parametrize("pattern, replacement, finding", [
    (r".*\tsync\t.*\.piece.*\n", "", "appears before its sync"),
    (r".*\tsync\t.*traces\.npy.*\n", "", "traces.npy appears before its sync"),
    (r"machine1\tsync_folder\t.*\n", "", "piece durable only on"),
    (r"machine[12]\trename\t.*\.manifest\t.*\n", "", "too few durable manifests"),
    (r"(.*\twrite\t.*\.manifest)\.\w+\.draft", r"\1", "is written in place"),
    (r'(.*\tevent\t(stores/\w+).*_saved.*"checkpoint": "([^"]+)".*\n)',
     r"\1m\tremove\t\2/checkpoints/i/\3-rank0.piece\t\n", "is deleted too early"),
    (r'(.*\tevent\t(stores/\w+).*_saved.*"checkpoint": "([^"]+)".*\n)',
     r"\1m\trename\t\2/drafts/j/x\t\2/checkpoints/j/\3-rank0.piece\n", "is deleted too early"),
    (r'(.*\tevent\t(stores/\w+).*_saved.*\n)',
     r"\1m\trename\t\2/drafts/a/x\t\2/checkpoints/a/x\n"
     r"m\trenamed\t\2/drafts/a/x\t\2/checkpoints/a/x\n", "a replaced start renames"),
    (r'\Z',  # a move of what the store never had
     r"m\trename\tstores/s/checkpoints/b/x\tstores/s/checkpoints/a/x\n", "x appears before its"),
    (r'\A', "harness\tdied\tstores/machine1\t\n", SHORT),
    (r'\Z',  # between a claim and its sync
     r"m\trenamed\tstores/s/checkpoints/b\tstores/s/checkpoints/a\n"
     r"m\trename\tstores/s/checkpoints/a/x\tstores/s/drafts/a/x\n"
     r"m\trenamed\tstores/s/checkpoints/a/x\tstores/s/drafts/a/x\n", "a replaced start renames"),
])
def test_a_doctored_journal_is_caught(pattern: str, replacement: str, finding: str,
                                      original: tuple[Path, Problem], tmp_path: Path) -> None:
    true = (original[0] / "journal").read_text()
    doctored = re.sub(f"(?m)^{pattern}", replacement, true)
    assert doctored != true
    found = violations(original[0], list(parse_journal(doctored.splitlines())))
    assert any(finding in violation for violation in found)


def death_of(machine: int) -> Entry:
    return Entry("harness", "died", f"stores/machine{machine}", "")


def split_before_a_save(run: Path) -> tuple[list[Entry], list[Entry]]:
    """A save that falls due during another is skipped, so this takes one that the record has."""
    entries = read_journal(run / "journal")
    begun: dict[tuple[int, int], int] = {}
    for place, entry in enumerate(entries):
        if entry.operation == "event" and (event := json.loads(entry.detail))["event"] == BEGUN:
            begun.setdefault((event["incarnation"], event["step"]), place)
    last = max(begun.values())
    return entries[:last], entries[last:]


def test_a_disk_that_dies_between_saves_is_caught(original: tuple[Path, Problem]) -> None:
    before, after = split_before_a_save(original[0])
    found = violations(original[0], [*before, death_of(1), *after])
    assert any(SHORT in violation for violation in found)


def test_a_death_between_two_saves_of_one_step_is_caught(original: tuple[Path, Problem]) -> None:
    before, after = split_before_a_save(original[0])
    found = violations(original[0], [*before, after[0], death_of(1), *after])
    assert any(SHORT in violation for violation in found)


def test_dead_disks_with_only_old_pieces_are_caught(original: tuple[Path, Problem]) -> None:
    """Kept arrays have three copies on the four disks, so two die. New pieces go to spares too."""
    before, after = split_before_a_save(original[0])
    moved = []
    for entry in after:
        spare = Entry(*(re.sub(r"stores/machine([12])", r"stores/spare\1", word) for word in entry))
        moved += [entry] if spare == entry or entry.operation == "event" else [entry, spare]
    assert not any(SHORT in violation for violation in violations(original[0], before + moved))
    found = violations(original[0], [*before, death_of(1), death_of(2), *moved])
    assert any(SHORT in violation for violation in found)


def test_a_late_report_is_held_to_the_time_before_the_takeover(
        original: tuple[Path, Problem]) -> None:
    """The first start's first report moves to the end, when its pieces are long gone."""
    entries = read_journal(original[0] / "journal")
    reports = [entry for entry in entries if '"checkpoint_saved"' in entry.detail]
    name = json.loads(reports[0].detail)["checkpoint"]
    late = [entry for entry in reports if name in entry.detail]
    moved = [entry for entry in entries if entry not in late] + late

    def blames_it(journal: list[Entry]) -> bool:
        return any(f"{name} is checkpoint_saved" in violation
                   for violation in violations(original[0], journal))

    assert not blames_it(moved)
    assert blames_it([entry for entry in moved if f"{name}.manifest" not in entry.path])
    assert blames_it([entry for entry in moved if f"{name}-rank0.piece" not in entry.path])
    second = next(entry for entry in moved if '"run_started"' in entry.detail
                  and json.loads(entry.detail)["incarnation"] > 1)
    assert blames_it([second, *moved])
