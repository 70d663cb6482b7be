"""A restart before the first save goes on with the checks where the last start left them."""
import json
import shutil
from pathlib import Path
from typing import NamedTuple

import pytest

from tests.support.mpirun import PYTHON, mpirun, needs_open_mpi

pytestmark = needs_open_mpi
PROGRAM = """
import json, os, sys, numpy as np, sbx
from mpi4py import MPI
comm, life, edit = MPI.COMM_WORLD, int(os.environ["LIFE"]), os.environ["EDIT"]
machine = f"m{int(os.environ['SBX_JOB_START']) + comm.rank}"
os.environ.update(SBX_MACHINE=machine, SBX_STORE=f"{sys.argv[1]}/{machine}")
grid, box = (18, 18, 8), ((6 * comm.rank, 0, 0), (6, 18, 8))
columns = (0, 6 * comm.rank, 0), (18, 6, 8)
a, b, away = np.zeros(box[1]), np.zeros(box[1]), np.zeros(columns[1])
pattern = np.random.default_rng(comm.rank).normal(size=box[1])
calls, begun = 0, []

def rotate(a, b, amplitude):
    a[...], b[...] = 0.8 * a + 0.6 * b, 0.8 * b - 0.6 * a
    b += (amplitude ** 3 if edit == "source" else amplitude) * pattern
    if edit == "cell" and comm.rank == 1:
        a[1, 2, 3] = 0.5 * abs(a[1, 2, 3])

def advance(amplitudes):
    global calls
    calls += not begun
    if calls == life:
        raise ConnectionError
    there.exchange(a, away)
    back.exchange(away, a)
    rotate(a, b, amplitudes[0])

try:
    with sbx.Run(comm, steps=1000, compress="always", progress=False,
                 checkpoint_folder=sys.argv[1] + "/out") as run:
        there, back = run.plan_transpose("f8", box, columns), run.plan_transpose("f8", columns, box)
        run.protect_field("a", a, grid, box)
        run.protect_field("b", b, grid, box)
        run.solve(sources=lambda n: [2.0 * (n == 5)], advance=advance, before_steps=begun.append,
                  energy=lambda: float(np.sum(a * a + b * b)))
        why_exact = run.statistics().why_exact
    exact = np.zeros((2, *box[1]))
    for n in range(1000):
        rotate(*exact, 2.0 * (n == 5))
    result = [calls, np.linalg.norm([a, b] - exact) / np.linalg.norm(exact), why_exact or ""]
except ConnectionError:
    result = None
if comm.rank == 0:
    print(json.dumps(result))
"""
# It ends with its checks. They fire 200 sources alone on a probe, and then 64 and 32 from rest.
MANY_SOURCES = """
import json, os, sys, numpy as np, sbx
from mpi4py import MPI
comm, life, edit = MPI.COMM_WORLD, int(os.environ["LIFE"]), os.environ["EDIT"]
machine = f"m{int(os.environ['SBX_JOB_START']) + comm.rank}"
os.environ.update(SBX_MACHINE=machine, SBX_STORE=f"{sys.argv[1]}/{machine}")
width = 18 // comm.size
grid, box = (18, 18, 8), ((width * comm.rank, 0, 0), (width, 18, 8))
a, b, calls = np.zeros(box[1]), np.zeros(box[1]), 0
onsets, gains = np.minimum(np.arange(240), 31), np.ones(240)
gains[-3] = edit != "idle"

def advance(amplitudes):
    global calls
    calls += 1
    if calls == life:
        raise ConnectionError
    a[...], b[...] = 0.8 * a + 0.6 * b, 0.8 * b - 0.6 * a
    forces = np.pad(gains * amplitudes, (0, 84)).reshape(18, 18)
    b[..., 0] += forces[width * comm.rank:][:width]

def end(step):
    raise EOFError

try:
    with sbx.Run(comm, steps=40000, compress="always", progress=False,
                 checkpoint_folder=sys.argv[1] + "/out") as run:
        run.protect_field("a", a, grid, box)
        run.protect_field("b", b, grid, box)
        run.solve(sources=lambda n: 1.0 * (onsets == n), advance=advance, before_steps=end,
                  energy=lambda: float(np.sum(a * a + b * b)))
except (ConnectionError, EOFError) as error:
    if comm.rank == 0:
        print(json.dumps([calls, 0, ""] if isinstance(error, EOFError) else None))
"""


