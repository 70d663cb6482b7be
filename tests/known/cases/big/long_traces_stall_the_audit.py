"""A sound shot must finish when its traces take over a minute to cross one link.

Only ranks that are stuck are restarted.
sbx-wave has 10,000 receivers and 2,000 steps, so 80 MB of traces, on links of 1 MB/s. That is the time that as many
receivers and 50,000 steps take on 25 MB/s. No receiver is near the source. All other settings are the defaults.
The control has links of 25 MB/s.
"""
import os
import re
import tempfile
from pathlib import Path

import numpy as np

from _big import IS_CONTROL, WAVE, Job, verdict

RECEIVERS = 10_000
with tempfile.TemporaryDirectory() as work:
    nodes = np.random.default_rng(1).integers((34, 30, 0), (52, 52, 8), (RECEIVERS, 3))
    np.savetxt(Path(work, "receivers.csv"), 20 * nodes, "%d", ",", header="x_m,y_m,z_m", comments="")
    Path(work, "run.toml").write_text("""
grid = [64, 64, 8]
spacing_m = [20.0, 20.0, 20.0]
dt_s = 0.0013
steps = 2000
model = { kind = "basin" }
sources = [{ position_m = [200.0, 200.0, 80.0], peak_hz = 10.0, delay_s = 0.15, amplitude = 1e9 }]
receivers = { file = "receivers.csv" }
""")
    job = Job(work, f"--machines 2 --ranks 2 --rate {25 if IS_CONTROL else 1}", [WAVE, "run.toml", "--out", "out"])
    # The audit's first test step comes after the gather.
    code = job.wait(170, lambda text: re.search("no progress|audit:|verdict:", text) and not IS_CONTROL)
    job.kill()
    if os.environ.get("SHOW_LOG"):
        print(job.text())
    stall = re.search(r"the ranks made no progress[^;\n]*", job.text())
    holds = not stall and (code == 0 or (code is None and re.search("audit:|verdict:", job.text())))
    verdict(holds, stall[0] if stall else f"no stall in {job.seconds():.0f} s, and the code is {code}")
