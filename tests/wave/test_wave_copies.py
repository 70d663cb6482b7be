"""Machines with a disk each: their inputs must be alike, and one has the summary."""
import os
import shutil
import subprocess
from pathlib import Path

import h5py
import numpy as np
import pytest

from tests.support.mpirun import MPIEXEC
from tests.wave.solver import (ENVIRONMENT, exact_outputs, launch, refusal, rough_speeds,
                               small_shot, solve, start, summary, wait, write_run)
from tests.wave.test_wave_survey import write_survey

KEYS = small_shot(steps=20)


@pytest.fixture
def disks(tmp_path: Path) -> list[Path]:
    for name in "ab":
        (tmp_path / name).mkdir()
        write_run(tmp_path / name, KEYS)
    return [tmp_path / name for name in "ab"]


def start_on(disks: list[Path], *settings: str) -> subprocess.Popen[str]:
    command: list[str] = []
    for disk in disks:
        command += ["-n", "2", "-wdir", str(disk), "env", f"SBX_MACHINE={disk.name}", "sbx-wave",
                    "run.toml", "--out", "out", *(f"--set={each}" for each in settings), ":"]
    return launch(command[:-1])


def test_a_restart_keeps_the_run_file_that_its_job_began_with(tmp_path: Path) -> None:
    """The first start fails for a folder in the way. The file is edited, and the way cleared."""
    write_run(tmp_path, KEYS)
    (tmp_path / "out/traces.npy/in the way").mkdir(parents=True)
    script = ('"$@" && exit; rm -r out/traces.npy; sed -i "s/^steps = 20/steps = 7/" run.toml; '
              "exit 70")
    command = [MPIEXEC, "-n", "2", "sbx-wave", "run.toml", "--out", "out"]
    supervised = ["sbx", "supervise", "--", "sh", "-c", script, "sh", *command]
    for words, steps in (supervised, 20), (command, 7):
        subprocess.run(words, cwd=tmp_path, env=os.environ | ENVIRONMENT,
                       check=True, timeout=300)
        assert summary(tmp_path / "out")["steps"] == steps


def test_a_restart_reads_the_file_that_a_script_has_written_for_its_next_run(
        tmp_path: Path) -> None:
    write_run(tmp_path, KEYS)
    script = ('"$@" || exit; test -d first && exit; mv out first; '
              'sed -i "s/^steps = 20/steps = 7/" run.toml; exit 70')
    subprocess.run(["sbx", "supervise", "--", "sh", "-c", script, "sh", MPIEXEC, "-n", "2",
                    "sbx-wave", "run.toml", "--out", "out"], cwd=tmp_path,
                   env=os.environ | ENVIRONMENT, check=True, timeout=300)
    assert [summary(tmp_path / name)["steps"] for name in ("first", "out")] == [20, 7]


