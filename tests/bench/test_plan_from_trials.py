"""`sbx plan` on the events of trials: made up, against arithmetic done by hand, and real."""
import json
import subprocess
from pathlib import Path
from typing import Any

import pytest

BASIN = Path(__file__).resolve().parents[2] / "examples/basin.toml"
STEPS, STEP_S, SENT = 400, 0.1, 1e6
SAVE = {"event": "checkpoint_saved", "bytes_raw": 32e6}


def write_trial(folder: Path, machines: int = 4, side: int = 128, slower: float = 1,
                sent: float = SENT, verdict: str | None = "balanced", sweep: int = 0) -> Path:
    steps = list(range(10, STEPS + 1, 10))
    events: list[dict[str, Any]] = [
        {"event": "run_started", "step": 0, "ranks": 2 * machines, "machines": machines},
        {"event": "checked", "step": 0, "lossy_uses": 3, "lossy_checkpoints": 1,
         "test_steps": 500, "has_sweep": sweep},
        {**SAVE, "step": 200, "checkpoint": "a", "bytes": 2e6, "error_energy": 1.0},
        {**SAVE, "step": STEPS, "checkpoint": "b", "bytes": 4e6, "error_energy": 1.0},
        {"event": "progress", "step": STEPS, "tolerance": 1e-3, "steps_done": steps,
         "link_bytes_per_s": machines * 50e6, "step_s_p50": [slower * STEP_S] * len(steps),
         "bytes_sent": [sent * n for n in steps], "bytes_raw": [4e7 * n for n in steps],
         "in_checks_s": 20, "in_steps_s": 1.1 * slower * STEP_S * STEPS, "in_saves_s": 2,
         "in_verdict_s": 50 if verdict == "twin" else 1}]
    if verdict:
        events += [{"event": "judged", "step": STEPS, "verdict": verdict},
                   {**SAVE, "step": STEPS, "checkpoint": "c", "bytes": 25e6, "error_energy": 0},
                   {"event": "run_finished", "step": STEPS}]
    folder.mkdir()
    (folder / "events.jsonl").write_text("".join(
        json.dumps({"time": 1e9 + n, "incarnation": 1, **event}) + "\n"
        for n, event in enumerate(events)))
    (folder / "summary.json").write_text(
        json.dumps({"grid": [side, side, 128], "precision": "float32"}))
    return folder


def run_plan(*words: object) -> "subprocess.CompletedProcess[str]":
    return subprocess.run(["sbx", "plan", *map(str, words)], capture_output=True, text=True,
                          timeout=120)


def plan(*words: object) -> Any:
    result = run_plan(*words, "--json")
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)


def test_more_steps_lengthen_only_what_grows_with_them(tmp_path: Path) -> None:
    longer = plan(write_trial(tmp_path / "a"), "--set=steps=4000",
                  "--set=checkpoint_every_steps=500")
    wanted = {"step_s": STEP_S, "steps_s": 440, "checks_s": 20, "verdict_s": 1, "saves_s": 8,
              "result_bytes": 25e6, "checkpoint_bytes": 32e6 * 7.3 / 32}
    assert {key: longer[key] for key in wanted} == pytest.approx(wanted) and not longer["doubts"]
    costly = plan(write_trial(tmp_path / "b", verdict="twin", sweep=1), "--set=steps=4000")
    assert (costly["verdict_s"], costly["checks_s"]) == pytest.approx((500, 20 * (0.2 + 8)))


def test_the_same_blocks_on_more_machines_take_what_the_trials_show(tmp_path: Path) -> None:
    few, more = write_trial(tmp_path / "a"), write_trial(tmp_path / "b", 16, 256, 1.2, 5 * SENT)
    larger = "--machines=256", "--set=grid=[1024,1024,128]"
    alone = plan(few, *larger)
    assert alone["step_s"] == pytest.approx(STEP_S, 1e-3) and "second trial" in alone["doubts"][0]
    assert alone["checkpoint_bytes"] == pytest.approx(64 * 4e6)
    assert plan(few, more, *larger)["step_s"] == pytest.approx(STEP_S * 1.2**3, 1e-2)


def test_a_trial_too_small_to_round_its_checkpoints_does_not_bind_the_run(tmp_path: Path) -> None:
    log = write_trial(tmp_path / "a") / "events.jsonl"
    text = log.read_text().replace('"error_energy": 1.0', '"error_energy": 0')
    log.write_text(text.replace('checkpoints": 1', 'checkpoints": 0')
                   .replace("32000000", "1000000"))
    larger = plan(tmp_path / "a", "--set=grid=[256,256,256]")
    assert larger["checkpoint_bytes"] == pytest.approx(8e6 * 7.3 / 32)
    assert "too small" in larger["doubts"][0]