class End(NamedTuple):
    test_steps: int
    error: float
    why_exact: str


def start(folder: Path, number: int, life: int = 0, edit: str = "", job: str = "job",
          program: str = PROGRAM, ranks: int = 3) -> End | None:
    """It fails in test step `life`. Rank 0's machine is then lost, and the others move up."""
    shutil.rmtree(folder / f"m{number - 1}", ignore_errors=True)
    env = {"SBX_JOB": job, "SBX_JOB_START": str(number), "LIFE": str(life), "EDIT": edit}
    result = json.loads(mpirun([PYTHON, "-c", program, folder], (1,) * ranks, env=env).stdout)
    return End(*result) if result else None


@pytest.fixture(scope="module")
def whole(tmp_path_factory: pytest.TempPathFactory) -> int:
    end = start(tmp_path_factory.mktemp("whole"), 1)
    assert end and not end.why_exact
    return end.test_steps


def test_the_checks_end_though_no_start_lasts_for_half_of_them(tmp_path: Path, whole: int) -> None:
    ends = (start(tmp_path, number, life=2 * whole // 5) for number in range(1, 9))
    end = next(filter(None, ends))
    assert 0 < end.error < 1e-3 and not end.why_exact


@pytest.mark.parametrize("edit", ["cell", "source"])
def test_an_edited_solver_is_checked_again(tmp_path: Path, whole: int, edit: str) -> None:
    assert not start(tmp_path, 1, life=whole - 1)
    end, alone = start(tmp_path, 2, edit=edit), start(tmp_path / "alone", 1, edit=edit)
    assert end and alone and end.error < 1e-3 and end.why_exact == alone.why_exact
    assert "not linear" in end.why_exact if edit == "cell" else end.test_steps > 1000


def test_another_job_has_only_the_certificates(tmp_path: Path, whole: int) -> None:
    steps = {}
    for job in "job", "another":
        assert not start(tmp_path / job, 1, life=whole - 1)
        end = start(tmp_path / job, 2, job=job)
        assert end
        steps[job] = end.test_steps
    print(whole, steps)
    assert steps["job"] < whole / 5 and steps["another"] > whole / 2


def test_the_checks_of_many_sources_end_though_no_start_lasts_for_a_fifth(tmp_path: Path) -> None:
    end = start(tmp_path / "whole", 1, program=MANY_SOURCES)
    assert end and end.test_steps > 300
    life = end.test_steps // 5
    assert any(start(tmp_path, n, life=life, program=MANY_SOURCES) for n in range(1, 14))


def test_a_restart_on_other_boxes_does_not_test_the_sources_again(tmp_path: Path) -> None:
    assert not start(tmp_path, 1, life=300, program=MANY_SOURCES)
    end = start(tmp_path, 2, program=MANY_SOURCES, ranks=2)
    assert end and end.test_steps < 150


@pytest.mark.parametrize("life", [100, 240])
def test_a_restart_finds_a_source_that_does_nothing(tmp_path: Path, life: int) -> None:
    """The first start fails before or after that source. The second must then sweep all steps."""
    assert not start(tmp_path, 1, life=life, edit="idle", program=MANY_SOURCES)
    assert not start(tmp_path, 2, life=1000, edit="idle", program=MANY_SOURCES, ranks=2)


def test_a_source_that_has_become_idle_is_found_on_other_boxes(tmp_path: Path) -> None:
    assert not start(tmp_path, 1, life=300, program=MANY_SOURCES)
    assert not start(tmp_path, 2, life=1000, edit="idle", program=MANY_SOURCES, ranks=2)
