"""A launcher's restart vouches only for the program and the earlier runs that its job had."""
from pathlib import Path

import pytest

from tests.checkpoint.folders import PRELUDE
from tests.support.mpirun import PYTHON, declared, mpirun, needs_open_mpi

pytestmark = needs_open_mpi

# A job's second start has the SHOTS. A shot is a folder, its steps and its source, and the last run
# sums their fields in each of its 20 steps.
STAGES = """
    def start(number, shots, last, steps=True):
        os.environ.update(SBX_JOB="job", SBX_JOB_START=str(number))
        fields, image = np.zeros((2, *u.shape))
        for folder, length, source in shots:
            with open_run(folder, length) as run:
                u[...] = 0
                run.protect_field("u", u, *where)
                run.input("source", lambda: source)
                steps or run.no_test_steps()
                run.solve(**count(u) | dict(sources=lambda n: [source]))
            fields += u
        with open_run("stack", 20, checkpoint_every_steps=5) as run:
            v[...] = 0
            run.protect_field("v", v, *where)
            run.protect_image("image", image, *where)
            solve_until(run, last, 5, **count(v),
                        after_step=lambda n: np.add(image, fields, out=image))
            return image.max().round(9), run.statistics().steps_given_up > 0
    def open_run(folder, steps, **options):
        run = sbx.Run(comm, steps=steps, checkpoint_folder=folder, progress=False, **options)
        "stack" in folder and run.no_inputs()
        return run
    A, B = ("a", 2, 1.0), ("b", 2, 2.0)
    for_tests = words[0] == "tested"
    if "SHOTS" not in os.environ:
        start(1, [A, B], 12, for_tests)
    else:
        with sbx.exit_on_error():
            result = start(2, eval(os.environ["SHOTS"]), -1, for_tests)
        comm.rank or print(*result)"""


@pytest.mark.parametrize("shots, kind, said", [
    ("A, ('b', 3, 2.0)", "tested", None), ("A, B, ('c', 2, 3.0)", "tested", None),
    ("A, ('c', 2, 3.0)", "tested", "160.0 True"), ("A, ('c', 2, 3.0)", "untested", "160.0 True"),
    ("A,", "tested", "40.0 True"), ("()", "tested", "0.0 True"),
    ("A, ('scratch', 2, 2.0)", "tested", "120.0 False"),
    ("A, ('scratch', 2, 2 + 1e-15)", "untested", "120.0 False")],
    ids=["extended", "added", "swapped", "swapped_untested", "dropped", "all_dropped", "scratch",
         "scratch_untested"])
def test_a_restart_never_mixes_two_lists_of_earlier_runs(shots: str, kind: str, said: str | None,
                                                         tmp_path: Path) -> None:
    command = [PYTHON, "-c", PRELUDE + STAGES, str(tmp_path), kind]
    mpirun(command, [2])
    with declared(SHOTS=shots):
        result = mpirun(command, [2], 0 if said else 64)
    assert result.stdout.strip() == (said or "") and (said or "SBX_UPSTREAM" in result.stderr)


def test_a_job_whose_restarts_all_start_over_is_refused(tmp_path: Path) -> None:
    program = STAGES.partition('    if "SHOTS"')[0] + """
    with sbx.exit_on_error():
        start(int(words[1]), [(f"scratch{words[1]}", 2, float(words[1]))], 12)"""
    for number in range(1, 6):
        mpirun([PYTHON, "-c", PRELUDE + program, str(tmp_path), "tested", str(number)], [2],
               64 if number == 5 else 0)


@pytest.mark.parametrize("is_declared", [True, False])
def test_only_an_independent_shot_keeps_its_steps_if_the_others_are_skipped(
        is_declared: bool, tmp_path: Path) -> None:
    """All runs have the same items and steps, as in a survey."""
    program = STAGES.replace('("a", 2, 1.0), ("b", 2, 2.0)', '("a", 20, 1.0), ("b", 20, 2.0)')
    program = program.replace('run.protect_field("u", u, *where)', (
        'run.protect_field("v", u, *where); run.protect_image("image", image, *where)'))
    if is_declared:
        program = program.replace("return run\n", "run.independent(); return run\n")
    command = [PYTHON, "-c", PRELUDE + program, str(tmp_path), "tested"]
    mpirun(command, [2])
    with declared(SHOTS="()"):
        said = mpirun(command, [2]).stdout.split()
    assert said[1] == "False" if is_declared else said == ["0.0", "True"]


