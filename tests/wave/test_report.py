"""`sbx report`, as a real browser shows it."""
import html
import json
import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from tests.accuracy.test_traces import NEAR, solve as traced
from tests.support.mpirun import needs_open_mpi
from tests.wave.solver import BAD_INPUT, Keys, small_shot, solve, start, summary, write_run
from tests.wave.test_wave_survey import write_survey

HOSTILE = "<script>document.body.remove()</script><!--"


def report(*arguments: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run(["sbx", "report", *map(str, arguments)], capture_output=True, text=True)


def shown(page: Path, warning: str = "") -> dict[str, str]:
    """The markup of each section, once the page's script has run."""
    if not shutil.which("chromium"):
        pytest.skip("no chromium")
    flags = ["--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync",
             "--disable-background-networking", "--disable-component-update",
             f"--user-data-dir={page.parent / 'browser'}", "--enable-logging=stderr", "--dump-dom"]
    if os.geteuid() == 0:
        flags.append("--no-sandbox")
    browser = subprocess.run(["chromium", *flags, page.as_uri()], capture_output=True, text=True,
                             timeout=120, check=True)
    assert "Uncaught" not in browser.stderr
    assert warning in browser.stdout.partition("</header>")[0]
    sections = dict(re.findall(r'<section id="(\w+)"(.*?)</section>', browser.stdout, re.DOTALL))
    assert not re.search("NaN|undefined|Infinity", re.sub('href="[^"]*"', "", str(sections)))
    return sections


@pytest.fixture(scope="module")
def restarted(tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder = tmp_path_factory.mktemp("restarted")
    run = write_run(folder, small_shot(compress="always", checkpoint_every_steps=40,
                                       checkpoint_copies=2, budget_steps=130))
    solve(run, folder / "out", [2, 1], steps=60)
    return solve(run, folder / "out", [2, 1])


def test_the_page_shows_the_whole_run(restarted: Path) -> None:
    assert report(restarted).stdout == f"{restarted}/report.html\n"
    assert not re.search(r'(src|href)="|url\(|@import', (restarted / "report.html").read_text())
    sections = shown(restarted / "report.html")
    assert sections["gather"].count("<polyline") == 4
    assert "<image" in sections["slice"]
    for name in ("energy", "budget", "ratio", "steps"):
        assert "<polyline" in sections[name]
    assert sections["ranks"].count("<tr>") == 1 + 3
    for phase in ("checks", "steps", "looks", "checkpoints", "verdict", "last save"):
        assert f"<td>{phase}</td>" in sections["time"]
    assert "is an estimate" in sections["gain"]
    last = 130 + summary(restarted)["steps_given_up"]
    assert sections["timeline"].count(": restored") == 1
    assert sections["timeline"].count(f"step {last}: checkpoint saved") == 1


def test_a_run_with_a_block_tolerance_says_so_until_it_starts_over(tmp_path: Path) -> None:
    run = write_run(tmp_path, small_shot(compress="always", checkpoint_every_steps=40,
                                         checkpoint_copies=2, budget_steps=130))
    out = solve(run, tmp_path / "out", [2, 1], steps=60, block_tolerance=1e-4)
    assert (summary(out)["verdict"], summary(out)["error_estimate"]) == ("unbounded", None)
    assert report(out).returncode == 0
    assert "no budget" in shown(out / "report.html", "The whole run has no bound")["budget"]

    bounded = summary(solve(run, out, [2, 1], steps=130, block_tolerance=0.0))
    assert (bounded["verdict"], bounded["steps_given_up"]) == ("balanced", 60)
    assert report(out).returncode == 0
    assert "The whole run has no bound" not in (out / "report.html").read_text()


@needs_open_mpi
def test_a_client_of_the_library_gets_the_page_from_its_stores(tmp_path: Path) -> None:
    (tmp_path / "summary.json").write_text('{"the client": "has its own"}')
    for steps in (90, 150):
        traced(tmp_path, receivers=NEAR, steps=steps, options={"steps": 150})
    assert report(tmp_path).returncode == 0
    sections = shown(tmp_path / "report.html")
    assert sections.keys() == {"time", "gain", "gather", "energy", "budget", "ratio", "steps",
                               "timeline"}
    assert sections["gather"].count("<polyline") == len(NEAR)
    for name in ("energy", "budget", "ratio", "steps"):
        assert sections[name].count(",") > 20
    assert "step 90: restored" in sections["timeline"]


def test_a_failed_run_shows_its_events_as_text(tmp_path: Path) -> None:
    (tmp_path / "stores/a").mkdir(parents=True)
    (tmp_path / "out").mkdir()
    event = {"time": 1e9, "event": "run_halted", "step": 7, "incarnation": 1, "reason": HOSTILE}
    (tmp_path / "stores/a/events.jsonl").write_text(json.dumps(event) + '\n{"time": 1')
    report(tmp_path / "out", "--store", tmp_path / "stores", "-o", tmp_path / "page.html")
    assert html.escape(HOSTILE) in shown(tmp_path / "page.html")["timeline"]


def test_a_run_that_goes_on_shows_its_gain_its_end_and_its_slow_machines(tmp_path: Path) -> None:
    progress = {
        "event": "progress", "phase": "steps", "last_step": 500, "budget_steps": 500, "left_s": 90,
        "tolerance": 1e-3, "error_estimate": 1e-5, "restarts": 1, "link_bytes_per_s": 1e8,
        "steps_done": [100.0], "energy": [1], "budget_used": [0.1], "bytes_raw": [1e10],
        "bytes_sent": [5e8], "step_s_p50": [0.2], "step_s_max": [0.3], "step_s": 0.2,
        "in_start_s": 1, "in_checks_s": 5, "in_steps_s": 10, "why_raw": HOSTILE}
    timed = {"event": "machines_timed", "median_s": 0.1, "slow_machines": [HOSTILE, "b"],
             "slow_s": [0.19, 0.11]}
    events: list[tuple[int, int, Keys]] = [
        (0, 1, {"event": "run_started"}), (16, 1, progress), (23, 2, {"event": "run_started"}),
        (30, 2, timed), (39, 2, progress)]
    (tmp_path / "a").mkdir()
    (tmp_path / "a/events.jsonl").write_text("".join(
        json.dumps({"time": 4e9 + time, "incarnation": number, "step": 100} | event) + "\n"
        for time, number, event in events))
    assert report(tmp_path).returncode == 0
    sections = shown(tmp_path / "report.html", html.escape(HOSTILE))
    assert "saves about 70 s" in sections["gain"]
    assert "<td>stops and restarts</td><td>7 s</td>" in sections["time"]
    assert f"<td>{html.escape(HOSTILE)}</td><td>190 ms</td><td>1.90×</td>" in sections["machines"]
    status = " ".join(subprocess.check_output(["sbx", "status", tmp_path], text=True).split())
    for words in ("ratio 20.00", "phase steps", "rate 200.00 ms a step", "time left 0:01:30"):
        assert words in status


def test_a_survey_has_one_page(tmp_path: Path) -> None:
    run = write_survey(tmp_path, compress="always", checkpoint_every_steps=50, checkpoint_copies=2)
    out = solve(run, tmp_path / "out", [1, 1])
    for begun_only in False, True:
        if begun_only:
            (out / "survey.json").unlink()
        assert report(out).returncode == 0
        sections = shown(out / "report.html", "3 shots begun")
        assert sections.keys() == {"time", "gain", "shots"}
        assert re.findall(r"shot_0*(\d+)</td><td>finished", sections["shots"]) == ["3", "7", "12"]
        assert "<td>checks</td>" in sections["time"]


def test_auto_says_why_it_stays_exact(tmp_path: Path) -> None:
    process = start(write_run(tmp_path, small_shot(compress="auto")), tmp_path / "out", [2])
    log = process.communicate(timeout=300)[0]
    assert log.count("raw for now, since nothing crosses between machines") == 1


def test_an_empty_run_still_gets_a_page(tmp_path: Path) -> None:
    run = write_run(tmp_path, small_shot(sources=[], receivers_m=[], steps=1))
    out = solve(run, tmp_path / "out", [1])
    report(out)
    assert "No traces were recorded" in shown(out / "report.html")["gather"]


@pytest.mark.parametrize("name", ["summary.json", "traces.npy", "slice.npy"])
def test_a_cut_off_result_is_named(restarted: Path, tmp_path: Path, name: str) -> None:
    out = tmp_path / "out"
    shutil.copytree(restarted, out, ignore=shutil.ignore_patterns("browser"))
    os.truncate(out / name, 200)
    result = report(out)
    assert (result.returncode, name in result.stderr) == (BAD_INPUT, True)


def test_a_folder_with_no_run_is_refused(tmp_path: Path) -> None:
    assert "has no summary.json and no events" in report(tmp_path).stderr
    assert "is not a folder" in report(tmp_path / "missing").stderr
