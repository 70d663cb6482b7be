"""Under sbx's launcher, a job goes back once when its state or an input changes by itself."""
import os
import subprocess
from pathlib import Path

import pytest

from tests.launch.nodes import PATIENCE_S, SBX
from tests.support.mpirun import BUILD, MPIEXEC, PYTHON, mpirun, needs_open_mpi, run

pytestmark = needs_open_mpi
PROGRAM = """if True:
    import sys, numpy as np, sbx
    from pathlib import Path
    from mpi4py import MPI
    comm, (out, habit, *declares) = MPI.COMM_WORLD, sys.argv[1:]
    model = np.ones((1, 8, 8))
    u, mark, is_next = np.ones((1, 8, 8)), Path(out).with_name("flipped"), [False]

    def flip(bit):
        if comm.rank == 1 and (habit == "always" or not mark.exists()):
            mark.touch()
            (model if declares else u).view("u8")[0, 3, 3] ^= np.uint64(1 << bit)

    def advance(amplitudes):
        if is_next[0]:
            is_next[0] = False
            flip(62)
        np.negative(u, out=u)

    def after_step(n):
        if n == 170 and habit == "in a step":
            is_next[0] = True
        elif n == 170:
            flip(50)
        if not np.isfinite(energy[0]):
            raise SystemExit(64)

    def report():
        energy[0] = float(np.sum(u * u))
        return energy[0], 0.0

    energy = [0.0]
    with sbx.exit_on_error(), sbx.Run(comm, steps=300, progress=False, compress="lossless",
                                      checkpoint_folder=out, checkpoint_every_steps=50) as run:
        run.protect_field("u", u, (comm.size, 8, 8), ((comm.rank, 0, 0), u.shape))
        run.input("model", model) if declares else run.no_inputs()
        run.solve(advance=advance, energy=lambda: float(np.sum(u * u)), report=report,
                  after_step=after_step)
        assert (u == 1).all()
        if comm.rank == 0:
            print("restarts", run.statistics().restarts)"""


def launch(folder: Path, habit: str, *words: str) -> "subprocess.CompletedProcess[str]":
    command = [SBX, "run", "--machines", 2, "--ranks", 2, "--store", folder / "stores", "--",
               PYTHON, "-c", PROGRAM, folder / "out", habit, *words]
    return subprocess.run(list(map(str, command)), capture_output=True, text=True,
                          timeout=PATIENCE_S,
                          env=os.environ | {"PYTHONPATH": str(BUILD / "python")})


@pytest.mark.parametrize(("habit", "words"), [("once", "a protected array of rank 1, on "),
                                              ("in a step", "the energy jumped")])
def test_the_job_goes_back_and_is_right(tmp_path: Path, habit: str, words: str) -> None:
    job = launch(tmp_path, habit)
    assert job.returncode == 0, job.stderr
    assert int(job.stdout.split("restarts")[1]) > 0
    assert words in job.stderr


def test_a_change_that_comes_again_is_refused(tmp_path: Path) -> None:
    job = launch(tmp_path, "always")
    assert job.returncode == 64, job.stderr
    assert job.stderr.count("a protected array of rank 1, on ") >= 1
    assert "between two steps" in job.stderr


def test_under_another_launcher_the_first_is_refused(tmp_path: Path) -> None:
    command = [PYTHON, "-c", PROGRAM, str(tmp_path / "out"), "once"]
    assert "between two steps" in mpirun(command, [1, 1], code=64).stderr
    assert "restarts 1" in mpirun(command, [1, 1]).stdout


@pytest.mark.parametrize(("habit", "code", "words"), [("once", 0, "restarts 1"),
                                                      ("always", 64, "changed after step 170")])
def test_so_it_is_with_an_input(tmp_path: Path, habit: str, code: int, words: str) -> None:
    job = launch(tmp_path, habit, "input")
    assert job.returncode == code, job.stderr
    assert "the input model of rank 1, on " in job.stderr
    assert words in job.stdout + job.stderr