def test_shots_whose_checkpoints_are_off_count_by_their_steps(tmp_path: Path) -> None:
    program = STAGES.replace("(folder, length)", "(folder, length, checkpoint_every_s=0)")
    command = [PYTHON, "-c", PRELUDE + program, str(tmp_path), "tested"]
    mpirun(command, [2])
    with declared(SHOTS="A, ('b', 3, 2.0)"):
        mpirun(command, [2], 64)
    with declared(SHOTS="A,"):
        assert mpirun(command, [2]).stdout == "40.0 True\n"


SOLVER = """
    is_first = os.environ["SBX_JOB_START"] == "1"
    if is_first:
        import mesher
    else:
        import loader
    import weights
    if "EARLY" in os.environ:
        comm.Barrier()
        comm.rank or Path("weights.py").write_text("weights = 2")
        comm.Barrier()
    with contextlib.suppress(ImportError):
        import settings
    def output(n):
        import late
        if n == 2 and "EDITS" in os.environ:
            comm.Barrier()
            comm.rank or Path("late.py").write_text("two = 2")
    with sbx.exit_on_error(), open_run("out", 20, checkpoint_every_steps=5) as run:
        run.protect_field("u", u, *where)
        run.protect_image("image", v, *where)
        solve_until(run, 12 if is_first else -1, 5, **count(u), after_step=output)"""


def start_solver(folder: Path, number: int, code: int = 0, weights: str = "weights = 1") -> None:
    if number == 1:
        (folder / "solver.py").write_text(PRELUDE + SOLVER)
        for name in "loader", "late":
            (folder / f"{name}.py").write_text(f"{name} = 1")
        (folder / "weights.py").write_text(weights)
        (folder / "mesher.py").write_text("def formula(x): return x" + 1200 * " + x")
    with declared(SBX_JOB="job", SBX_JOB_START=str(number), PYTHONDONTWRITEBYTECODE="1"):
        mpirun([PYTHON, folder / "solver.py", folder], [2], code)


def test_a_module_counts_if_its_code_has_changed_or_its_file_is_new(tmp_path: Path) -> None:
    start_solver(tmp_path, 1)
    (tmp_path / "weights.py").write_text("weights = 2")
    start_solver(tmp_path, 2, 64)
    (tmp_path / "weights.py").write_text("weights = 1  # Made at noon.")
    (tmp_path / "settings.py").write_text("")
    start_solver(tmp_path, 3, 64)
    (tmp_path / "settings.py").unlink()
    (tmp_path / "late.py").write_text("late = 1  # Made at noon.")
    start_solver(tmp_path, 4)


def test_a_module_is_read_as_a_callback_imports_it(tmp_path: Path) -> None:
    with declared(EDITS="1"):
        start_solver(tmp_path, 1)
    start_solver(tmp_path, 2, 64)


def test_so_is_one_that_the_set_up_imports(tmp_path: Path) -> None:
    with declared(EARLY="1"):
        start_solver(tmp_path, 1)
    start_solver(tmp_path, 2, 64)


def test_the_names_of_local_variables_do_not_count(tmp_path: Path) -> None:
    def write(text: str, *names: str) -> None:
        (tmp_path / "weights.py").write_text("def f(u):\n    " + text.format(*names))
    text = "{0} = u * u; {1} = {0} + u; return [{1} - {0} * i for i in u]"
    start_solver(tmp_path, 1, weights="def f(u):\n    " + text.format("t1", "t2"))
    for number, edit in enumerate([text.replace("{1} - {0}", "{0} - {1}"),
                                   text.replace("{0} = u * u", "t3 = u * u")], 2):
        write(edit, "t1", "t2")
        start_solver(tmp_path, number, 64)
    write(text, "t8", "t7")
    start_solver(tmp_path, 4)
