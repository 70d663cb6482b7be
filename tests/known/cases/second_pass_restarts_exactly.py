"""A second pass at a few millionths is restarted after every save, and each start should be lossy.
It is a scenario of the fault campaign, so it uses the build and not the installed sbx.
"""
import subprocess
import sys
from pathlib import Path

done = subprocess.run([sys.executable, "-m", "tests.faults", "--seed=7", "two_passes_restart_after_every_save"],
                      cwd=Path(__file__).resolve().parents[3], stdout=subprocess.PIPE, text=True)
print(done.stdout, f"{done.stdout.count('is exact: the field is too smooth')} starts are named as exact", sep="\n")
sys.exit(done.returncode)