# Each pass of step 170 on the second machine spoils one value, as a stuck bit would.
STUCK = """if True:
    import os, sys, numpy as np, sbx
    from pathlib import Path
    from mpi4py import MPI
    comm, out, compress = MPI.COMM_WORLD, Path(sys.argv[1]), sys.argv[2]
    u, sick, is_next = np.ones((1, 8, 8)), out.with_name("sick"), [False]
    if comm.rank == 1 and not sick.exists():
        sick.write_text(os.environ["SBX_MACHINE"])

    def advance(amplitudes):
        np.negative(u, out=u)
        if is_next.pop() and comm.rank == 1 and sick.read_text() == os.environ["SBX_MACHINE"]:
            u[0, 3, 3] *= float(sys.argv[3])
        is_next.append(False)

    def after_step(n):
        is_next[0] = n == 170

    def energy():
        return float(np.sum(u * u))

    with sbx.exit_on_error(), sbx.Run(comm, steps=300, progress=False, compress=compress,
                                      checkpoint_folder=out, checkpoint_every_steps=50) as run:
        run.protect_field("u", u, (comm.size, 8, 8), ((comm.rank, 0, 0), u.shape))
        run.no_inputs()
        run.solve(advance=advance, energy=energy, report=lambda: (energy(), 0.0),
                  after_step=after_step)
        assert np.allclose(u, 1, atol=0.01) and run.statistics().steps_given_up == 0"""


@pytest.mark.parametrize("compress, factor", [("lossless", "2"), ("always", "2"),
                                              ("round_off", "8"), ("round_off", "nan")])
def test_a_machine_with_a_stuck_bit_is_drained(tmp_path: Path, compress: str, factor: str) -> None:
    job = run([SBX, "run", "--machines", "2", "--spares", "1", "--ranks", "2", "--store",
               tmp_path / "stores", "--", PYTHON, "-c", STUCK, tmp_path / "out", compress, factor])
    assert " on 2 machines, without " in job.stderr


def test_with_no_spare_its_ranks_change_places(tmp_path: Path) -> None:
    job = run([SBX, "run", "--machines", "2", "--ranks", "2", "--store", tmp_path / "stores", "--",
               PYTHON, "-c", STUCK, tmp_path / "out", "lossless", "8"])
    assert "the solver does that itself" not in job.stderr


def test_a_jump_that_follows_its_rank_is_the_solvers_own(tmp_path: Path) -> None:
    own = STUCK.replace(' and sick.read_text() == os.environ["SBX_MACHINE"]', "")
    own = own.replace("np.allclose(u, 1, atol=0.01)", "round(u.max()) == 1 + 7 * comm.rank")
    job = run([SBX, "run", "--machines", "2", "--ranks", "2", "--store", tmp_path / "stores", "--",
               PYTHON, "-c", own, tmp_path / "out", "round_off", "8"])
    assert "the solver does that itself" in job.stderr


def test_a_machine_whose_two_ranks_have_a_stuck_bit_is_drained(tmp_path: Path) -> None:
    both = STUCK.replace("comm.rank == 1", "comm.rank > 1")
    both = both.replace("comm.rank > 1 and not sick", "comm.rank == 2 and not sick")
    job = run([SBX, "run", "--machines", "2", "--spares", "1", "--ranks", "4", "--store",
               tmp_path / "stores", "--", PYTHON, "-c", both, tmp_path / "out", "round_off", "8"])
    assert " on 2 machines, without " in job.stderr


def supervise(folder: Path, roll: Path) -> "subprocess.CompletedProcess[str]":
    """Rank 1 has that path for its launcher's files, as on another host."""
    script = f'test $OMPI_COMM_WORLD_RANK = 0 || export SBX_JOB_ROLL={roll}; ' \
             'SBX_MACHINE=m$OMPI_COMM_WORLD_RANK exec "$@"'
    return run([SBX, "supervise", "--", MPIEXEC, "-n", "2", "sh", "-c", script, "sh", PYTHON, "-c",
                PROGRAM, folder / "out", "once"])


def test_a_supervisor_hears_of_a_flip_on_another_host(tmp_path: Path) -> None:
    assert "restarts 1" in supervise(tmp_path, Path("/no/roll")).stdout


def test_no_note_goes_into_a_folder_that_others_can_write(tmp_path: Path) -> None:
    (tmp_path / "open").mkdir()
    (tmp_path / "open").chmod(0o777)
    seen = tmp_path / "open/roll"
    before = seen.parent.stat().st_mtime_ns
    assert "restarts 1" in supervise(tmp_path, seen).stdout
    assert seen.parent.stat().st_mtime_ns == before
