"""A Python body's sums belong to the text of its program, however that is started."""

import shutil
from pathlib import Path

import pytest

from tests.support.mpirun import CACHE, PYTHON, ROOT, Command, needs_open_mpi, run

pytestmark = needs_open_mpi

WAYS: dict[str, Command] = {
    "script": ["client.py"], "mpi4py": ["-m", "mpi4py", "client.py"], "module": ["-m", "client"],
    "profiler": ["-m", "cProfile", "-o", "profile", "client.py"], "import": ["main.py"],
    "command": ["-c", "import client"], "package": ["-m", "solver.client"],
    "installed": ["bin/main.py"]}


@pytest.mark.parametrize("way", WAYS)
def test_an_edit_is_seen(way: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    for folder in "solver", "bin":
        Path(folder).mkdir()
    client = Path("solver/client.py" if way in ("package", "installed") else "client.py")
    shutil.copy(ROOT / "tests/bindings/lines_client.py", client)
    Path("main.py").write_text("import client")
    Path("bin/main.py").write_text("import sys; sys.path.append('.'); import solver.client")
    command: Command = [PYTHON, "-B", *WAYS[way], "out", "sum", "input"]

    def start(*words: str) -> list[str]:
        return run([*command, *words]).stdout.split()[:3]

    assert start("leave", "for_now") == ["0", "10", "55"]
    Path("unused.py").write_text("It is never imported.")
    assert start() == ["10", "20", "210"]
    client.write_text(client.read_text().replace("total[0] += step", "total[0] += 2 * step"))
    assert "has been edited" in run(command, 64).stderr


@pytest.mark.parametrize("folder", ["bin/lib", "lib", "bin/lib/site-packages"])
def test_an_edit_is_seen_in_a_module_from_any_folder(
        folder: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    for made in folder, "bin":
        Path(made).mkdir(parents=True, exist_ok=True)
    client = (ROOT / "tests/bindings/lines_client.py").read_text()
    Path("bin/main.py").write_text(
        f"import sys; sys.path.append('{folder}'); import imaging\n{client}")
    for text, code in ("", 0), ("factor = 2", 64):
        Path(folder, "imaging.py").write_text(text)
        run([PYTHON, "-B", "bin/main.py", "out", "sum", "input"], code)


def test_a_program_with_no_file_needs_a_fingerprint(tmp_path: Path) -> None:
    client = ROOT / "tests/bindings/lines_client.py"
    command: Command = ["sh", "-c", f'"$0" - "$1" sum input < {client}', PYTHON, tmp_path / "out"]
    run(command)
    assert "has no file" in run(command, 64).stderr


SUMS = """
import sys, numpy as np, sbx
from mpi4py import MPI
u, total = np.ones((2, 1, 1, 4))
BEFORE
with sbx.exit_on_error(), sbx.Run(MPI.COMM_WORLD, steps=20, checkpoint_folder="out",
                                  checkpoint_copies=1) as run:
    run.protect_field("u", u, u.shape, ((0, 0, 0), u.shape))
    run.protect_image("total", total, u.shape, ((0, 0, 0), u.shape))
    run.no_inputs()
    run.solve(advance=lambda _: np.negative(u, out=u), energy=lambda: float(np.sum(u * u)),
              after_step=lambda n: n == 3 and __import__("imaging"), last_step=int(sys.argv[1]))
"""


def test_an_edit_is_seen_in_a_module_that_only_a_stored_step_imported(
        tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    Path("main.py").write_text(SUMS.replace("BEFORE", ""))
    for text, steps, code in ("", 5, 0), ("", 10, 0), ("factor = 2", 15, 64), ("", 15, 0):
        Path("imaging.py").write_text(text)
        run([PYTHON, "-B", "main.py", str(steps)], code)


def test_a_module_that_is_built_again_counts_by_its_code(
        tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    load = "sys.modules['imaging'] = module = type(sys)('imaging'); module.__file__ = 'kernel.so'"
    Path("main.py").write_text(SUMS.replace("BEFORE", load))
    for factor, steps, code in (2, 5, 0), (2, 10, 0), (3, 15, 64):
        source = Path(f"kernel{steps}.c")
        source.write_text(f"int term(int x) {{ return {factor} * x; }}")
        run([CACHE["CMAKE_C_COMPILER"], "-g", "-shared", "-fPIC", source, "-o", "kernel.so"])
        run([PYTHON, "-B", "main.py", str(steps)], code)


@pytest.mark.parametrize("before", ["", "import imaging"])
def test_an_upgrade_of_an_installed_package_is_seen_and_a_move_is_not(
        before: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    Path("main.py").write_text(SUMS.replace("BEFORE", f"sys.path.append(sys.argv[2]); {before}"))
    starts = ("old", 2, 5, 0), ("moved", 2, 10, 0), ("new", 3, 15, 64), ("old", 2, 15, 0)
    for place, factor, steps, code in starts:
        package = Path(place, "site-packages/imaging")
        package.mkdir(parents=True, exist_ok=True)
        (package / "__init__.py").write_text("from . import terms")
        (package / "terms.py").write_text(f"factor = {factor}")
        run([PYTHON, "-B", "main.py", str(steps), package.parent], code)
