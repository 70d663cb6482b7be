"""The records of a run on separate machines."""
import json
import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from bench.machines import remedies, starts
from bench.machines.__main__ import stage_table
from bench.machines.counters import TICKS
from bench.machines.flow import Design, Times, play
from bench.machines.phases import Machines, Phase, phase_table
from bench.machines.record import last_steps
from bench.rig import BUILD
from bench.scaling import box


def module(*words: object) -> "subprocess.CompletedProcess[str]":
    return subprocess.run([sys.executable, "-m", *map(str, words)], cwd=Path(__file__).parents[2],
                          stdout=subprocess.PIPE, text=True)


def cells(table: str) -> list[list[str]]:
    return [[cell.strip() for cell in line.strip("|").split("|")] for line in table.splitlines()]


def test_a_record_gives_the_run_s_history_and_judges_its_answer(tmp_path: Path) -> None:
    (tmp_path / "box.toml").write_text(box([1, 1, 1]))
    (tmp_path / "gathered/a").mkdir(parents=True)
    for name, dt_s in ("reference", 0.001388), ("right", 0.001388), ("wrong", 0.00138):
        folder = tmp_path / name
        module("bench.machines.record", folder, tmp_path / f"gathered/a/{name}.tar.xz",
               BUILD / "bin/sbx", "run", "--machines=2", "--ranks=2", "--store", folder / "store",
               "--", BUILD / "bin/sbx-wave", tmp_path / "box.toml", "--out", folder / "out",
               "--set=steps=100", "--set=compress=off", f"--set=dt_s={dt_s}",
               "--set=snapshot_every_steps=100",
               f"--set=snapshot_file_limit_gb={1 if name == 'reference' else 1e-3}",
               ).check_returncode()
        if name == "reference":
            continue
        read = module("bench.machines", tmp_path / "gathered", f"{name}.tar.xz",
                      tmp_path / f"{name}-unpacked", "--reference", tmp_path / "reference/out")
        assert "finished 100 steps" in read.stdout and "errors over their limits" in read.stdout
        assert ("state 100 0.000" in read.stdout) == (name == "right")
        assert "Late plain steps" in read.stdout
        assert read.returncode == (name == "wrong")


def test_the_steps_of_each_start_are_summed_over_its_ranks(tmp_path: Path) -> None:
    logs = ("b", 7, 10, 0.09), ("a", 0, 50, 0.01), ("a", 1, 50, 0.005)
    for start, rank, start_s, encode_s in logs:
        (tmp_path / "stages" / start).mkdir(parents=True, exist_ok=True)
        (tmp_path / f"stages/{start}/stages-{rank}.csv").write_text(
            "step,machine,time_s,cpu_s,bytes_raw,bytes_sent,encode,wait\n" + "".join(
                f"{step},a,{start_s + step},{step / 10},5000000,500000,{encode_s},0.5\n"
                for step in (1, 2, 3)))
        os.utime(tmp_path / "stages" / start, (start_s, start_s))
    both = last_steps(tmp_path)
    assert both["time_s"] == [11000, 1000, 1000, 38000, 1000, 1000]
    (tmp_path / "steps.json").write_text(json.dumps(both))
    (tmp_path / "milestones.jsonl").write_text('{"event": "checkpoint_begun", "time": 52.5}\n')
    assert cells(starts.table(tmp_path, [30]))[-1] == ["1", "21.0", "3", "1000", "1.0"]
    steps = {name: np.array([column[3:]]) for name, column in both.items()}
    rows = cells(stage_table(steps, rate_mb_s=25))
    assert ["**Work and transport**", "15.0", "15.0", "15.0"] in rows
    assert ["CPU time", "200.0", "200.0", "200.0"] in rows
    assert ["bytes_sent on the link", "40.0", "40.0", "40.0"] in rows


def test_idle_time_is_put_down_to_its_cause(tmp_path: Path) -> None:
    # In three seconds: nobody is busy; machine 0 computes; machine 1 fills its link.
    for machine in 0, 1:
        busy = [0, 0, 0, 50, 50, 0, 0, 0] if machine == 0 else [0] * 8
        counters = dict.fromkeys((*TICKS, "received", "sent"), [0] * 8) | {
            "time": [0] + [50] * 7, "user": busy, "ranks": busy, "idle": [50 - b for b in busy],
            "sent": [0] * 5 + [12500 * machine] * 2 + [0]}
        (tmp_path / str(machine)).mkdir()
        (tmp_path / f"{machine}/counters.json").write_text(json.dumps(counters))
        (tmp_path / f"{machine}/steps.json").write_text(
            '{"step": [1], "time_s": [3000], "first": [1]}')
    spans = [Phase(str(second), [(second, second + 1)], []) for second in range(3)]
    head, _, *rows = cells(phase_table(Machines(tmp_path, rate_mb_s=25), spans))
    shares = [{name: cell for name, cell in zip(head, row) if name.endswith("%") and cell != "0"}
              for row in rows]
    assert shares == [{"Waiting: round trips, %": "100"},
                      {"Computing, %": "50", "Waiting: busier machines, %": "50"},
                      {"Waiting: own link, %": "50", "Waiting: busier machines, %": "50"}]


def test_the_replay_s_step_is_the_slow_machine_s_until_that_gets_less_to_do() -> None:
    slowness = np.ones((40, 4, 4))
    slowness[:, 1, 2] = 2
    times = Times(home=20 * slowness, owner=60 * slowness, hub=30 * slowness)

    def step_ms(of: Times) -> float:
        return float(play(of, Design(hop_ms=0, link_ms=0, sum_ms=0))[0][-1])

    assert step_ms(times) == pytest.approx(220)
    assert step_ms(remedies.dealt(times, remedies.Deal(8, 16, 1, 1.5))) == pytest.approx(160)
    assert step_ms(remedies.with_spares(times, slowness[0], 1)[0]) == pytest.approx(110)
    assert 110 < step_ms(remedies.fitted(times, slowness[0])) < 160
