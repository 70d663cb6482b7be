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
            return image.max(), run.statistics().steps_given_up > 0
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
    ("A, ('c', 2, 3.0)", "tested", None), ("A, ('c', 2, 3.0)", "untested", None),
    ("A,", "tested", "40.0 True"), ("A, ('scratch', 2, 2.0)", "tested", "120.0 False"),
    ("A, ('scratch', 2, 2.0)", "untested", "120.0 False")],
    ids=["extended", "added", "swapped", "swapped_untested", "dropped", "scratch",
         "scratch_untested"])
def test_a_restart_never_mixes_two_lists_of_earlier_runs(shots: str, kind: str, said: str | None,
                                                         tmp_path: Path) -> None:
    command = [PYTHON, "-c", PRELUDE + STAGES, str(tmp_path), kind]
    mpirun(command, [2])
    with declared(SHOTS=shots):
        result = mpirun(command, [2], 0 if said else 64)
    assert result.stdout.strip() == (said or "") and (said or "SBX_UPSTREAM" in result.stderr)


def test_a_module_that_only_one_start_imports_is_no_edit(tmp_path: Path) -> None:
    (tmp_path / "solver.py").write_text(PRELUDE + """
    is_first = os.environ["SBX_JOB_START"] == "1"
    if is_first:
        import mesher
    import weights
    with sbx.exit_on_error(), open_run("out", 20, checkpoint_every_steps=5) as run:
        run.protect_field("u", u, *where)
        run.protect_image("image", v, *where)
        solve_until(run, 12 if is_first else -1, 5, **count(u))""")
    (tmp_path / "mesher.py").write_text("")
    for number, (text, code) in enumerate([("one = 1", 0), ("one = 2.0", 64), ("one = 1", 0)], 1):
        (tmp_path / "weights.py").write_text(text)
        with declared(SBX_JOB="job", SBX_JOB_START=str(number)):
            mpirun([PYTHON, tmp_path / "solver.py", tmp_path], [2], code)
