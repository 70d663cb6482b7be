"""Starts a client on two machines. Needs root, for a private network namespace."""
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

PREFIX = Path(os.environ.get("SBX_PREFIX") or sys.exit("set SBX_PREFIX to an installed sbx"))
CONTROL = "control" in sys.argv[1:]
MPIRUN = "mpirun -q --allow-run-as-root --oversubscribe --bind-to none -n 2 --mca btl vader,self --mca mpi_yield_when_idle 1".split()
MACHINE = ["sh", "-c", 'SBX_MACHINE=m$OMPI_COMM_WORLD_RANK exec "$@"', "sh"]
ENVIRONMENT = os.environ | dict(PYTHONPATH=str(next(PREFIX.glob("lib/python3*/*-packages"))), OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1")


def launch(work, client, words, supervised):
    command = ["unshare", "-n", "sh", "-c", 'ip link set lo up && exec "$@"', "sh", *([PREFIX / "bin/sbx", "supervise", "--"] if supervised else []),
               *MPIRUN, *MACHINE, sys.executable, Path(__file__).with_name(client), work / "out", json.dumps(words)]
    done = subprocess.run(command, env=ENVIRONMENT | {"TMPDIR": str(work)}, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                          stderr=subprocess.STDOUT, text=True, timeout=200)
    print(*dict.fromkeys(line[:220] for line in done.stdout.splitlines() if line.startswith("sbx") or "Error" in line), sep="\n")
    return done.returncode


def verdict(holds, figure):
    print(figure)
    sys.exit(not holds)


def jobs(words, count):
    """Runs `_string_client.py` under `sbx supervise` so many times. Returns each exit code, with how far its result is from that of its own table."""
    with tempfile.TemporaryDirectory() as folder:
        work, results = Path(folder), []
        for _ in range(count):
            code = launch(work, "_string_client.py", words, True)
            results.append((code, float((work / "off").read_text()) if code == 0 else None))
        return results
