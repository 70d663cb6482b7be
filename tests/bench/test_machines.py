"""The records of a run on separate machines."""
import json
import subprocess
import sys
from pathlib import Path

from bench.machines.__main__ import stage_tables
from bench.rig import BUILD
from bench.scaling import box


def module(*words: object) -> "subprocess.CompletedProcess[str]":
    return subprocess.run([sys.executable, "-m", *map(str, words)], cwd=Path(__file__).parents[2],
                          stdout=subprocess.PIPE, text=True)


def test_a_record_gives_the_run_s_history_and_judges_its_answer(tmp_path: Path) -> None:
    (tmp_path / "box.toml").write_text(box([1, 1, 1]))
    (tmp_path / "gathered/a").mkdir(parents=True)
    for name, dt_s in ("right", 0.001388), ("wrong", 0.00138):
        folder = tmp_path / name
        module("bench.machines.record", folder, tmp_path / f"gathered/a/{name}.tar.xz",
               BUILD / "bin/sbx", "run", "--machines=2", "--ranks=2", "--store", folder / "store",
               "--", BUILD / "bin/sbx-wave", tmp_path / "box.toml", "--out", folder / "out",
               "--set=steps=100", "--set=compress=off", f"--set=dt_s={dt_s}").check_returncode()
        read = module("bench.machines", tmp_path / "gathered", f"{name}.tar.xz",
                      tmp_path / f"{name}-unpacked", "--reference", tmp_path / "right/out")
        assert "finished 100 steps" in read.stdout and "errors over their limits" in read.stdout
        assert read.returncode == (name == "wrong")


def test_the_stages_leave_out_the_ranks_of_earlier_starts(tmp_path: Path) -> None:
    def rank(last_step: int, work: int) -> dict[str, list[int]]:
        return {"step": [last_step], "bytes_raw": [5000], "bytes_sent": [500], "encode": [work],
                "wait": [1000 - work]}

    for machine, work in enumerate([100, 200, 600]):
        (tmp_path / str(machine)).mkdir()
        (tmp_path / f"{machine}/late-stages.json").write_text(
            json.dumps({"0": rank(399, work), "1": rank(399, 50), "7": rank(120, 900)}))
    [table] = stage_tables(tmp_path, last_step=400, rate_mb_s=25)
    rows = [[cell.strip() for cell in line.strip("|").split("|")] for line in table.splitlines()]
    assert ["**Work and transport**", "15.0", "25.0", "65.0"] in rows
    assert ["bytes_sent on the link", "40.0", "40.0", "40.0"] in rows
