"""Holds a real run against promises 3 and 4 from outside, by the record under SBX_HISTORY."""
import json
from collections import defaultdict
from pathlib import Path
from typing import Any

import numpy as np
import pytest

from tests.checkpoint.folders import start
from tests.faults.checker.blocks import check_blocks
from tests.faults.checker.verdict import Verdict
from tests.wave import solver

STEPS = 60
RANKS = [2, 1, 2]
Line = dict[str, Any]


def record(folder: Path, monkeypatch: pytest.MonkeyPatch, **keys: object) -> list[Line]:
    monkeypatch.setenv("SBX_HISTORY", str(folder / "history"))
    monkeypatch.setenv("SBX_HISTORY_VALUES", "7")
    run_file = solver.write_run(folder, solver.small_shot(steps=STEPS, layout="slabs", **keys))
    solver.solve(run_file, folder / "out", RANKS)
    return lines_in(folder)


def lines_in(folder: Path) -> list[Line]:
    return [json.loads(text) | {"file": path.with_suffix(".values")}
            for path in (folder / "history").glob("*.jsonl")
            for text in path.read_text().splitlines()]


def values_of(line: Line) -> solver.Array:
    return np.fromfile(line["file"], f"<f{line['value_bytes']}", np.prod(line["extent"]),
                       offset=line["offset"]).astype(np.float64)


@pytest.mark.parametrize("compress", ["always", "auto", "off"])
def test_every_exchange_delivers_what_it_sent(
        tmp_path: Path, monkeypatch: pytest.MonkeyPatch, compress: str) -> None:
    exchanges = defaultdict(list)
    for line in record(tmp_path, monkeypatch, compress=compress):
        if line["event"] == "finished":
            exchanges[line["plan"], line["sequence"]].append(line)

    # The checks on the solver and its energy make exchanges too.
    assert len(exchanges) >= 2 * STEPS
    assert all(n == 0 or (plan, n - 1) in exchanges for plan, n in exchanges)
    for lines in exchanges.values():
        assert sorted(line["rank"] for line in lines) == list(range(sum(RANKS)))
        for sent, delivered in ("sent", "delivered"), ("sent_digest", "delivered_digest"):
            assert sum(line[sent] for line in lines) > 0
            assert sum(line[sent] - line[delivered] for line in lines) % 2**64 == 0


