"""sbx-wave runs with its default positions, and a receiver two cells from the source. The traces are then exported from the store.

Right: they are those of traces.npy. Today they are the grid's own, without the near field. The control has positions = "nearest".
"""
import os, subprocess, sys, tempfile
from pathlib import Path
import numpy as np
scratch = tempfile.TemporaryDirectory()
os.chdir(scratch.name)
Path("run.toml").write_text('positions = "nearest"\n' * ("control" in sys.argv) + """grid = [16, 16, 16]\nspacing_m = [20.0, 20.0, 20.0]\ndt_s = 0.002\nsteps = 120
checkpoint_copies = 1\nmodel = { kind = "uniform", speed_m_per_s = 2000 }\nreceivers_m = [[140.0, 100.0, 100.0]]
sources = [{ position_m = [100.0, 100.0, 100.0], peak_hz = 10.0, delay_s = 0.1, amplitude = 1e9 }]\n""")
for command in "sbx-wave run.toml --out out", "sbx export out --item traces -o exported.npy":
    program, *words = command.split()
    subprocess.run([f"{os.environ['SBX_PREFIX']}/bin/{program}", *words], check=True, capture_output=True)
written = np.load("out/traces.npy")
error = np.linalg.norm(np.load("exported.npy") - written) / np.linalg.norm(written)
print(f"the exported trace is {error:.1%} off the written one")
sys.exit(bool(error > 1e-6))
