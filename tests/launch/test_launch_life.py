"""sbx's own work is life, under both launchers and on any host. A stuck rank shows none."""
import subprocess
from pathlib import Path

import h5py
import numpy as np
import pytest

from bench.rig import BUILD
from tests.launch.nodes import sbx
from tests.launch.test_launch_supervise import MPIRUN
from tests.support.mpirun import PYTHON

TIMEOUT = ["--stall-timeout", "3", "--max-failures", "1"]
# As on another host, the supervisor sees nothing of rank 1 but its lines.
ELSEWHERE = '[ "$OMPI_COMM_WORLD_RANK" = 0 ] || ' \
            'export SBX_PULSE_SOCKET= SBX_PULSE="absent] sbx: [$SBX_PULSE"; exec "$@"'
# Rank 1's reads and syncs of the files with SLOW_PATH in their path take their time.
SLOW_DISK = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static double unsynced[4096];
static void take_time(int file, double bytes) {
  char link[64], path[4096] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  if (readlink(link, path, sizeof path - 1) <= 0 || !strstr(path, getenv("SLOW_PATH"))) return;
  if (atoi(getenv("PMIX_RANK")) != 1) return;
  for (double s = bytes / atof(getenv("SLOW_BYTES_PER_S")); s > 0; s -= 0.01) usleep(10000);
}
ssize_t pread(int file, void *bytes, size_t count, off_t offset) {
  if (!unsynced[file]) take_time(file, count);
  return syscall(SYS_pread64, file, bytes, count, offset);
}
ssize_t pwrite(int file, const void *bytes, size_t count, off_t offset) {
  unsynced[file] += count;
  return syscall(SYS_pwrite64, file, bytes, count, offset);
}
int fsync(int file) {
  take_time(file, unsynced[file]);
  unsynced[file] = 0;
  return syscall(SYS_fsync, file);
}
"""
GRID = [64, 32, 32]
BOX_BYTES = 4 * 32 * 32 * 32


def launcher(name: str, folder: Path) -> list[object]:
    if name == "node":
        return ["run", "--machines", 2, "--ranks", 2, "--store", folder / "store", *TIMEOUT, "--"]
    return ["supervise", *TIMEOUT, "--", *MPIRUN, "sh", "-c", ELSEWHERE, "sh"]


def wave_on_slow_disk(name: str, folder: Path, path: str, bytes_per_s: float,
                      model: str = "model.npy") -> "subprocess.CompletedProcess[str]":
    subprocess.run(["cc", "-shared", "-fPIC", "-o", folder / "slow.so", "-x", "c", "-"],
                   input=SLOW_DISK, text=True, check=True)
    np.save(folder / "model.npy", np.full(GRID, 2000, np.float32))
    with h5py.File(folder / "model.h5", "w") as file:
        file.create_dataset("vp", data=np.load(folder / "model.npy"), chunks=(2, 32, 32))
    (folder / "run.toml").write_text(f"""
        grid = {GRID}
        spacing_m = [20.0, 20.0, 20.0]
        dt_s = 0.001
        steps = 4
        checkpoint_copies = 1
        compress = "off"
        layout = "slabs"
        model = {{ file = "{model}", z_starts_at = "top" }}
        sources = [{{ position_m = [99.0, 99.0, 99.0], peak_hz = 10, delay_s = 0, amplitude = 1 }}]
        receivers_m = [[200.0, 200.0, 200.0]]
        snapshot_every_steps = 2
        snapshot_file_limit_gb = 1e-6
        """)
    return sbx(*launcher(name, folder), "env", f"LD_PRELOAD={folder}/slow.so",
               f"SLOW_PATH={path}", f"SLOW_BYTES_PER_S={bytes_per_s}", BUILD / "bin/sbx-wave",
               folder / "run.toml", "--out", folder / "out")


@pytest.mark.parametrize("name", ["node", "supervise"])
def test_a_snapshot_on_a_slow_disk_is_no_stall(tmp_path: Path, name: str) -> None:
    result = wave_on_slow_disk(name, tmp_path, "state_2", 2 * BOX_BYTES / 7)
    assert result.returncode == 0 and "no progress" not in result.stderr


def test_a_model_that_a_library_reads_slowly_on_another_host_is_no_stall(tmp_path: Path) -> None:
    result = wave_on_slow_disk("supervise", tmp_path, "model.h5", BOX_BYTES / 9, "model.h5")
    assert result.returncode == 0 and "no progress" not in result.stderr


@pytest.mark.parametrize(("name", "step"), [("node", 4), ("supervise", 2)])
def test_a_hung_disk_is_a_stall(tmp_path: Path, name: str, step: int) -> None:
    """The last snapshot is written once the run has finished."""
    result = wave_on_slow_disk(name, tmp_path, f"state_{step}", 1e-3)
    assert result.returncode == 70 and "no progress" in result.stderr


# Rank 1 is in `stuck`, and rank 0 waits for it in sbx.
STUCK = """
import sys
import numpy as np
from mpi4py import MPI
import sbx
comm, u = MPI.COMM_WORLD, np.zeros((4, 4, 4))
def stuck():
    while comm.rank == 1:
        run.progress()