def test_a_starved_link_sets_the_step(tmp_path: Path) -> None:
    assert plan(write_trial(tmp_path / "a"), "--link=0.1")["step_s"] == pytest.approx(
        SENT / 8 / 0.1e6, 1e-2)


def rewrite_progress(folder: Path, **columns: object) -> Path:
    log = folder / "events.jsonl"
    events = [json.loads(line) for line in log.read_text().splitlines()]
    log.write_text("".join(json.dumps(event | (columns if event["event"] == "progress" else {}))
                           + "\n" for event in events))
    return folder


def test_the_late_step_counts_both_steps_of_a_short_stretch(tmp_path: Path) -> None:
    # Of each four steps, one takes 0.1 s, two 0.2 and one 0.3.
    steps = list(range(2, STEPS + 1, 2))
    trial = rewrite_progress(
        write_trial(tmp_path / "a"), steps_done=steps, step_s_p50=[0.2, 0.1] * 100,
        step_s_max=[0.3, 0.2] * 100, bytes_sent=[SENT * n for n in steps],
        bytes_raw=[4e7 * n for n in steps])
    assert plan(trial)["step_s"] == pytest.approx(0.2)


def test_a_link_is_no_slower_than_the_quick_steps_have_shown(tmp_path: Path) -> None:
    trial = rewrite_progress(write_trial(tmp_path / "a"), link_bytes_per_s=SENT,
                             step_s_p50=[STEP_S, STEP_S, STEP_S, STEP_S / 2] * 10)
    faster = plan(trial, "--link=25")
    assert faster["step_s"] == pytest.approx(STEP_S * (1 - 0.5**3) ** (1 / 3), 1e-2)
    assert "leave out --link" in faster["doubts"][0]


def test_more_ranks_on_a_machine_are_quicker_only_with_cores(tmp_path: Path) -> None:
    trial = write_trial(tmp_path / "a")
    own, shared = plan(trial, "--ranks=16"), plan(trial, "--ranks=16", "--cores=2")
    assert own["step_s"] == pytest.approx(STEP_S / 2, 1e-2) and "--cores" in own["doubts"][0]
    assert shared["step_s"] == pytest.approx(STEP_S) and not shared["doubts"]


def test_a_trial_with_no_verdict_gets_a_long_one_and_a_note(tmp_path: Path) -> None:
    unproved = plan(write_trial(tmp_path / "a", verdict=None))
    assert unproved["verdict_s"] > STEPS * STEP_S and "did not pass" in unproved["doubts"][0]


@pytest.mark.parametrize("option, words", [
    ("--set=tolerance=1e-2", "another trial"), ("--arrays=3", "leave it out"),
    ("--set=steps=0", "steps"), ("--set=grid=[1,2]", "grid"), ("--link=nan", "--link"),
    ("--machines=0", "--machines"), ("--ranks=2", "at least"), ("absent", "absent")])
def test_bad_input_is_refused(tmp_path: Path, option: str, words: str) -> None:
    result = run_plan(write_trial(tmp_path / "a"), option)
    assert result.returncode == 64 and words in result.stderr


def test_events_that_are_no_trials_are_refused(tmp_path: Path) -> None:
    assert "--store" in run_plan(tmp_path).stderr
    log = write_trial(tmp_path / "a") / "events.jsonl"
    whole = log.read_text()
    for damaged in whole[:400], whole.replace('"bytes_sent"', '"x"'), whole.replace("0.1", '"a"'):
        log.write_text(damaged)
        assert run_plan(tmp_path / "a").returncode == 64


def test_a_real_trial_is_found_by_its_output_folder_and_predicts_itself(tmp_path: Path) -> None:
    subprocess.run(["sbx", "run", "--machines=2", "--ranks=2", "--store", tmp_path / "stores", "--",
                    "sbx-wave", BASIN, "--out", tmp_path / "out", "--set", "compress=always"],
                   check=True, timeout=300)
    (tmp_path / "out/summary.json").unlink()
    events = list(map(json.loads, (tmp_path / "stores/machine0/events.jsonl").open()))
    last = [event for event in events if event["event"] == "progress"][-1]
    itself = plan(tmp_path / "out")
    for phase in "checks", "steps", "looks", "audit", "verdict":
        assert itself[phase + "_s"] == pytest.approx(last[f"in_{phase}_s"], 0.25)
    saved = [event["bytes"] for event in events if event["event"] == "checkpoint_saved"]
    assert itself["result_bytes"] == saved[-1] and itself["checkpoint_bytes"] == max(saved[:-1])
    assert "48 x 32 x 40 cells" in run_plan(tmp_path / "stores").stdout
