"""A run that a fault has left in the stores does not mislead the tools."""
import shutil
from pathlib import Path

from tests.checkpoint.folders import COUNTER, exported, sbx, start
from tests.support.mpirun import declared, needs_open_mpi

pytestmark = needs_open_mpi


def test_a_lost_folders_name_leads_to_its_last_run(tmp_path: Path) -> None:
    for steps in 10, 20:
        start(COUNTER, tmp_path, "out", steps, -1, "checkpoint_fingerprint=shot")
        shutil.rmtree(tmp_path / "out")
    assert sbx("verify", tmp_path / "stores").count("run /") == 2
    assert exported(tmp_path, "out").min() == 20


@declared(SBX_FOLDER="copied")
def test_a_branch_that_never_began_is_no_run(tmp_path: Path) -> None:
    stores, later = tmp_path / "stores", tmp_path / "later"
    start(COUNTER, tmp_path, "out", 10, -1)
    shutil.copytree(tmp_path / "out", tmp_path / "copy")
    shutil.copytree(stores, tmp_path / "before")
    start(COUNTER, tmp_path, "copy", 10, -1)
    stores.rename(later)
    (tmp_path / "before").rename(stores)
    # A kill has come when only one machine had written the manifests.
    for runs, unwritten in ("0/runs", ""), ("1/runs", "*.manifest"):
        rest = shutil.ignore_patterns("events.jsonl", "folders", "roster", "ended", unwritten)
        shutil.copytree(later / runs, stores / runs, ignore=rest)
    sbx("verify", stores)
    # Or when only one had begun its log.
    log = next(later.glob("0/runs/*/events.jsonl"))
    shutil.copy(log, stores / log.relative_to(later))
    sbx("verify", stores)
    # The same files are too few for a branch that its folder has taken up.
    shutil.copy(later / "0/tenants", stores / "0")
    sbx("verify", stores, code=1)
