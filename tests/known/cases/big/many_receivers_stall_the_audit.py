"""A run with many receivers that resumes on other ranks must finish, with no false stall.

Up to 2^24 receivers may change rank at a restart.
sbx-wave has 150,000 receivers. It is stopped on 2 ranks and resumed on 3, with the launcher's default limits.
The control resumes on the same 2 ranks.
"""
import re
import tempfile
from pathlib import Path

import numpy as np

from _big import IS_CONTROL, WAVE, Job, verdict

RECEIVERS, N = 150_000, 48
with tempfile.TemporaryDirectory() as work:
    nodes = np.random.default_rng(1).integers(0, N, (RECEIVERS, 3))
    np.savetxt(Path(work, "receivers.csv"), 20 * nodes, "%d", ",", header="x_m,y_m,z_m", comments="")
    Path(work, "shots.csv").write_text("shot,x_m,y_m,z_m\n1,400,400,400\n")
    Path(work, "run.toml").write_text(f"""
grid = [{N}, {N}, {N}]
spacing_m = [20.0, 20.0, 20.0]
dt_s = 0.0013
steps = 2000
model = {{ kind = "basin" }}
wavelet = {{ peak_hz = 10.0, delay_s = 0.15, amplitude = 1e9 }}
shots = {{ file = "shots.csv" }}
receivers = {{ file = "receivers.csv" }}
positions = "nearest"
compress = "always"
checkpoint_every_steps = 50
""")
    command = [WAVE, "run.toml", "--out", "out"]
    first = Job(work, "--machines 2 --ranks 2", command)
    first.wait(120, lambda text: re.search(r"^step 1[3-9]\d\d/", text, re.M))
    code = first.stop()
    assert code == 75, first.text()
    second = Job(work, f"--machines 2 --ranks {2 if IS_CONTROL else 3}", command)
    code = second.wait(240, lambda text: "no progress" in text)
    second.kill()
    stall = re.search(r"the ranks made no progress[^;\n]*", second.text())
    verdict(code == 0, stall[0] if stall else f"the resumed job gave {code} after {second.seconds():.0f} s")
