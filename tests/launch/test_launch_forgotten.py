"""What a lost place or a wiped disk hides from the nodes must cost no save, and end no job."""
import contextlib
import os
import shutil
import signal
from collections.abc import Iterator
from pathlib import Path

import pytest

from tests.launch.nodes import PATIENCE_S, Nodes, wait_for
from tests.support.mpirun import BUILD, PYTHON, needs_open_mpi

pytestmark = needs_open_mpi
# Takes the test's folder and the names of its runs. A run steps until there is a file NAME.end.
# With {} in its name, it has a folder on each machine, and writes there.
PROGRAM = """if True:
    import os, pathlib, sys, time, numpy as np, sbx
    from mpi4py import MPI
    comm, root = MPI.COMM_WORLD, pathlib.Path(sys.argv[1])
    (root / f"pid{comm.rank}").write_text(str(os.getpid()))
    for name in sys.argv[2:]:
        folder = root / name.format(os.environ["SBX_MACHINE"])
        folder.mkdir(exist_ok=True)
        u = np.zeros((12 // comm.size, 4, 4))

        def after_step(step):
            time.sleep(0.02)
            if "{}" in name:
                (folder / f"frame{step}").touch()
            if comm.bcast((root / f"{name}.end").exists()):
                run.end_here("for_now")

        with sbx.exit_on_error(), sbx.Run(
                comm, steps=100000, checkpoint_folder=folder, progress=False, compress="off",
                checkpoint_every_steps=5, checkpoint_fingerprint=name,
                checkpoint_copies=1 if name == "single" else 2,
                checkpoint_archive=root / "archive" if name == "archived" else "") as run:
            run.protect_field("u", u, (12, 4, 4), ((len(u) * comm.rank, 0, 0), u.shape))
            run.no_test_steps()
            run.independent()
            run.solve(sources=lambda n: [1.0], advance=lambda s: np.add(u, s[0], out=u),
                      energy=lambda: float(np.sum(u * u)), after_step=after_step,
                      before_steps=lambda n: print(f"{name} begins at {n}", flush=True))"""


@pytest.fixture
def nodes(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Nodes]:
    monkeypatch.setenv("PYTHONPATH", str(BUILD / "python"))
    with contextlib.closing(Nodes(tmp_path, 6)) as made:
        made.listed = 3
        made.options = ["--ranks", 2, "--spares", 1, "--timeout", 2]
        made.program = [PYTHON, "-c", PROGRAM, tmp_path, "archived"]
        yield made


def logs(nodes: Nodes) -> str:
    return "".join(path.read_text() for path in nodes.folder.glob("log*"))


def await_save(nodes: Nodes) -> None:
    def saves() -> int:
        # Unlike a glob, a walk bears a folder that vanishes under it.
        return sum(Path(folder, "events.jsonl").read_text().count('"checkpoint_saved"')
                   for store in nodes.folder.glob("store*")
                   for folder, _, names in os.walk(store) if "events.jsonl" in names)
    before = saves()
    wait_for(lambda: saves() > before + 4)


def replace(nodes: Nodes, gone: int, new: int) -> None:
    nodes.kill(gone)
    nodes.start(new)
    wait_for(lambda: "is now a member" in nodes.log(new))


def test_a_holder_that_has_lost_its_place_brings_its_pieces(nodes: Nodes) -> None:
    (nodes.folder / "single.end").touch()
    nodes.program[-1] = "single"
    nodes.start(0, 1, 2)
    assert nodes.wait() == [0, 0, 0]

    nodes.program[-1:] = ["first", "single"]
    nodes.start(0, 1, 2)
    await_save(nodes)
    replace(nodes, 1, 3)
    (nodes.folder / "first.end").touch()
    wait_for(lambda: "that may hold a checkpoint" in logs(nodes))
    nodes.start(1)
    assert [nodes.running[node].wait(PATIENCE_S) for node in (0, 2, 3)] == [0, 0, 0]
    assert logs(nodes).count("single begins at 0") == 2
    assert "PASSING OVER" not in logs(nodes)


def test_a_machine_with_written_files_is_waited_for_and_gets_its_ranks_back(nodes: Nodes) -> None:
    nodes.program[-1] = "out-{}"
    nodes.start(0, 1, 2)
    await_save(nodes)
    nodes.kill(1)
    wait_for(lambda: "files that the program wrote" in logs(nodes))
    (nodes.folder / "out-{}.end").touch()
    nodes.start(1)
    assert nodes.wait() == [0, 0, 0]


@pytest.mark.parametrize("death", [signal.SIGKILL, signal.SIGSEGV], ids=["drained", "moved"])
def test_rank_0_returns_to_its_files_after_two_deaths(nodes: Nodes, death: int) -> None:
    nodes.program[-1] = "out-{}"
    nodes.start(0, 1, 2)
    for _ in range(2):
        await_save(nodes)
        os.kill(int((nodes.folder / "pid0").read_text()), death)
        starts = logs(nodes).count("begins at")
        wait_for(lambda: logs(nodes).count("begins at") >= starts + 2 or "GAP" in logs(nodes))
    (nodes.folder / "out-{}.end").touch()
    assert nodes.wait() == [0, 0, 0]


def test_wiped_former_members_do_not_end_a_job_that_cannot_reach_them(nodes: Nodes) -> None:
    nodes.start(0, 1, 2)
    for gone in 0, 1, 2:
        await_save(nodes)
        replace(nodes, gone, gone + 3)
        shutil.rmtree(nodes.store(gone))
    await_save(nodes)
    for node in 3, 4, 5:
        nodes.signal(node, signal.SIGSTOP)
    nodes.start(0, 1, 2)
    assert [nodes.running[node].wait(PATIENCE_S) for node in (0, 1, 2)] == [64, 64, 64]
    assert "may still be running" in logs(nodes)
    nodes.kill(0, 1, 2)
    for node in 3, 4, 5:
        nodes.signal(node, signal.SIGCONT)
    (nodes.folder / "archived.end").touch()
    assert nodes.wait() == [0, 0, 0]
