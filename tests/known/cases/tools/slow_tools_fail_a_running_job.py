"""`sbx verify` gives 1 only for damage or missing copies, and `sbx export` writes what is stored.

A sound job runs, and the tools read its stores more slowly than it saves twice. So it is with 2 TB
of state, if machines fail often enough to shorten the interval. The control stops the job first.
"""
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

PREFIX = Path(os.environ["SBX_PREFIX"])
CONTROL = "control" in sys.argv[1:]
RUN_FILE = """grid = [24, 16, 16]
spacing_m = [20.0, 20.0, 20.0]
dt_s = 0.001
steps = 10000000
compress = "off"
checkpoint_every_s = 0.2
model = { kind = "uniform", speed_m_per_s = 1500 }
sources = [{ position_m = [100.0, 160.0, 160.0], peak_hz = 10.0, delay_s = 0.15, amplitude = 1e9 }]
"""
MPIRUN = ("mpirun -q --allow-run-as-root --oversubscribe --bind-to none --mca pml ob1 "
          "--mca btl vader,self --mca mpi_yield_when_idle 1 -n 3").split()
RANK = 'm=m$OMPI_COMM_WORLD_RANK; SBX_MACHINE=$m SBX_STORE=$PWD/stores/$m exec "$@"'


def slow_tool(*words):
    done = subprocess.run([PREFIX / "bin/sbx", *words], text=True, stdout=subprocess.PIPE,
                          stderr=subprocess.STDOUT, env=os.environ | {"LD_PRELOAD": "./slow.so"})
    print(f"{words[0]} gave {done.returncode} |", done.stdout.splitlines()[-1], flush=True)
    return done.returncode != 0


source = Path(__file__).resolve().parent / "_slow_read.c"
with tempfile.TemporaryDirectory() as work:
    os.chdir(work)
    subprocess.run(["cc", "-shared", "-fPIC", "-o", "slow.so", source], check=True)
    Path("run.toml").write_text(RUN_FILE)
    job = subprocess.Popen([*MPIRUN, "sh", "-c", RANK, "sh", PREFIX / "bin/sbx-wave", "run.toml",
                            "--out", "out"], stdout=open("log", "w"), stderr=subprocess.STDOUT)
    while "ms a step" not in Path("log").read_text() and job.poll() is None:
        time.sleep(0.05)
    if CONTROL:
        job.send_signal(signal.SIGUSR1)
        job.wait()
    failures = slow_tool("export", "stores", "--out", "u.npy") + slow_tool("verify", "stores")
    job.send_signal(signal.SIGUSR1)
    job.wait()
    subprocess.run([PREFIX / "bin/sbx", "verify", "stores"], stdout=subprocess.DEVNULL, check=True)
print(f"{failures} of 2 tools failed on sound stores")
sys.exit(failures > 0)
