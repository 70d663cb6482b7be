"""Runs that share the machines' stores: each output folder finds its own, and no other."""
import json
import shutil
import subprocess
from pathlib import Path
from typing import Any

import pytest

from tests.support.mpirun import BUILD, PYTHON, declared, mpirun, needs_open_mpi

pytestmark = needs_open_mpi
# Each rank is a machine. A shot adds its own number at each step, under one fingerprint for all.
PROGRAM = """if True:
    import json, os, sys, numpy as np, sbx
    from pathlib import Path
    from mpi4py import MPI
    world, root, job = MPI.COMM_WORLD, Path(sys.argv[1]), json.loads(sys.argv[2])
    group, machine = divmod(world.rank, job["machines"])
    sbx.join_job(world, "independent")
    comm = world.Split(group)
    os.environ.update(SBX_MACHINE=f"m{machine}", SBX_HOLDER_WAIT_S="0.1",
                      SBX_STORE=str(root / "stores" / job["stores"][machine]))
    for folder, rate in list(job["shots"].items())[group::job["groups"]]:
        u, began = np.zeros((1, 3, 3)), []
        with sbx.exit_on_error(), sbx.Run(
                comm, steps=90, compress="lossless", progress=False,
                checkpoint_fingerprint=job["name"].format(rate), validated=job["blind"],
                checkpoint_folder=folder and root / folder.format(machine)) as run:
            run.protect_field("u", u, (comm.size, 3, 3), ((comm.rank, 0, 0), u.shape))
            amplitude = lambda n: rate if n >= job["onset"] else 1
            step = ({"step": lambda n: np.add(u, amplitude(n), out=u)} if job["numbered"] else
                    {"advance": lambda a: np.add(u, a[0], out=u),
                     "sources": lambda n: [amplitude(n)]})
            run.solve(**step, energy=lambda: float(np.sum(u * u)), last_step=job["steps"],
                      before_steps=began.append)
        assert (u == sum(map(amplitude, range(job["steps"])))).all()
        if comm.rank == 0:
            (root / f"began{rate}").write_text(str(began[0]))"""


def survey(root: Path, steps: int, shots: dict[str, int], groups: int = 1,
           stores: str = "ab", **keys: object) -> list[int]:
    """Runs the shots, which must be right, and returns the steps that they began at."""
    job = {"steps": steps, "shots": shots, "groups": groups, "machines": len(stores),
           "stores": stores, "name": "all", "blind": False, "numbered": False, "onset": 0, **keys}
    mpirun([PYTHON, "-c", PROGRAM, root, json.dumps(job)], [groups * len(stores)])
    return [int((root / f"began{rate}").read_text()) for rate in shots.values()]


def status(store: Path) -> Any:
    return json.loads(subprocess.check_output([BUILD / "bin/sbx", "status", store, "--json"]))[0]


def test_a_fingerprint_gives_no_shot_another_s_store(tmp_path: Path) -> None:
    assert survey(tmp_path, 10, {"one": 1}) == [0]
    assert survey(tmp_path, 10, {"two": 2, "": 3}) == [0, 0]
    assert survey(tmp_path, 20, {"": 3, "two": 2, "one": 1}) == [10, 10, 10]


@pytest.mark.parametrize("numbered", [False, True])
@declared(SBX_FOLDER="moved")
def test_a_new_folder_resumes_the_problem_that_it_names(tmp_path: Path, numbered: bool) -> None:
    for job, stores in enumerate(("abc", "abc", "dcb")):
        shots = {f"job{job}/one": 1, f"job{job}/two": 2}
        assert survey(tmp_path, 10 * job + 10, shots, stores=stores, name="shot {}",
                      numbered=numbered) == [10 * job] * 2
        assert len(list(tmp_path.glob("stores/b/**/roster"))) == 2 * job + 2


@pytest.mark.parametrize("keys", [{"numbered": True}, {"numbered": True, "blind": True},
                                  {"onset": 9}], ids=str)
def test_another_shot_s_store_is_left_as_it_was(tmp_path: Path, keys: dict[str, Any]) -> None:
    def files() -> dict[Path, bytes]:
        return {path: path.read_bytes() for path in tmp_path.glob("stores/*/checkpoints/*/*")}

    survey(tmp_path, 10, {"one": 1}, **keys)
    before = files()
    assert survey(tmp_path, 10, {"two": 2}, **keys) == [0]
    assert before and files() == before
    assert survey(tmp_path, 20, {"two": 2, "one": 1}, **keys) == [10, 10]


@declared(SBX_FOLDER="moved")
def test_a_fingerprint_alone_gives_no_result_that_cannot_be_compared(tmp_path: Path) -> None:
    survey(tmp_path, 10, {"one": 1}, numbered=True, blind=True)
    with pytest.raises(AssertionError, match="sbx cannot compare it"):
        survey(tmp_path, 10, {"two": 2}, numbered=True, blind=True)


