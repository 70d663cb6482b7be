"""A stop reaches ranks whose pages are not in the launcher's folder."""
import os
import shutil
import signal
import subprocess
from collections.abc import Callable, Sequence
from pathlib import Path

import pytest

from tests.launch.nodes import PATIENCE_S, SBX, wait_for
from tests.launch.test_launch_supervise import MPIRUN
from tests.support.mpirun import needs_open_mpi

pytestmark = needs_open_mpi
RUN_FILE = """
grid = [16, 16, 16]
spacing_m = [20.0, 20.0, 20.0]
dt_s = 0.001
steps = 100000
compress = "off"
archive = "archive"
model = { kind = "basin" }
sources = [{ position_m = [160.0, 160.0, 160.0], peak_hz = 10.0, delay_s = 0.15, amplitude = 1e9 }]
receivers_m = [[100.0, 100.0, 100.0]]
"""
WAVE = ["sbx-wave", "run.toml", "--out", "out"]
SUPERVISE = [str(SBX), "supervise", "--"]
NODES = [str(SBX), "run", "--machines=2", "--ranks=2", "--store=stores", "--"]
# Each rank is a machine with a store of its own, and says where its launcher's folder is.
EACH = ["sh", "-c", 'echo "$SBX_PULSE" >pulse$PMIX_RANK; [ -n "$SBX_MEMBER" ] || export '
        'SBX_MACHINE=m$PMIX_RANK SBX_STORE=$PWD/store$PMIX_RANK; exec "$@"', "sh"]
OWN_SHM = "mount -t tmpfs tmpfs /dev/shm"


def container(options: str, setup: str) -> list[str]:
    words = ["unshare", "--map-current-user", "--keep-caps", "--mount", *options.split(),
             "sh", "-c", f'{setup} && exec "$@"', "sh"]
    if subprocess.call([*words, "true"]) != 0:
        pytest.skip("it needs namespaces")
    return words


def stop(folder: Path, command: Sequence[str], disturb: Callable[[], None] = lambda: None) -> int:
    """Signals the job once it steps, and returns its exit code."""
    (folder / "run.toml").write_text(RUN_FILE)
    log = folder / "log"
    # A stop that waits for a run's page then waits for longer than this test.
    site = {"PMIX_MCA_gds": "hash", "SBX_STOP_PATIENCE_S": "1000", "TMPDIR": str(folder),
            "SBX_STORE": str(folder / "store0")}
    with log.open("w") as output:
        job = subprocess.Popen([*command, *WAVE], cwd=folder, stdout=output, stderr=output,
                               env=os.environ | site)
    try:
        wait_for(lambda: "\nstep " in log.read_text() or job.poll() is not None)
        assert job.poll() is None, log.read_text()
        disturb()
        job.send_signal(signal.SIGUSR1)
        code = job.wait(PATIENCE_S)
    finally:
        job.kill()
    assert "stopped on request" in log.read_text()
    return code


@pytest.mark.parametrize("launcher", [[*SUPERVISE, *MPIRUN], NODES], ids=["supervise", "node"])
def test_the_folder_may_be_removed_under_a_run(tmp_path: Path, launcher: list[str]) -> None:
    def wipe() -> None:
        for rank in 0, 1:
            scratch = Path(*Path((tmp_path / f"pulse{rank}").read_text()).parts[:4])
            assert scratch.name.startswith("sbx-")
            shutil.rmtree(scratch, ignore_errors=True)

    assert stop(tmp_path, [*launcher, *EACH]) == 75
    assert stop(tmp_path, [*launcher, *EACH], wipe) == 75


@pytest.mark.parametrize("options, setup", [
    ("", OWN_SHM), ("--pid --fork --kill-child --mount-proc", "true"),
    ("--pid --fork --kill-child --mount-proc", OWN_SHM),
    ("", 'mount -t tmpfs -o size=4k tmpfs "${SBX_PULSE:-/dev/shm}" && '
         'head -c 4096 /dev/zero >"${SBX_PULSE:-/dev/shm}/filler"')],
    ids=["own /dev/shm", "own process ids", "both", "no room"])
def test_ranks_may_be_in_containers(tmp_path: Path, options: str, setup: str) -> None:
    walls = container(options, setup)
    assert stop(tmp_path, [*SUPERVISE, *MPIRUN, *EACH]) == 75
    assert stop(tmp_path, [*SUPERVISE, *MPIRUN, *EACH, *walls]) == 75


def test_mpirun_may_be_in_a_container_with_its_own_network(tmp_path: Path) -> None:
    walls = container("--net", f"{OWN_SHM} && ip link set lo up")
    assert stop(tmp_path, [*SUPERVISE, *MPIRUN, *EACH]) == 75
    assert stop(tmp_path, [*SUPERVISE, *walls, *MPIRUN, *EACH]) == 75
