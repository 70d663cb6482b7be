"""Starts a client on two machines. Needs root, for a private network namespace."""
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

PREFIX = Path(os.environ.get("SBX_PREFIX") or sys.exit("set SBX_PREFIX to an installed sbx"))
CONTROL = "control" in sys.argv[1:]
MPIRUN = ("mpirun -q --allow-run-as-root --oversubscribe --bind-to none -n 2"
          " --mca btl vader,self --mca mpi_yield_when_idle 1").split()
MACHINE = ["sh", "-c", 'SBX_MACHINE=m$OMPI_COMM_WORLD_RANK exec "$@"', "sh"]
PRELOAD = ["env", f"LD_PRELOAD={PREFIX}/lib/libsbx_preload.so"]
ENVIRONMENT = os.environ | dict(PYTHONPATH=str(next(PREFIX.glob("lib/python3*/*-packages"))),
                                OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1")


def launch(work, client, words, supervised, preload):
    command = ["unshare", "-n", "sh", "-c", 'ip link set lo up && exec "$@"', "sh",
               *[PREFIX / "bin/sbx", "supervise", "--"] * supervised, *MPIRUN, *MACHINE,
               *PRELOAD * preload, sys.executable, Path(__file__).parent / client,
               work / "out", json.dumps(words)]
    done = subprocess.run(command, env=ENVIRONMENT | {"TMPDIR": str(work)}, text=True,
                          stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                          stderr=subprocess.STDOUT, timeout=100)
    for line in done.stdout.splitlines():
        if line.startswith(("sbx", "client")) or "Error" in line:
            print(line[:220])
    return done.returncode


def run(client, words, most_jobs=1, supervised=False, preload=False):
    """Gives the same command until it exits with 0. Returns the codes and the client's result."""
    with tempfile.TemporaryDirectory() as folder:
        work, codes = Path(folder), []
        while len(codes) < most_jobs and 0 not in codes:
            codes.append(launch(work, client, words, supervised, preload))
        return codes, json.loads((work / "result").read_text()) if 0 in codes else None


def verdict(holds, figure):
    print(figure)
    sys.exit(not holds)