def test_every_block_arrives_within_its_declared_bound(
        tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    ends: dict[str, dict[tuple[int, ...], Line]] = {"sent": {}, "delivered": {}}
    for line in record(tmp_path, monkeypatch, compress="always"):
        if line["event"] in ends:
            key = tuple(line[name] for name in ("plan", "sequence", "sender", "receiver", "chunk"))
            ends[line["event"]][key] = line

    assert ends["sent"].keys() == ends["delivered"].keys()
    assert any(line["coding"] == "lossy" for line in ends["sent"].values())
    for key, sent in ends["sent"].items():
        delivered = ends["delivered"][key]
        assert delivered["checksum"] == sent["checksum"]
        error = values_of(delivered) - values_of(sent)
        assert np.sqrt(np.mean(error**2)) <= delivered["bound_rms"]


@pytest.fixture
def rolling(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> list[Line]:
    """Windows of each plan, of which the end may cut the last short, and a sample of the blocks."""
    monkeypatch.setenv("SBX_HISTORY_WINDOW", "25")
    monkeypatch.setenv("SBX_HISTORY_SAMPLE", "4")
    return record(tmp_path, monkeypatch, compress="always")


def judge(lines: list[Line]) -> Verdict:
    """Puts the lines back into their files, and checks those."""
    files = {line["file"] for line in lines}
    for file in files:
        file.with_suffix(".jsonl").write_text(
            "".join(json.dumps(line, default=str) + "\n" for line in lines if line["file"] == file))
    check_blocks([file.with_suffix(".jsonl") for file in files], [], verdict := Verdict())
    return verdict


def test_rolling_digests_cover_every_exchange(rolling: list[Line]) -> None:
    verdict = judge(rolling)
    assert not verdict.violations
    finished = [line for line in rolling if line["event"] == "finished"]
    counts = [1 + max(line["sequence"] for line in finished if line["plan"] == plan)
              for plan in {line["plan"] for line in finished}]
    assert verdict.counts["exchanges"] == sum(counts) >= 2 * STEPS
    assert len(finished) == sum(len(range(0, count, 25)) for count in counts) * sum(RANKS)
    blocks = sum(len(range(0, count, 7)) for count in counts) * sum(RANKS) * (sum(RANKS) - 1)
    assert blocks / 8 < verdict.counts["blocks by value"] < blocks / 2


def test_a_doctored_window_is_caught(rolling: list[Line]) -> None:
    def findings(event: str, change: Line | None) -> str:
        at = next(i for i, line in enumerate(rolling)
                  if line["event"] == event and line["sequence"] > 25)
        instead = [rolling[at] | change] if change else []
        return str(judge([*rolling[:at], *instead, *rolling[at + 1:]]).violations)

    assert "delivered what was not sent" in findings("finished", {"delivered_digest": 7})
    assert "is at exchange" in findings("finished", {"exchanges": 24})
    assert "is at exchange" in findings("finished", None)
    assert "is at exchange" in findings("delivered", {"sequence": 7})
    assert "is missing from an exchange that finished" in findings("delivered", None)


def test_the_rest_is_checked_without_a_lost_machine_s_record(rolling: list[Line]) -> None:
    lost = next(line["file"] for line in rolling if line.get("rank") == 2)
    rest = [line for line in rolling if line["file"] != lost]
    verdict = judge(rest)
    assert not verdict.violations and not verdict.counts["exchanges"]
    assert verdict.counts["exchanges of some ranks"] >= 2 * STEPS
    of_first = next(line for line in rest if line.get("rank") == 0 and line["sent"])
    of_first["net"][16 * 4 // sum(RANKS)] += 1
    assert "delivered what was not sent" in str(judge(rest).violations)


@pytest.mark.parametrize("name", ["SBX_COMBINE", "SBX_HISTORY_VALUES"])
def test_a_mistyped_switch_is_refused(tmp_path: Path, monkeypatch: pytest.MonkeyPatch,
                                      name: str) -> None:
    monkeypatch.setenv("SBX_HISTORY", str(tmp_path / "history"))
    monkeypatch.setenv(name, "yes")
    run_file = solver.write_run(tmp_path, solver.small_shot(steps=STEPS, layout="slabs"))
    assert name in solver.refusal(solver.start(run_file, tmp_path / "out", [1, 1]))


def test_blocks_keep_their_cap_as_a_standing_wave_passes_through_zero(
        tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("SBX_HISTORY", str(tmp_path / "history"))
    monkeypatch.setenv("SBX_HISTORY_VALUES", "1")
    start("""
    grid, box = (32, 16, 16), ((16 * comm.rank, 0, 0), (16, 16, 16))
    u = np.sin(np.pi / 16 * (np.indices(box[1])[0] + box[0][0])) + np.zeros(box[1])
    v, force = 0 * u, 0 * u
    with sbx.exit_on_error(), open_run("out", 100, compress="always") as run:
        laplacian = run.plan_fft(float, grid, (1, 1, 1), box).plan_laplacian()
        def advance(_):
            laplacian.apply(u, force)
            v[...] += 0.1 * force
            u[...] += v
        def energy():
            laplacian.apply(u, force)
            return float(np.sum(v * v / 0.1 - (u - v) * force))
        run.protect_field("u", u, grid, box)
        run.protect_field("v", v, grid, box)
        run.solve(advance=advance, energy=energy)""", tmp_path)
    blocks = defaultdict(list)
    for line in lines_in(tmp_path):
        if line["event"] == "sent" and line["extent"][0] == 16:
            blocks[line["plan"], line["sequence"]].append(line)
    shares = []
    for lines in blocks.values():
        squares = np.concatenate([values_of(line) for line in lines]) ** 2
        if squares.max() > 0.1 * squares.sum():  # Or else it is a test state's noise.
            shares.append(max(line["bound_rms"] for line in lines) / np.sqrt(squares.mean()))
    assert len(shares) >= 100 and max(shares) <= 2.001e-4
    assert sum(share > 1e-5 for share in shares) >= 90