with sbx.Run(comm, steps=4, checkpoint_folder=sys.argv[1], checkpoint_every_steps=1,
             checkpoint_copies=1, checkpoint_fingerprint="stuck") as run:
    run.protect_field("u", u, (8, 4, 4), sbx.Box((4 * comm.rank, 0, 0), u.shape))
    run.no_test_steps()
    run.solve(step=lambda n: np.add(u, 1, out=u), after_step=lambda n: stuck())
"""


@pytest.mark.parametrize("name", ["node", "supervise"])
def test_a_busy_loop_of_calls_into_sbx_is_a_stall(tmp_path: Path, name: str) -> None:
    result = sbx(*launcher(name, tmp_path), PYTHON, "-c", STUCK, tmp_path / "out",
                 env={"PYTHONPATH": str(BUILD / "python")})
    assert result.returncode == 70 and "no progress" in result.stderr


# The loop runs in step `at`, or after it, and rank 0 waits long for rank 1 in each of its calls.
LATE = """
import sys, time
import numpy as np
from mpi4py import MPI
import sbx
folder, call, place, at = sys.argv[1:]
comm, u, v = MPI.COMM_WORLD, np.zeros((4, 8, 8)), np.zeros((4, 8, 8))
box = sbx.Box((4 * comm.rank, 0, 0), u.shape)
with sbx.Run(comm, steps=4, compress="off", checkpoint_folder=folder, checkpoint_copies=1,
             checkpoint_fingerprint="late") as run:
    run.protect_field("u", u, (8, 8, 8), box)
    run.no_test_steps()
    plan = run.plan_transpose(u.dtype, box, sbx.Box((4 - 4 * comm.rank, 0, 0), u.shape))
    laplacian = run.plan_fft(u.dtype, (8, 8, 8), (1, 1, 1), box).plan_laplacian()
    calls = {"exchange": lambda: plan.exchange(u, v), "operator": lambda: laplacian.apply([u], [v])}
    def loop(here, n):
        while (here, n) == (place, int(at)):
            time.sleep(0.6 * comm.rank)
            calls[call]()
            print("a turn has ended", flush=True)
    def step(n):
        np.add(u, 1, out=u)
        loop("step", n)
    run.solve(step=step, after_step=lambda n: loop("output", n))
"""


@pytest.mark.parametrize(("name", "call", "place", "step"), [
    ("node", "exchange", "step", 2), ("node", "operator", "output", 2),
    ("supervise", "operator", "step", 0)])
def test_an_endless_loop_of_slow_exchanges_is_a_stall(tmp_path: Path, name: str, call: str,
                                                      place: str, step: int) -> None:
    result = sbx(*launcher(name, tmp_path), PYTHON, "-c", LATE, tmp_path / "out", call, place, step,
                 env={"PYTHONPATH": str(BUILD / "python")})
    assert result.returncode == 70 and "no progress" in result.stderr
    assert "a turn has ended" in result.stdout
