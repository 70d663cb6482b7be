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
from tests.wave.solver import BAD_INPUT, small_shot, solve, summary, write_run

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
    last = 130 + summary(restarted)["steps_given_up"]
    assert sections["timeline"].count(": restored") == 1
    assert sections["timeline"].count(f"step {last}: checkpoint saved") == 1


def test_a_run_with_a_block_tolerance_says_so_after_it_is_dropped(tmp_path: Path) -> None:
    run = write_run(tmp_path, small_shot(compress="always", checkpoint_every_steps=40,
                                         checkpoint_copies=2, budget_steps=130))
    for steps, block_tolerance in (60, 1e-4), (130, 0.0):
        out = solve(run, tmp_path / "out", [2, 1], steps=steps, block_tolerance=block_tolerance)
        assert (summary(out)["verdict"], summary(out)["error_estimate"]) == ("unbounded", None)
        assert report(out).returncode == 0
        assert "no budget" in shown(out / "report.html", "The whole run has no bound")["budget"]


@needs_open_mpi
def test_a_client_of_the_library_gets_the_page_from_its_stores(tmp_path: Path) -> None:
    (tmp_path / "summary.json").write_text('{"the client": "has its own"}')
    for steps in (90, 150):
        traced(tmp_path, receivers=NEAR, steps=steps, options={"steps": 150})
    assert report(tmp_path).returncode == 0
    sections = shown(tmp_path / "report.html")
    assert sections.keys() == {"gather", "energy", "budget", "ratio", "steps", "timeline"}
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
