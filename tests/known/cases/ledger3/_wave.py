"""Runs sbx-wave under mpirun in a scratch folder. Each rank is a machine."""
import os
import subprocess
import sys
import tempfile
from pathlib import Path

PREFIX = Path(os.environ["SBX_PREFIX"])
CONTROL = "control" in sys.argv
scratch = tempfile.TemporaryDirectory()
work = Path(scratch.name)
MPIRUN = ("mpirun -q --allow-run-as-root --oversubscribe --bind-to none "
          "--mca btl vader,self --mca mpi_yield_when_idle 1 -n").split()
PLACE = ["sh", "-c", 'SBX_MACHINE=m$OMPI_COMM_WORLD_RANK exec "$@"', "sh"]


def wave(ranks, out, **keys):
    """Runs run.toml, and returns the exit code."""
    words = [*MPIRUN, ranks, *PLACE, PREFIX / "bin/sbx-wave",
             work / "run.toml", "--out", work / out]
    for key, value in keys.items():
        words += ["--set", f"{key}={value}"]
    return subprocess.run(list(map(str, words)), stdin=subprocess.DEVNULL,
                          stderr=subprocess.STDOUT, timeout=300).returncode


def verdict(holds, figure):
    print(figure)
    sys.exit(not holds)
