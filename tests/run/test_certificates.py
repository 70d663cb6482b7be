"""A later shot in a new process reuses what the first found, unless that is in doubt."""
import shutil
from pathlib import Path
from typing import NamedTuple

import pytest

from tests.support.mpirun import PYTHON, mpirun, needs_open_mpi

pytestmark = needs_open_mpi
STEPS = 200
# Its energy wobbles, so its verdict is a twin.
PROGRAM = f"""
import sys, zlib, numpy as np, sbx
from mpi4py import MPI
comm, (out, place, *edits) = MPI.COMM_WORLD, sys.argv[1:]
grid, box = (16, 16, 8), ((8 * comm.rank, 0, 0), (8, 16, 8))
columns = (0, 8 * comm.rank, 0), (16, 8, 8)
for edit in edits:
    a, b, away, calls = np.zeros(box[1]), np.zeros(box[1]), np.zeros((16, 8, 8)), []
    angle = np.full(box[1], 0.3)
    angle[1, 2, 3] += float(edit) * comm.rank

    def advance(amplitudes):
        calls.append(1)
        there.exchange(a, away)
        back.exchange(away, a)
        cos, sin = np.cos(angle), np.sin(angle)
        a[...], b[...] = cos * a + sin * b, cos * b - sin * a
        b[int(place)] += amplitudes[0]

    with sbx.exit_on_error(), sbx.Run(comm, steps={STEPS}, compress="always", progress=False,
                                      checkpoint_folder=out + edit) as run:
        there, back = run.plan_transpose("f8", box, columns), run.plan_transpose("f8", columns, box)
        run.protect_field("a", a, grid, box)
        run.protect_field("b", b, grid, box)
        run.solve(sources=lambda n: [float(n == 5)], advance=advance,
                  energy=lambda: float(np.sum(a * a + 1.3 * b * b)))
        verdict = run.statistics().verdict
if comm.rank == 0:
    print(len(calls), verdict.extra_steps, zlib.crc32(a))
"""


class Shot(NamedTuple):
    calls: int
    verdict_steps: int
    bits: int


def shoot(out: Path, place: int, *edits: float, stores: Path | None = None) -> Shot:
    first, second = ({"SBX_STORE": str(stores / name)} if stores else {} for name in "ab")
    command = [PYTHON, "-c", PROGRAM, str(out), str(place), *map(str, edits or [0])]
    return Shot(*map(int, mpirun(command, (1, 1), env=second, first_env=first).stdout.split()))


@pytest.fixture(scope="module")
def alone(tmp_path_factory: pytest.TempPathFactory) -> Shot:
    shot = shoot(tmp_path_factory.mktemp("alone") / "out", 2)
    assert shot.verdict_steps > STEPS
    return shot


def files_in(folder: Path) -> list[Path]:
    return sorted(folder.glob(".sbx-certificates/*/*"))


def test_a_later_shot_takes_no_twin_and_has_the_same_bits(tmp_path: Path, alone: Shot) -> None:
    shoot(tmp_path / "first", 1)
    later = shoot(tmp_path / "later", 2)
    assert later.verdict_steps < STEPS / 8
    assert later.calls - later.verdict_steps < alone.calls - alone.verdict_steps - 40
    assert later.bits == alone.bits
    assert shoot(tmp_path / "edited", 2, 1e-12).verdict_steps > STEPS


@pytest.mark.parametrize("damage", ["flipped", "cut", "foreign", "open to all"])
def test_a_doubtful_certificate_is_ignored(tmp_path: Path, alone: Shot, damage: str) -> None:
    shoot(tmp_path / "first", 1)
    files = files_in(tmp_path)
    contents = [file.read_bytes() for file in files]
    for i, (file, own) in enumerate(zip(files, contents)):
        file.write_bytes({"flipped": own[:-1] + bytes([own[-1] ^ 1]), "cut": own[:i * 3],
                          "foreign": contents[i - 2]}.get(damage, own))
        if damage == "open to all":
            file.chmod(0o666)
    assert shoot(tmp_path / "later", 2) == alone


def test_the_marks_serve_other_boxes(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    shoot(tmp_path / "first", 1)
    marks = set(tmp_path.glob(".sbx-certificates/rank*/*"))
    monkeypatch.setitem(globals(), "PROGRAM", PROGRAM.replace(
        "((8 * comm.rank, 0, 0), (8, 16, 8))",
        "((6 * comm.rank, 0, 0), (6 + 4 * comm.rank, 16, 8))"))
    shoot(tmp_path / "later", 2)
    assert marks and set(tmp_path.glob(".sbx-certificates/rank*/*")) == marks


def test_machines_agree_though_one_has_lost_its_disk(tmp_path: Path, alone: Shot) -> None:
    shoot(tmp_path / "first", 1, stores=tmp_path)
    whole = shoot(tmp_path / "second", 2, stores=tmp_path)
    shutil.rmtree(tmp_path / "a")
    later = shoot(tmp_path / "third", 2, stores=tmp_path)
    assert later == whole
    for part in tmp_path.glob("?/certificates/rank0"):
        shutil.rmtree(part)
    later = shoot(tmp_path / "fourth", 2, stores=tmp_path)
    assert whole.calls < later.calls < alone.calls - STEPS
    assert later.bits == whole.bits == alone.bits


def test_only_the_latest_are_kept(tmp_path: Path) -> None:
    shoot(tmp_path / "model", 1, *(edit / 100 for edit in range(19)))
    assert len(files_in(tmp_path)) == 32 + 2 * 4
