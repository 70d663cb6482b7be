"""Seeded jobs of several stages, through seeded faults, moves and edits, against unbroken ones.

The user only does what a refusal asks for, and truthfully. GENERATED_JOBS sets the number of seeds.
"""
import json
import os
import random
import shutil
from pathlib import Path
from typing import Any

import pytest

from tests.support.mpirun import PYTHON, Result, declared, mpirun, needs_open_mpi

pytestmark = needs_open_mpi
PROGRAM = Path(__file__).with_name("generated_job.py")
MOST_COMMANDS = 12


def generate(draw: random.Random) -> dict[str, Any]:
    stages = [{"name": name, "version": 0, "steps": draw.randrange(4, 12),
               "source": draw.randrange(1, 9), "compress": draw.choice(("off", "auto")),
               "way": draw.choice(("none", "state", "source", "frames", "kept", "memory")),
               "makes": draw.choice(("nothing", "image", "bytes", "frames")),
               "saves": draw.random() < 0.85, "is_independent": draw.random() < 0.3,
               "is_tested": draw.random() < 0.7} for name in "abcd"[:draw.randrange(2, 5)]]
    return {"stages": stages, "root": "out", "fault": [], "is_named": draw.random() < 0.5,
            "has_shared_stores": draw.random() < 0.7}


class User:
    def __init__(self, seed: int, site: Path) -> None:
        self.draw, self.site = random.Random(seed), site
        self.job = generate(self.draw)
        self.machines, self.jobs, self.starts = 2, 1, 0
        self.words = {"SBX_FOLDER": "", "SBX_UPSTREAM": ""}
        self.true_folder, self.has_edited = "", False
        self.log = [f"seed {seed}: {self.job}"]

    def start(self, site: Path) -> Result:
        self.starts += 1
        with declared(**self.words, SBX_JOB=f"job{self.jobs}", SBX_JOB_START=str(self.starts)):
            return mpirun([PYTHON, PROGRAM, site, json.dumps(self.job)], [self.machines], None)

    def stage(self, name: str = "") -> dict[str, Any]:
        stages: list[dict[str, Any]] = self.job["stages"]
        return next(one for one in stages if one["name"] == name) if name else self.draw.choice(
            stages)

    def answer(self, refusal: str) -> None:
        assert self.jobs > 1, "a launcher's restart was refused"
        if "SBX_FOLDER=" in refusal:
            assert self.true_folder and not self.words["SBX_FOLDER"]
            self.words["SBX_FOLDER"] = self.true_folder
        elif "SBX_UPSTREAM=" in refusal:
            assert not self.words["SBX_UPSTREAM"]
            self.words["SBX_UPSTREAM"] = "redo" if self.has_edited else "keep"
        else:
            assert self.has_edited and "another problem" in refusal
            self.stage((self.site / "at").read_text())["version"] += 1

    def give(self, fault: list[object]) -> None:
        """Gives the command until the fault has come, or the job has ended."""
        self.job["fault"] = fault
        for _ in range(MOST_COMMANDS):
            result = self.start(self.site)
            self.log.append(f"{self.words} {fault}: {result.returncode}\n{result.stderr}")
            if result.returncode == 64:
                self.answer(result.stderr)
            elif result.returncode == 0 or fault:
                assert result.returncode in (0, 75, 137, 138)  # With no saves, a stop kills too.
                self.has_edited &= result.returncode != 0
                return
            else:
                assert result.returncode == 75
        pytest.fail("the job does not end")

    def begin_next_job(self) -> None:
        self.jobs, self.starts = self.jobs + 1, 0
        self.words["SBX_UPSTREAM"] = ""
        old, new = self.site / self.job["root"], self.site / f"out{self.jobs}"
        change = self.draw.choice(("none", "extend", "correct", "add", "move", "copy", "chain"))
        self.log.append(change)
        if change in ("extend", "correct", "add"):
            self.has_edited = True
            stage = self.stage()
            if change == "extend":
                stage["steps"] += 2
            elif change == "correct":
                stage.update(source=stage["source"] + 1, version=stage["version"] + 1)
            else:
                stages = self.job["stages"]
                stages.insert(stages.index(stage), stage | {"name": f"new{self.jobs}"})
        elif change != "none" and (change != "chain" or self.job["is_named"]):
            if change == "copy":
                shutil.copytree(old, new)
            if change == "move":
                old.rename(new)
            self.job["root"], self.words["SBX_FOLDER"] = new.name, ""
            self.true_folder = "copied" if change == "copy" else "moved"

    def play(self) -> None:
        for _ in range(self.draw.randrange(2, 5)):
            stage = self.stage()
            fault = self.draw.choice(("SIGKILL", "SIGUSR1", ""))
            self.give([stage["name"], self.draw.randrange(1, stage["steps"]), fault] * bool(fault))
            self.machines = max(self.machines, self.draw.choice((2, 2, 3)))
            if self.draw.random() < 0.7:
                self.begin_next_job()
        self.give([])


@pytest.mark.parametrize("seed", range(int(os.environ.get("GENERATED_JOBS", 6))))
def test_a_job_ends_as_an_unbroken_one(seed: int, tmp_path: Path) -> None:
    broken, whole = tmp_path / "broken", tmp_path / "whole"
    for site in broken, whole:
        site.mkdir()
    user = User(seed, broken)
    try:
        user.play()
    finally:
        print(*user.log, sep="\n")
    assert user.start(whole).returncode == 0
    assert (broken / "results.json").read_text() == (whole / "results.json").read_text()
