"""Four machines and a spare run sbx-wave on a model file. The spare has lost its mount of the
model's folder, which nothing notices while it is idle. One of the four dies.

"If the spares cannot run the program, the job goes on without them", so the three survivors
must finish it. Today the spare's rank calls the missing file bad input, and 64 ends the whole
job. With `control` the spare has the file.
"""
from nodes import *
import numpy as np
from launch import WAVE

for i in range(5):
    (work / f"s{i}-disk/models").mkdir(parents=True)
    (work / f"s{i}-disk/run.toml").write_text(
        """grid = [48, 32, 40]\nspacing_m = [20.0, 20.0, 20.0]\ndt_s = 0.0013\nsteps = 4000
model = { file = "models/vp.npy" }\ncheckpoint_every_steps = 200\nreceivers_m = [[600.0, 320.0, 240.0]]
sources = [{ position_m = [480.0, 320.0, 240.0], peak_hz = 10.0, delay_s = 0.15, amplitude = 1e9 }]\n"""
    )
    if i < 4 or "control" in sys.argv:
        np.save(work / f"s{i}-disk/models/vp.npy", np.full((48, 32, 40), 2500, "f4"))
job = Job(
    5, 4, 1, "sh", "-c", 'cd "$SBX_STORE-disk" && exec "$@"', "-", WAVE, "run.toml", "--out", "out"
)
job.saved(400)
job.kill(2)
code = job.end(100)
verdict(code == 0, f"the job exits with {code}")
