"""sbx-wave takes steps of 1.3 ms, so the first sample of its gather is at 1.3 ms. SEG-Y's delay holds whole milliseconds.

Right: segyio gives each sample its true time. Today it gives 1 ms to the first. The control has steps of 2 ms.
"""
import os, subprocess, sys, tempfile
from pathlib import Path
import numpy as np
import segyio
scratch = tempfile.TemporaryDirectory()
os.chdir(scratch.name)
dt_ms = 2 if "control" in sys.argv else 1.3
Path("run.toml").write_text(f"""grid = [16, 16, 16]\nspacing_m = [20.0, 20.0, 20.0]\ndt_s = {dt_ms / 1000}\nsteps = 120\ncheckpoint_copies = 1
model = {{ kind = "uniform", speed_m_per_s = 2000 }}\nreceivers_m = [[140.0, 100.0, 100.0]]
sources = [{{ position_m = [100.0, 100.0, 100.0], peak_hz = 10.0, delay_s = 0.1, amplitude = 1e9 }}]\n""")
subprocess.run([os.environ["SBX_PREFIX"] + "/bin/sbx-wave", "run.toml", "--out", "out"], check=True, capture_output=True)
with segyio.open("out/traces.sgy", ignore_geometry=True) as file:
    early_ms = dt_ms * (np.load("out/traces.npy").argmax() + 1) - file.samples[file.trace[0].argmax()]
print(f"segyio puts the peak {early_ms:.2f} ms early")
sys.exit(bool(abs(early_ms) > 1e-3))
