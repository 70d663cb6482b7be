"""What a body sums into `Bytes` is resumed only by the same program, with the same inputs."""
from pathlib import Path

import pytest

from tests.support.mpirun import BUILD, PYTHON, mpirun, needs_open_mpi, run

pytestmark = needs_open_mpi
PROGRAM = """
import sys, numpy as np, sbx
from mpi4py import MPI
comm, (out, steps, weight, *habits) = MPI.COMM_WORLD, sys.argv[1:]
rows = 6 // comm.size
u, image = np.zeros((2, rows, 1, 4))[0], np.zeros(1)
weights = np.full(u.shape, float(weight))
with sbx.exit_on_error(), sbx.Run(comm, steps=40, progress=False, checkpoint_folder=out,
                                  checkpoint_fingerprint="shot" * ("named" in habits)) as run:
    run.protect_field("u", u, (6, 1, 4), ((comm.rank * rows, 0, 0), u.shape))
    run.protect_bytes("image", image.tobytes, lambda saved: np.copyto(image, np.frombuffer(saved)),
                      is_note="note" in habits, per_rank="copy")
    run.input("weights", weights)

    def add(steps_done):
        image[0] += CONDITION * weights[0, 0, 0] * u[0, 0, 0]

    run.solve(lambda n: np.add(u, 1, out=u), lambda: float(np.sum(u * u)), last_step=int(steps),
              after_step=None if "bare" in habits else add)
if comm.rank == 0:
    print(int(image[0]))
"""


def start(folder: Path, steps: int, condition: str = "1", weight: int = 1, habit: str = "",
          fingerprint: str = "", ranks: int = 2, code: int = 0) -> str:
    script = folder / "migrate.py"
    script.write_text(PROGRAM.replace("CONDITION", condition))
    command = [PYTHON, str(script), str(folder / "out"), str(steps), str(weight), habit]
    result = mpirun(command, [ranks - 1, 1], code, env={"SBX_FINGERPRINT": fingerprint})
    return result.stderr if code else result.stdout.strip()


def test_an_edited_program_needs_a_fingerprint(tmp_path: Path) -> None:
    start(tmp_path, 10)
    assert start(tmp_path, 20) == "210"
    for steps in 20, 40:
        refusal = start(tmp_path, steps, "-1", code=64)
        assert "edited or rebuilt" in refusal and "SBX_FINGERPRINT" in refusal
    assert start(tmp_path, 30, "+1", fingerprint="shot") == "465"
    assert start(tmp_path, 40, "1.0", fingerprint="shot") == "820"


def test_a_changed_input_needs_a_new_folder(tmp_path: Path) -> None:
    start(tmp_path, 10, fingerprint="shot")
    assert "input weights" in start(tmp_path, 20, weight=2, fingerprint="shot", code=64)
    assert start(tmp_path, 20, fingerprint="shot", ranks=3) == "210"
    assert "input weights" in start(tmp_path, 30, weight=2, fingerprint="shot", ranks=3, code=64)


@pytest.mark.parametrize("habit", ["note", "bare"])
def test_only_inputs_are_compared_without_a_body_or_sums(habit: str, tmp_path: Path) -> None:
    start(tmp_path, 10, habit=habit)
    assert "input weights" in start(tmp_path, 20, weight=2, habit=habit, code=64)
    start(tmp_path, 20, "-1", habit=habit)


def test_a_body_that_is_added_lacks_the_earlier_terms(tmp_path: Path) -> None:
    start(tmp_path, 10, habit="bare")
    assert "edited or rebuilt" in start(tmp_path, 20, code=64)


def launch(folder: Path, text: str, *words: str | Path) -> str:
    script = folder / "migrate.py"
    script.write_text(text)
    return run([BUILD / "bin/sbx", "run", "--machines", "2", "--ranks", "2", "--store",
                folder / "stores", "--", PYTHON, script, *words]).stdout


@pytest.mark.parametrize("condition, weight, image", [("-1", "1", "-210"), ("1", "2", "420")])
def test_a_new_folder_does_not_go_on_from_other_sums(condition: str, weight: str, image: str,
                                                     tmp_path: Path) -> None:
    launch(tmp_path, PROGRAM.replace("CONDITION", "1"), tmp_path / "a", "10", "1", "named")
    edited = PROGRAM.replace("CONDITION", condition)
    assert image in launch(tmp_path, edited, tmp_path / "b", "20", weight, "named").split()


def test_the_launchers_restart_compares_the_inputs_and_the_program(tmp_path: Path) -> None:
    # The first start fails after step 10.
    program = PROGRAM.replace("CONDITION", "1").replace("rows = ", """import os
is_again = os.path.exists(out + ".again")
rows = """, 1).replace("int(steps)", "20 if is_again else 10") + """
if not is_again:
    comm.Barrier()
    if comm.rank == 0:
        open(out + ".again", "w").close()
        pass
    comm.Barrier()
    comm.Abort(70)
"""
    assert "210" in launch(tmp_path, program, tmp_path / "out", "0", "1").split()
    with pytest.raises(AssertionError, match="the input weights has other values"):
        launch(tmp_path, program.replace("float(weight)", "1.0 + is_again"), tmp_path / "input",
               "0", "1")
    with pytest.raises(AssertionError, match="edited or rebuilt during its job"):
        launch(tmp_path, program.replace("  pass", "  print('0 + 0', file=open(__file__, 'a'))"),
               tmp_path / "text", "0", "1")
