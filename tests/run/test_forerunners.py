"""A backward run knows the problem whose frames it has read, wherever and whenever that was."""
import shutil
from pathlib import Path

from tests.support.mpirun import PYTHON, declared, mpirun, needs_open_mpi

pytestmark = needs_open_mpi
# Each word is a forward run's folder and its source.
PROGRAM = """if True:
    import sys, numpy as np, sbx
    from mpi4py import MPI
    comm, (out, when, *shots) = MPI.COMM_WORLD, sys.argv[1:]
    rows, image = 6 // comm.size, np.zeros(1)
    where = (6, 1, 4), ((comm.rank * rows, 0, 0), (rows, 1, 4))

    def count(folder, source, after_step, prepare):
        u = np.zeros((rows, 1, 4))
        run = sbx.Run(comm, steps=10, progress=False, checkpoint_folder=f"{out}/{folder}")
        run.protect_field("u", u, *where)
        made = prepare(run)
        run.no_inputs()
        run.solve(sources=lambda n: [source], advance=lambda a: np.add(u, a[0], out=u),
                  energy=lambda: float(np.sum(u * u)), after_step=lambda n: after_step(made, n, u))
        given_up.append(run.statistics().steps_given_up)
        return made

    given_up = []
    with sbx.exit_on_error():
        for folder, source in (shot.split(":") for shot in shots):
            frames = count(folder, float(source), lambda frames, n, u: frames.append(n, u),
                           lambda run: sbx.Series(run, "u", float, *where, bound=0))
            last = frames.read(10) if when == "early" else None
        count("backward", 1,
              lambda *_: np.add(image, (frames.read(10) if last is None else last).max(), image),
              lambda run: run.protect_bytes("image", image.tobytes,
                                            lambda saved: np.copyto(image, np.frombuffer(saved)),
                                            per_rank="copy"))
    if comm.rank == 0:
        print(int(image[0]), *given_up)"""


def migrate(out: Path, words: str, ranks: int = 2, code: int = 0) -> str:
    result = mpirun([PYTHON, "-c", PROGRAM, out, *words.split()], [1] * ranks, code)
    return result.stderr if code else result.stdout.strip()


def test_a_run_in_a_removed_inputs_place_needs_a_word(tmp_path: Path) -> None:
    migrate(tmp_path, "late old:1")
    shutil.rmtree(tmp_path / "old")
    for shot, word, told in ("scratch:1", "keep", "100 0 0"), ("new:4", "redo", "400 0 10"):
        assert "SBX_UPSTREAM=redo" in migrate(tmp_path, f"late {shot}", code=64)
        with declared(SBX_UPSTREAM=word):
            assert migrate(tmp_path, f"late {shot}", ranks=3) == told
        assert migrate(tmp_path, f"late {shot}", ranks=3) == told


def test_the_last_backward_run_does_not_stand_for_a_forward_run_that_is_gone(
        tmp_path: Path) -> None:
    program = PROGRAM[:PROGRAM.index("    with sbx.exit_on_error")] + """
    for shot in 1, 2:
        if when == "first":
            frames = count(f"forward{shot}", shot, lambda frames, n, u: frames.append(n, u),
                           lambda run: sbx.Series(run, "u", float, *where, bound=0))
        count(f"backward{shot}", 3 + shot,
              lambda run, n, u: run.keep("image", u * frames.read(n), *where),
              lambda run: run.independent() or run)"""
    mpirun([PYTHON, "-c", program, tmp_path, "first"], [1, 1])
    shutil.rmtree(tmp_path / "forward2")
    mpirun([PYTHON, "-c", program, tmp_path, "again"], [1, 1])


def test_an_exact_rerun_keeps_no_faint_error_of_an_earlier_run(tmp_path: Path) -> None:
    program = """if True:
        import sys, numpy as np, sbx
        from mpi4py import MPI
        comm, (out, compress) = MPI.COMM_WORLD, sys.argv[1:]
        u, given_up = np.random.default_rng(comm.rank).normal(size=(1, 8, 8)), []

        def solve(name, a, make_advance, source=0.0):
            with sbx.Run(comm, steps=100, compress=compress, progress=False,
                         tolerance=1e-7 if name == "first" else 1e-3,
                         checkpoint_folder=f"{out}/{name}") as run:
                advance = make_advance(run)
                run.protect_field("a", a, (2, 8, 8), ((comm.rank, 0, 0), a.shape))
                run.solve(sources=lambda n: [source], advance=advance,
                          energy=lambda: float(np.sum(a * a)))
                given_up.append(run.statistics().steps_given_up)

        def swap(run):
            there = run.plan_alltoallv(u.dtype, comm, [32, 32], [0, 32], [32, 32], [0, 32])
            return lambda _: there.exchange(u.copy(), u)

        solve("first", u, swap)
        for name, a, source in [("state", u.copy(), 0), ("source", 0 * u, comm.bcast(u[0, 7, 7])),
                                ("neither", 0 * u, 1)]:
            solve(name, a, lambda run: lambda s: np.add(a, s[0], out=a), source)
        if comm.rank == 0:
            print(*given_up)"""
    mpirun([PYTHON, "-c", program, tmp_path, "always"], [1, 1])
    assert mpirun([PYTHON, "-c", program, tmp_path, "off"], [1, 1]).stdout == "100 100 100 0\n"


def test_an_image_follows_frames_that_were_read_before_its_run_was_made(tmp_path: Path) -> None:
    migrate(tmp_path, "early a:1 b:2")
    shutil.rmtree(tmp_path / "a")
    assert "SBX_UPSTREAM=keep" in migrate(tmp_path, "early a:1 b:2", code=64)
    with declared(SBX_UPSTREAM="keep"):
        assert migrate(tmp_path, "early a:1 b:2") == "200 0 0 0"
    for folder in "a", "b":
        shutil.rmtree(tmp_path / folder)
    with declared(SBX_UPSTREAM="redo"):
        assert migrate(tmp_path, "early a:1 b:3") == "300 0 0 10"