def restart_on(machine: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """As a launcher does, whose files for the job are in that folder."""
    monkeypatch.setenv("SBX_JOB", "job")
    monkeypatch.setenv("SBX_JOB_START", str(int(os.environ.get("SBX_JOB_START", 0)) + 1))
    monkeypatch.setenv("SBX_JOB_ROLL", str(machine / "roll"))


def fail_at_the_end(run: Path, out: Path, traces: Path) -> None:
    (traces / "in the way").mkdir(parents=True)
    wait(start(run, out, [1, 2]), 70)
    shutil.rmtree(traces)


@pytest.mark.parametrize("second", [0, 1], ids=["same machine", "spare"])
def test_a_restart_keeps_the_tables_and_the_wavelet(tmp_path: Path, disks: list[Path], second: int,
                                                    monkeypatch: pytest.MonkeyPatch) -> None:
    np.save(tmp_path / "w.npy", [0.0, 1, -2, 1])
    run = write_survey(tmp_path, steps=20, wavelet={"file": "w.npy", "interval_s": 0.003})
    whole, out = solve(run, tmp_path / "whole", [1]), tmp_path / "out"
    restart_on(disks[0], monkeypatch)
    fail_at_the_end(run, out, out / "shot_0003/traces.npy")
    np.save(tmp_path / "w.npy", [0.0, 5])
    (tmp_path / "shots.csv").write_text("shot,x_m,y_m,z_m\n99,1,2,3\n")
    (tmp_path / "receivers.csv").unlink()
    restart_on(disks[second], monkeypatch)
    solve(run, out, [2, 1])
    for shot in whole.glob("shot_*"):
        assert exact_outputs(out / shot.name) == exact_outputs(shot)


@pytest.mark.parametrize("edit", ["run file", "table"])
def test_spares_with_disks_of_their_own_find_the_inputs_in_the_archive(
        tmp_path: Path, disks: list[Path], monkeypatch: pytest.MonkeyPatch, edit: str) -> None:
    run = write_survey(tmp_path, steps=20, checkpoint_every_s=600, archive="archive")
    out = tmp_path / "out"
    whole = solve(run, tmp_path / "whole", [1], archive="")
    restart_on(disks[0], monkeypatch)
    fail_at_the_end(run, out, out / "shot_0003/traces.npy")
    shutil.rmtree(out)
    if edit == "table":
        (tmp_path / "shots.csv").write_text("shot,x_m,y_m,z_m\n99,1,2,3\n")
    else:
        run.write_text(run.read_text().replace("steps = 20", "steps = 7"))
    restart_on(disks[1], monkeypatch)
    solve(run, out, [2, 1])
    for shot in whole.glob("shot_*"):
        assert exact_outputs(out / shot.name) == exact_outputs(shot)
    assert not (tmp_path / "archive/.inputs").exists()


def test_spares_with_no_copy_refuse_an_edited_run_file(tmp_path: Path, disks: list[Path],
                                                       monkeypatch: pytest.MonkeyPatch) -> None:
    keys, out = KEYS | {"checkpoint_every_s": 600}, tmp_path / "out"
    restart_on(disks[0], monkeypatch)
    fail_at_the_end(write_run(tmp_path, keys), out, out / "traces.npy")
    (out / ".inputs").unlink(missing_ok=True)
    restart_on(disks[1], monkeypatch)
    edited = write_run(tmp_path, keys | {"steps": 30})
    assert "has changed since this job began" in refusal(start(edited, out, [1, 2]))


def test_a_run_file_may_be_missing_on_a_machine_but_not_differ(disks: list[Path]) -> None:
    write_run(disks[1], {**KEYS, "tolerance": 0.05})
    assert "run.toml differs between the machines of ranks 0 and 2" in refusal(start_on(disks))
    (disks[1] / "run.toml").write_text("# A comment\n" + (disks[0] / "run.toml").read_text())
    wait(start_on(disks))
    (disks[1] / "run.toml").unlink()
    wait(start_on(disks))


@pytest.mark.parametrize("way", ["link", "virtual", "storage"])
def test_a_file_that_the_model_refers_to_is_compared(disks: list[Path], way: str) -> None:
    speeds = rough_speeds(KEYS["grid"])
    other = "speeds.bin" if way == "storage" else "speeds.h5"
    with h5py.File(disks[0] / "model.h5", "w") as file:
        if way == "link":
            file["vp"] = h5py.ExternalLink(other, "vp")
        elif way == "storage":
            file.create_dataset("vp", speeds.shape, "f4",
                                external=[(other, 0, speeds.nbytes), ("unused.bin", 0, 100)])
        else:
            layout = h5py.VirtualLayout(speeds.shape, "f4")
            layout[:] = h5py.VirtualSource(other, "vp", shape=speeds.shape)
            file.create_virtual_dataset("vp", layout)
    for disk, change in zip(disks, (0, 1)):
        (speeds + change).tofile(disk / "speeds.bin")
        with h5py.File(disk / "speeds.h5", "w") as file:
            file["vp"] = speeds + change
    (disks[1] / "model.h5").write_bytes((disks[0] / "model.h5").read_bytes())
    model = 'model={file = "model.h5", dataset = "vp", z_starts_at = "top"}'
    assert f"{other} differs between the machines" in refusal(start_on(disks, model))
    (disks[1] / other).write_bytes((disks[0] / other).read_bytes())
    wait(start_on(disks, model))


def test_a_machine_that_is_no_longer_the_first_sets_its_summary_aside(disks: list[Path]) -> None:
    saving = "checkpoint_every_steps=10", "checkpoint_copies=2"
    wait(start_on(disks, *saving))
    wait(start_on(disks[::-1], *saving, "steps=30"))
    old, new = (disk / "out" for disk in disks)
    assert not (old / "summary.json").exists() and (old / "UNFINISHED.txt").exists()
    assert (summary(old / "superseded")["steps"], summary(new)["steps"]) == (20, 30)


def test_a_wall_time_limit_needs_no_checkpoint_interval(disks: list[Path]) -> None:
    settings = "checkpoint_copies=2", "snapshot_every_steps=1000000", "steps=10000000"
    assert "stopped" in refusal(start_on(disks, *settings, "wall_time_limit_s=0.001"), 75)


def test_a_full_disk_is_the_machines_fault_and_no_bad_input(disks: list[Path]) -> None:
    out = disks[0] / "out"
    out.mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "nr_inodes=1", "none", out]).returncode != 0:
        pytest.skip("needs root")
    try:
        assert "No space left" in refusal(start_on(disks), 70)
    finally:
        subprocess.run(["umount", "--lazy", out], check=True)
