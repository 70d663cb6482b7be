"""A large file goes on where it was, and ends with the bytes of an undisturbed run."""
import json
import shutil
import subprocess
from pathlib import Path

import numpy as np
import pytest

from bench.workloads import as_toml
from tests.support.mpirun import needs_open_mpi
from tests.wave.solver import Array, exact_outputs, launch, small_shot, summary, write_run

pytestmark = needs_open_mpi

IN_PARTS = 1e-5
Writes = list[tuple[str, int, int]]


class Site:
    """Machines named by letters, which share `--out` or have their own."""

    def __init__(self, root: Path, is_shared: bool = True, **changes: object) -> None:
        self.root, self.is_shared = root, is_shared
        root.mkdir(exist_ok=True)
        self.file = write_run(root, small_shot(**{
            "grid": [68, 45, 40], "steps": 110, "checkpoint_every_s": 600, "checkpoint_copies": 2,
            "snapshot_every_steps": 30, **changes}))
        subprocess.check_call(["cc", "-shared", "-fPIC", Path(__file__).with_name("faulty_disk.c"),
                               "-o", root / "disk.so"])

    def out(self, machine: str = "a") -> Path:
        return self.root / ("out" if self.is_shared else f"{machine}/out")

    def run(self, machines: str, files: str = "none", last_sync: int = 0, is_slow: bool = False,
            **keys: object) -> Writes:
        """A rank for each letter. Gives the writes to the `files` of .progress."""
        log = self.root / "log"
        log.write_text("")
        command: list[str] = []
        for machine in machines:
            (self.root / machine).mkdir(exist_ok=True)
            command += [
                "-n", "1", "-wdir", str(self.root / machine), "env", f"SBX_MACHINE={machine}",
                "SBX_STORE=store", f"LD_PRELOAD={self.root}/disk.so", f"DISK_LOG={log}",
                f"DISK_FILES=*/.progress/{files}", f"DISK_LAST_SYNC={last_sync}",
                *["DISK_IS_SLOW=1"] * is_slow, "sbx-wave", str(self.file), "--out",
                str(self.out()) if self.is_shared else "out",
                *(f"--set={key}={as_toml(value)}" for key, value in keys.items()), ":"]
        job = launch(command[:-1])
        errors = job.communicate(timeout=300)[1]
        assert (job.returncode != 0) == (last_sync > 0), errors
        return [(path, int(offset), int(count))
                for path, offset, count in map(str.split, log.read_text().splitlines())]

    def state(self, step: int, first: str = "a") -> Array:
        out = self.out(first)
        if (out / f"state_{step}.npy").exists():
            return np.asarray(np.load(out / f"state_{step}.npy"))
        listed = json.loads((out / f"state_{step}.json").read_text())
        whole = np.full([2, *listed["grid"]], np.nan, np.float32)
        for part in listed["parts"]:
            values = np.load(self.out(part["machine"]) / part["file"])
            (x, y, z), (_, nx, ny, nz) = part["origin"], values.shape
            whole[:, x:x + nx, y:y + ny, z:z + nz] = values
        return whole

    def drafts(self) -> list[Path]:
        return [path for path in self.root.glob("**/.progress/**/*")
                if path.is_file() and path.suffix not in ("", ".receipt")]


@pytest.fixture(scope="module")
def truth(tmp_path_factory: pytest.TempPathFactory) -> Site:
    site = Site(tmp_path_factory.mktemp("truth"))
    site.run("ab")
    return site


def assert_true_states(site: Site, truth: Site, first: str = "a") -> None:
    for step in 30, 60, 90, 110:
        assert site.state(step, first).tobytes() == truth.state(step).tobytes()
    assert site.drafts() == []


@pytest.mark.parametrize("name, amplitude", [("traces.npy", 1e9), ("traces.sgy", 1e9),
                                             ("traces.sgy", 1e60)])
def test_traces_go_on_with_other_ranks_and_another_first_machine(tmp_path: Path, name: str,
                                                                 amplitude: float) -> None:
    """The loud source's trace is the first, so only the note can tell the header of its peak."""
    source = small_shot()["sources"][0] | {"amplitude": amplitude}
    receivers = [[110.0, 150.0, 90.0], *([700.0 + n / 9, 600.0, 300.0] for n in range(2500))]
    keys = {"receivers_m": receivers, "sources": [source], "precision": "float64", "steps": 70,
            "positions": "exact", "snapshot_every_steps": 0, "dt_s": 0.0012345}
    site, whole = Site(tmp_path / "cut", True, **keys), Site(tmp_path / "whole", True, **keys)
    whole.run("ab")
    site.run("abc")
    (site.out() / name).unlink()
    site.run("abc", f"{name}.*", last_sync=2)
    second = site.run("bbac", f"{name}.*", last_sync=2, layout="pencils")
    third = site.run("cb", f"{name}.*")
    assert 10_000 < second[0][1] < third[0][1]
    assert exact_outputs(site.out()) == exact_outputs(whole.out())
    assert site.run("bc", "traces.*") == [] and not (site.out() / ".progress").exists()


