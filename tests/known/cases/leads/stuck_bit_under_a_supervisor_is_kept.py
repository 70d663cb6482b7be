"""A jump that has come on only one machine is not kept. `sbx supervise` cannot move a rank, so it takes a stuck bit for the solver's own jump.

A tracer drifts on two machines. In step 250 a bit is stuck on the second. The job must end right, or fail. In the control it flips only once.
"""
import json
import subprocess
import sys
from pathlib import Path

import numpy as np
from _drift import CONTROL, verdict, work
from nodes import PREFIX

stuck = dict(step=250, rank=1, plane=0, bit=30) | (dict(once=True) if CONTROL else {})
words = dict(grid=(96, 8, 8), steps=400, options=dict(compress="round_off", checkpoint_every_steps=100), stuck=[stuck])
mpirun = "mpirun -q --allow-run-as-root --oversubscribe --bind-to none -n 2 --mca btl vader,self --mca mpi_yield_when_idle 1".split()
machine = ["sh", "-c", 'SBX_MACHINE=m$OMPI_COMM_WORLD_RANK exec "$@"', "sh"]
client = [sys.executable, Path(__file__).with_name("_drift_client.py"), work / "out", json.dumps(words)]
code = subprocess.run([PREFIX / "bin/sbx", "supervise", "--", *mpirun, *machine, *client], capture_output=True, timeout=100).returncode
if code != 0:
    verdict(not CONTROL, f"exit code {code}")
right = np.zeros(words["grid"]) + 0.3 + 0.1 * np.sin(2 * np.pi * np.arange(8) / 8)[:, None]
error = np.linalg.norm(np.load(work / "u.npy") - right) / np.linalg.norm(right)
verdict(error < 1e-3, f"exit code 0, and the last state is off by {error:.2g} of its size")
