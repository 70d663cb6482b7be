"""A receiver in very slow rock fails the audit. Round-off and the cut alone are more than it can
bear, so no lossy pass can succeed, which the first pass has measured. No fault is injected. The
run must take two passes, not three.
"""
from nodes import *
import numpy as np
from launch import WAVE

speeds = np.full((40, 32, 36), 3000, "f4")
speeds[19:37, 7:25, 7:25] = 400
np.save(work / "vp.npy", speeds)
(work / "run.toml").write_text(
    f"""
grid = [40, 32, 36]\nspacing_m = [20.0, 20.0, 20.0]\nsteps = 400\ndt_s = {0.85 * 150 / 400 * 40 / (3000 * np.pi * 3**0.5)}\nmodel = {{ file = "vp.npy" }}
sources = [{{ position_m = [320.0, 320.0, 320.0], peak_hz = 9.0, delay_s = {1.5 / 9}, amplitude = 1e9 }}]\nreceivers_m = [[560.0, 320.0, 320.0]]
compress = "always"\nlaplacian = "edges"\nmemory_factor = 100\n"""
)
code = Job(4, 8, 0, WAVE, work / "run.toml", "--out", work / "out").end(limit_s=100)
print(*[line for line in log() if "starts over" in line], sep="\n")
passes = 1 + json.loads((work / "out/summary.json").read_text())["steps_given_up"] / 400
verdict(code == 0 and passes <= 2, f"exit {code}, after {passes:g} passes")
