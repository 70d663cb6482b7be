"""Compiles one Fortran program against the installed sbx, and runs it on one rank.
"""
import os
import subprocess
import sys  # noqa: F401
import tempfile
from pathlib import Path

from launch import PREFIX

os.environ["LD_LIBRARY_PATH"] = str(PREFIX / "lib")
scratch = tempfile.TemporaryDirectory()
work = Path(scratch.name)


def build(source, flags="-O2"):
    """Returns whether it compiled."""
    (work / "a.f90").write_text(source)
    done = subprocess.run(
        f"mpifort {flags} a.f90 $(pkg-config --cflags --libs sbx-fortran) -o a",
        shell=True,
        cwd=work,
        env=os.environ | {"PKG_CONFIG_PATH": str(PREFIX / "lib/pkgconfig")},
    )
    return done.returncode == 0


def run(*arguments):
    done = subprocess.run(
        [
            "timeout",
            "60",
            "mpirun",
            "-q",
            "--allow-run-as-root",
            "--oversubscribe",
            "--bind-to",
            "none",
            "-n",
            "1",
            "./a",
            *map(str, arguments),
        ],
        cwd=work,
        capture_output=True,
        text=True,
    )
    print(
        *arguments,
        f"-> exit {done.returncode}:",
        " ".join((done.stdout + done.stderr).split())[:300],
    )
    return done.returncode, done.stdout
