"""Seeded chains of jobs with moves, copies, purges and wipes. After each exit code 0 or 75, the
archives alone must give every result, and `sbx verify` must agree with the code.

SBX_CHAINS sets the number of seeds.
"""
import dataclasses
import os
import random
import shutil
from pathlib import Path

import numpy as np
import pytest

from tests.checkpoint.folders import PRELUDE, sbx
from tests.support.mpirun import BUILD, PYTHON, declared, mpirun, needs_open_mpi, run

pytestmark = needs_open_mpi
JOBS = 7
# Takes the folder, the archive, the model, the last step, and the step of a stop or -1.
SHOT = """
    folder, archive, (model, last, stop) = words[0], words[1], map(int, words[2:])
    def output(n):
        if n % 5 == 0:
            frames.append(n, u)
        if n == stop:
            signal.raise_signal(signal.SIGUSR1)
    with sbx.exit_on_error(), open_run(folder, 10 ** 6, compress="lossless",
                                       checkpoint_archive=archive, checkpoint_every_steps=10,
                                       checkpoint_fingerprint=f"model {model}") as run:
        run.protect_field("u", u, *where)
        run.no_test_steps()
        frames = sbx.Series(run, "frames", u.dtype, *where)
        run.solve(**count(u) | dict(sources=lambda n: [1 + model / 1024]), last_step=last,
                  before_steps=lambda n: comm.rank or print("from", n), after_step=output)
        del frames"""


@dataclasses.dataclass
class Shot:
    folder: str
    archive: str
    model: int
    steps: int = 0  # Those that are stored.
    is_finished: bool = False
    word: str = ""  # What its next start must declare.
    is_on_tape: bool = False


