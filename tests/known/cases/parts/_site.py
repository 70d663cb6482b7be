"""Runs sbx-wave on machines whose own disks all have the same path. Needs root, for namespaces."""
import os
import subprocess
import sys
from pathlib import Path

PREFIX = Path(os.environ.get("SBX_PREFIX") or sys.exit("set SBX_PREFIX to an installed sbx"))
CONTROL = "control" in sys.argv[1:]
MPIRUN = ("mpirun -q --allow-run-as-root --oversubscribe --bind-to none"
          " --mca btl vader,self --mca mpi_yield_when_idle 1"
          " --mca btl_vader_single_copy_mechanism none").split()
RUN_FILE = """
grid = [48, 30, 24]
spacing_m = [20.0, 20.0, 20.0]
dt_s = 0.001
steps = 70
model = { kind = "basin" }
sources = [{ position_m = [300.0, 200.0, 200.0], peak_hz = 15.0, delay_s = 0.04, amplitude = 1e9 }]
receivers_m = [[500.0, 300.0, 260.0]]
compress = "off"
snapshot_every_steps = 30
snapshot_file_limit_gb = 1e-5
"""


def run(work, machines, *words):
    """A rank for each letter. `work`/LETTER is that machine's disk. Returns the exit code."""
    (work / "run.toml").write_text(RUN_FILE)
    local = work / "local"
    local.mkdir(exist_ok=True)
    command = []
    for name in machines:
        (work / name).mkdir(exist_ok=True)
        command += [":", "-n", "1", "unshare", "-m", "sh", "-c",
                    'mount --rbind "$1" "$2" && shift 2 && exec "$@"', "sh", work / name, local,
                    "env", f"SBX_MACHINE={name}", f"SBX_STORE={local}/store",
                    PREFIX / "bin/sbx-wave", work / "run.toml", "--out", local / "out", *words]
    done = subprocess.run([*MPIRUN, *command[1:]], stdin=subprocess.DEVNULL, text=True,
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=100)
    print(machines, done.returncode, done.stdout.strip().splitlines()[-1][:200])
    return done.returncode


def verdict(holds, figure):
    print(figure)
    sys.exit(not holds)
