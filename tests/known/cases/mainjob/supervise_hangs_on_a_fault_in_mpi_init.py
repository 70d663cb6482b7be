"""Ranks die in MPI_Init under `sbx supervise`, and Open MPI's mpirun then often deadlocks.

The supervisor must run the command again after a failure or a stall (docs/cluster.md), and so
finish the job. mpirun is paused for a moment, so that the kill finds the ranks in MPI_Init.
The control has only the pause. With the argument `stop`, the supervisor gets SIGTERM in place of
the kill, and must end. A job counts as hung only if it has had no live rank for 20 s.
"""
import contextlib
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from _site import CONTROL, PREFIX, verdict, wave

JOBS, STALL_S, PATIENCE_S = 24, 3, 20
MPIRUN = ("mpirun -q --allow-run-as-root --oversubscribe --bind-to none -n 4 --mca btl tcp,self"
          " --mca btl_tcp_if_include lo --mca mpi_yield_when_idle 1").split()
Path("run.toml").write_text("""grid = [16, 8, 8]
spacing_m = [20.0, 20.0, 20.0]
dt_s = 0.001
steps = 10
model = { kind = "basin" }
compress = "off"
checkpoint_copies = 1
""")


def children(pid):
    with contextlib.suppress(OSError):
        return [int(child) for task in Path(f"/proc/{pid}/task").iterdir()
                for child in (task / "children").read_text().split()]
    return []


def is_live_rank(pid):
    with contextlib.suppress(OSError):
        name, state = Path(f"/proc/{pid}/stat").read_text().split()[1:3]
        return name == "(sbx-wave)" and state != "Z"


def send(pids, number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def job(number):
    def ranks():
        return [rank for launcher in children(supervisor.pid) for rank in children(launcher)
                if is_live_rank(rank)]

    time.sleep(number * 0.4)
    Path(f"t{number}").mkdir()
    words = [PREFIX / "bin/sbx", "supervise", "--stall-timeout", str(STALL_S), "--", *MPIRUN,
             *wave(out=f"out{number}")]
    supervisor = subprocess.Popen(
        words, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL,
        env=os.environ | {"TMPDIR": str(Path(f"t{number}").resolve())})
    while len(ranks()) < 4 and supervisor.poll() is None:
        time.sleep(0.001)
    launcher = children(supervisor.pid)
    send(launcher, signal.SIGSTOP)
    time.sleep(0.5)
    if "stop" in sys.argv and not CONTROL:
        supervisor.terminate()
    elif not CONTROL:
        send(ranks()[:1], signal.SIGKILL)
    time.sleep(0.2)
    send(launcher, signal.SIGCONT)
    seen = time.monotonic()
    while supervisor.poll() is None:
        time.sleep(0.05)
        if ranks():
            seen = time.monotonic()
        elif time.monotonic() > seen + PATIENCE_S:
            send([supervisor.pid, *children(supervisor.pid)], signal.SIGKILL)
            supervisor.wait()
            return "hung"
    return supervisor.returncode


with ThreadPoolExecutor(JOBS) as pool:
    ends = list(pool.map(job, range(JOBS)))
print(*ends)
verdict(set(ends) <= ({0, 75} if "stop" in sys.argv else {0}),
        f"{ends.count('hung')} of {JOBS} jobs hung with no rank, with --stall-timeout {STALL_S}")