class Chain:
    def __init__(self, root: Path, seed: int) -> None:
        self.root, self.draw = root, random.Random(seed)
        self.shots: list[Shot] = []
        self.left: list[Shot] = []  # Their folders and archives have gone to other runs.
        self.names = 0
        self.needs_disks = False
        (root / "archives").mkdir()

    def name(self) -> str:
        self.names += 1
        return f"f{self.names}"

    def new_shot(self) -> Shot:
        name = self.name()
        self.shots.append(Shot(name, f"archives/{name}", self.names))
        return self.shots[-1]

    def choose_job(self) -> tuple[Shot, int]:
        """Does what a user might before it. Returns its shot, and how many more steps it takes."""
        shots = [shot for shot in self.shots if not shot.is_on_tape or self.is_held(shot.archive)]
        kind = self.draw.choice(["new", "extend", "branch", "branch", "move", "copy", "reuse"])
        if not shots or kind == "new":
            return self.new_shot(), 10
        shot = self.draw.choice(shots)
        is_alone = [other.archive for other in self.shots].count(shot.archive) == 1
        is_latest = all(other.steps < shot.steps for other in self.shots + self.left
                        if other.model == shot.model and other is not shot)
        print(kind, shot)
        more = self.draw.choice([0, 10])
        if kind == "branch" and shot.is_finished and is_latest and not shot.is_on_tape:
            self.shots.append(dataclasses.replace(shot, folder=self.name(), word="moved"))
            return self.shots[-1], 10
        if kind == "move":
            shot.folder = (self.root / shot.folder).rename(self.root / self.name()).name
            shot.word = "moved"
            return shot, more
        if kind == "copy" and not shot.is_on_tape:
            name = self.name()
            run(["cp", "-a", self.root / shot.folder, self.root / name])
            self.shots.append(dataclasses.replace(shot, folder=name, archive=f"archives/{name}",
                                                  word="copied"))
            return self.shots[-1], more
        if kind == "reuse" and is_alone and not shot.is_on_tape and self.is_held(shot.archive):
            (self.root / shot.folder).rename(self.root / self.name())
            shutil.rmtree(self.root / shot.archive, ignore_errors=True)
            self.left.append(dataclasses.replace(shot))
            shot.model, shot.steps = self.names, 0
        return shot, 10

    def places(self, below: str = "archives") -> list[Path]:
        return sorted(found.parent for found in (self.root / below).rglob("checkpoints"))

    def is_held(self, below: str | Path, pattern: str = "**/*.manifest") -> bool:
        """Whether the machines have all that is archived there, so that to lose it is no loss."""
        held = {file.name for file in self.root.glob("stores/**/*.manifest")}
        return bool(held) and {file.name for file in (self.root / below).glob(pattern)} <= held

    def harm_archives(self) -> None:
        kind = self.draw.choice(["none", "purge", "purge", "rot", "lose", "tape"])
        places = [place for place in self.places()
                  if self.is_held(place, "checkpoints/*/*.manifest")]
        if not places or kind == "none":
            return
        place = self.draw.choice(places)
        print(kind, place)
        files = sorted(place.glob("checkpoints/*/*-step*"), key=lambda file: file.name[25:])
        tenants = [shot for shot in self.shots + self.left if self.root / shot.archive == place]
        if kind in ("purge", "rot") and files:
            file = self.draw.choice(files)
            content = file.read_bytes()
            file.unlink()  # It may be a link to one that only the archives have.
            if kind == "rot":
                file.write_bytes(content[::-1])
        elif kind == "lose" and self.is_held(place):
            shutil.rmtree(place)
        elif kind == "tape" and len(tenants) == 1 and tenants[0].is_finished and (
                not self.needs_disks):
            (self.root / "tape").mkdir(exist_ok=True)
            place.rename(self.root / "tape" / self.name())
            place.mkdir()
            (place / "moved").touch()
            tenants[0].is_on_tape = True

    def start(self, shot: Shot, more: int, stops: bool = False) -> int:
        last = 10 ** 5 if stops else shot.steps + more
        words = shot.folder, shot.archive, shot.model, last, shot.steps + 1 if stops else -1
        print(shot, *words[3:])
        with declared(SBX_FOLDER=shot.word):
            done = mpirun([PYTHON, "-c", PRELUDE + SHOT, self.root, *map(str, words)], [2], None)
        print(done.returncode, done.stderr)
        assert f"from {shot.steps}\n" in done.stdout
        shot.word, shot.is_finished, shot.is_on_tape = "", not stops, False
        shot.steps = int(done.stderr.split("with step ")[1].split()[0]) if stops else last
        return done.returncode

    def read(self, place: Path, item: str) -> float | None:
        file = self.root / "item.npy"
        done = run([BUILD / "bin/sbx", "export", place, "--item", item, "--out", file], None)
        return None if done.returncode else float(np.load(file).max())

    def judge_archives(self) -> None:
        found = {(self.read(place, "u"), self.read(place, "frames"))
                 for place in self.places() + self.places("tape")}
        for shot in self.shots + self.left:
            rate = 1 + shot.model / 1024
            assert (shot.steps * rate, shot.steps // 5 * 5 * rate or None) in found, shot

    def take_job(self) -> None:
        self.harm_archives()
        shot, more = self.choose_job()
        archive = self.root / shot.archive
        is_down = not archive.exists() and not self.needs_disks and self.draw.random() < 0.3 and (
            shot.steps == 0 or self.is_held(archive) and shot.word != "copied")
        if is_down:
            archive.symlink_to("no/such/folder")
        stops = more > 0 and not is_down and self.draw.random() < 0.25
        assert self.start(shot, more, stops) == (70 if is_down else 75 if stops else 0)
        if is_down:
            archive.unlink()
        self.needs_disks = is_down
        sbx("verify", self.root / "stores", self.root / "archives", code=int(is_down))
        if is_down:
            return
        self.judge_archives()
        if self.draw.random() < 0.3:
            print("wipe")
            shutil.rmtree(self.root / "stores")


@pytest.mark.parametrize("seed", range(int(os.environ.get("SBX_CHAINS", 3))))
def test_the_archives_have_every_result_after_0_or_75(tmp_path: Path, seed: int) -> None:
    chain = Chain(tmp_path, seed)
    for _ in range(JOBS):
        chain.take_job()
    if chain.needs_disks:
        chain.take_job()
    for shot in chain.shots:
        shutil.rmtree(tmp_path / "stores", ignore_errors=True)
        assert shot.is_on_tape or chain.start(shot, 0) == 0
