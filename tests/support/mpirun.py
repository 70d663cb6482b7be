"""Runs a program on pretended machines, under whichever MPI the build uses."""

import contextlib
import os
import re
import subprocess
import sys
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]
BUILD = Path(os.environ.get("SBX_BUILD", ROOT / "build")).resolve()
CACHE = dict(re.findall(r"^(\w+):\w+=(.*)$", (BUILD / "CMakeCache.txt").read_text(), re.M))
PYTHON = sys.executable
MPIEXEC = CACHE["MPIEXEC_EXECUTABLE"]
# Lets Open MPI run as root and on more ranks than cores. MPICH does both unasked.
MPI_ENVIRONMENT = {
    "OMPI_ALLOW_RUN_AS_ROOT": "1", "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1",
    "OMPI_MCA_rmaps_base_oversubscribe": "1", "OMPI_MCA_hwloc_base_binding_policy": "none",
    "OMPI_MCA_mpi_yield_when_idle": "1", "OMPI_MCA_pml": "ob1"}

Command = Sequence[str | Path]
Result = subprocess.CompletedProcess[str]

needs_open_mpi = pytest.mark.skipif(
    "mpich" in MPIEXEC, reason="Debian builds this program for Open MPI")


@contextlib.contextmanager
def declared(**variables: str) -> Iterator[None]:
    """Sets them for the starts within a `with`, or of the test that it decorates."""
    with pytest.MonkeyPatch.context() as patch:
        for name, value in variables.items():
            patch.setenv(name, value)
        yield


def run(command: Command, code: int | None = 0) -> Result:
    """With None, any exit code will do."""
    environment = {**os.environ, **MPI_ENVIRONMENT, "PYTHONPATH": str(BUILD / "python")}
    result = subprocess.run(command, env=environment, text=True, capture_output=True, timeout=300)
    assert code in (None, result.returncode), result.stdout + result.stderr
    return result


def mpirun(command: Command, machines: Sequence[int] = (2, 1), code: int | None = 0,
           env: Mapping[str, str] = {}, first_env: Mapping[str, str] = {}) -> Result:
    """`machines` has the number of ranks on each. `first_env` is for the first machine alone."""
    parts: list[str | Path] = []
    for machine, ranks in enumerate(machines):
        variables = {"SBX_MACHINE": f"m{machine}", **env, **({} if machine else first_env)}
        parts += [":", "-n", str(ranks), "env", *(f"{k}={v}" for k, v in variables.items())]
        parts += command
    return run([MPIEXEC, *parts[1:]], code)