def test_a_survey_s_fingerprint_leads_to_no_store(tmp_path: Path,
                                                  monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("SBX_FINGERPRINT", "survey")
    assert [survey(tmp_path, 10, {folder: 1}, name="") for folder in ("one", "two")] == [[0], [0]]


def test_a_new_folder_takes_no_store_from_the_ranks_beside_it(tmp_path: Path) -> None:
    survey(tmp_path, 10, {"one": 1})
    survey(tmp_path, 20, {"one": 1, "twin": 1}, groups=2)
    assert len(list(tmp_path.glob("stores/b/**/roster"))) == 2


@pytest.mark.parametrize("lost, branches", [("mark", 1), ("folder", 2)])
@declared(SBX_FOLDER="moved")
def test_a_machine_that_missed_the_following_learns_of_it(tmp_path: Path, lost: str,
                                                          branches: int) -> None:
    survey(tmp_path, 10, {"old": 1}, stores="abc")
    unaware = {store: store.read_bytes() for store in tmp_path.glob("stores/[bc]/tenants")}
    assert survey(tmp_path, 20, {"new": 1}, stores="abc") == [10]
    for store, content in unaware.items():
        store.write_bytes(content)
    for mark in list(tmp_path.glob("new/.sbx/checkpoints/*/mark")):
        mark.unlink()
    if lost == "folder":
        shutil.rmtree(tmp_path / "new")
    assert survey(tmp_path, 30, {"new": 1}, stores="abc") == [20]
    stores = tmp_path.glob("stores/*")
    assert [len(list(store.glob("runs/*"))) for store in stores] == [branches] * 3


def test_shots_that_begin_together_keep_apart(tmp_path: Path) -> None:
    shots = {"one": 1, "two": 2, "three": 3}
    assert survey(tmp_path, 10, shots, groups=3) == [0, 0, 0]
    assert survey(tmp_path, 20, shots, groups=3) == [10, 10, 10]
    assert [len(list(store.glob("runs/*"))) for store in tmp_path.glob("stores/*")] == [2, 2]


def test_a_link_names_the_folder_that_it_points_to(tmp_path: Path) -> None:
    for name in ("first", "second"):
        (tmp_path / name).mkdir()
    link = tmp_path / "link"
    link.symlink_to("first")
    survey(tmp_path, 10, {"link/one": 1, "link/two": 2})
    link.unlink()
    link.symlink_to("second")
    assert survey(tmp_path, 10, {"link/one": 3, "link/two": 4}) == [0, 0]
    for mark in list(tmp_path.glob("first/*/.sbx")):
        shutil.rmtree(mark)
    assert survey(tmp_path, 20, {"first/one": 1, "first/two": 2}) == [10, 10]


@declared(SBX_FOLDER="moved")
def test_a_store_follows_a_folder_that_only_one_machine_has(tmp_path: Path) -> None:
    survey(tmp_path, 10, {"disk{}/old/one": 1, "disk{}/old/two": 2})
    (tmp_path / "disk0/old").rename(tmp_path / "disk0/new")
    moved = {"disk{}/new/one": 1, "disk{}/new/two": 2}
    assert survey(tmp_path, 20, moved) == [10, 10]
    shutil.rmtree(tmp_path / "disk0")
    assert survey(tmp_path, 30, moved) == [20, 20]


@pytest.mark.parametrize("unknown", [["tenants"], ["tenants", "folders"]], ids=["0.3", "0.1"])
def test_stores_with_no_register_resume(tmp_path: Path, unknown: list[str]) -> None:
    survey(tmp_path, 10, {"one": 1})
    for name in unknown:
        for store in "ab":
            (tmp_path / "stores" / store / name).unlink()
    shutil.rmtree(tmp_path / "one")
    assert survey(tmp_path, 10, {"one": 1, "two": 2}) == [10, 0]
    assert survey(tmp_path, 20, {"two": 2, "one": 1}) == [10, 10]


def test_a_line_that_a_crash_cut_short_claims_nothing(tmp_path: Path) -> None:
    for store, torn in zip("ab", (b">.\0runs/other-0", b">.\0runs/ot\0\0\0\0")):
        (tmp_path / "stores" / store).mkdir(parents=True)
        (tmp_path / "stores" / store / "tenants").write_bytes(torn)
    survey(tmp_path, 10, {"one": 1})
    assert not list(tmp_path.glob("stores/*/runs"))


def test_two_machines_with_one_store_hold_one_copy(tmp_path: Path) -> None:
    for steps in (10, 20, 30):
        assert survey(tmp_path, steps, {"disk{}/out": 1}, stores="abcb") == [steps - 10]
        assert len(list(tmp_path.glob("stores/b/**/roster"))) == 1


def test_status_shows_the_shot_that_ran_last(tmp_path: Path) -> None:
    for folder, rate, steps in ("one", 1, 30), ("two", 2, 10), ("three", 3, 5), ("one", 1, 31):
        survey(tmp_path, steps, {folder: rate})
        shown = status(tmp_path / "stores/b")
        assert (shown["folder"], shown["saved_step"]) == (str(tmp_path / folder), steps)