@pytest.mark.parametrize("limit_gb", [1, IN_PARTS], ids=["whole", "in_parts"])
def test_a_slow_snapshot_is_finished_between_later_steps_of_later_starts(
        tmp_path: Path, limit_gb: float) -> None:
    keys = {"grid": [40, 36, 30], "steps": 1250, "snapshot_every_steps": 620}
    whole = Site(tmp_path / "whole", True, **keys)
    whole.run("ab")
    site = Site(tmp_path / "cut", True, snapshot_file_limit_gb=limit_gb, **keys)
    site.run("abc", "state_620.*npy*", last_sync=2, is_slow=True)
    site.run("bc", "state_1240.*npy*", last_sync=1)
    assert site.state(620).tobytes() == whole.state(620).tobytes()
    assert site.run("bc", "state_620.*npy*") == []
    assert summary(site.out())["first_step"] >= 620 and site.drafts() == []
    assert site.state(1240).tobytes() == whole.state(1240).tobytes()
    assert len(list(site.out().glob("*.parts"))) == (3 if limit_gb == IN_PARTS else 0)


@pytest.mark.parametrize("machines", ["cb", "bbaac"])
@pytest.mark.parametrize("is_shared", [True, False], ids=["shared", "local"])
def test_parts_go_on_where_they_lie(tmp_path: Path, truth: Site, is_shared: bool,
                                    machines: str) -> None:
    site = Site(tmp_path, is_shared, snapshot_file_limit_gb=IN_PARTS)
    site.run("abcc", snapshot_file_limit_gb=1)
    site.run("abcc", "state_30.*npy", last_sync=2, layout="pencils")
    begun = {path.with_suffix("").name for path in site.drafts() if path.suffix == ".note"
             and path.stat().st_size > 0 and (is_shared or path.parts[-5] in machines)}
    writes = site.run(machines, "state_30.*npy")
    assert begun and begun <= {Path(path).name for path, _, _ in writes}
    assert not begun & {Path(path).name for path, offset, _ in writes if offset < 10_000}
    if not is_shared and "a" not in machines:
        shutil.rmtree(site.out("a"))
    assert_true_states(site, truth, machines[0])


def test_only_a_lost_machines_parts_are_written_again(tmp_path: Path, truth: Site) -> None:
    site = Site(tmp_path, False, snapshot_file_limit_gb=IN_PARTS)
    site.run("abc")
    assert site.run("bca", "*.parts/*.npy") == []
    for first in "ab":
        assert_true_states(site, truth, first)
    shutil.rmtree(tmp_path / "c")
    assert {Path(path).name for path, _, _ in site.run("bda", "*.parts/*.npy")} == {"2.npy"}
    assert_true_states(site, truth, "b")
    site.run("abd")
    assert_true_states(site, truth, "a")


def test_an_absent_first_machines_lists_keep_their_parts(tmp_path: Path, truth: Site) -> None:
    site = Site(tmp_path, False, snapshot_file_limit_gb=IN_PARTS)
    site.run("abc")
    site.run("bc", snapshot_file_limit_gb=1)
    assert_true_states(site, truth, "a")


@pytest.mark.parametrize("is_saved", [False, True])
@pytest.mark.parametrize("limit_gb", [1, IN_PARTS], ids=["whole", "in_parts"])
def test_a_start_frees_the_room_of_a_draft_that_it_will_not_finish(
        tmp_path: Path, limit_gb: float, is_saved: bool) -> None:
    site = Site(tmp_path, False, snapshot_file_limit_gb=limit_gb, steps=70)
    site.run("ab", "state_30.*npy*", last_sync=2 if is_saved else 1, is_slow=is_saved)
    assert site.drafts()
    site.run("ab", "traces.npy.*", last_sync=1, snapshot_every_steps=0)
    assert not list(tmp_path.glob("?/out/**/state_*"))


@pytest.mark.parametrize("limit_gb", [1, IN_PARTS], ids=["whole", "in_parts"])
def test_a_draft_of_steps_that_are_taken_again_is_deleted(tmp_path: Path, truth: Site,
                                                          limit_gb: float) -> None:
    site = Site(tmp_path, snapshot_file_limit_gb=limit_gb)
    lossy = {"compress": "always", "tolerance": 0.1}
    site.run("ab", "state_70.*npy*", 2, False, snapshot_every_steps=70, **lossy)
    site.run("ab", "state_110.*npy*", 2, False, snapshot_every_steps=110, **lossy)
    assert site.drafts()
    site.run("ab")
    assert_true_states(site, truth)
    assert len(list(site.out().glob("*.parts"))) == (4 if limit_gb == IN_PARTS else 0)


@pytest.mark.parametrize("harmed", ["", ".note"], ids=["draft", "note"])
def test_a_draft_that_has_lost_bytes_begins_anew(tmp_path: Path, truth: Site, harmed: str) -> None:
    site = Site(tmp_path)
    site.run("ab")
    (site.out() / "state_110.npy").unlink()
    site.run("ab", "state_110.*", last_sync=2)
    with open(f"{min(site.drafts())}{harmed}", "r+b") as file:
        file.write(b"\x01") if harmed else file.truncate(9000)
    assert site.run("ab", "state_110.*")[0][1] == 0
    assert_true_states(site, truth)
