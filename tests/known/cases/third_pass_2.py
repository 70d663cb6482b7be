"""A float32 receiver reads so little of the field that round-off alone is about all that it can
bear. No fault is injected. For each faintness, the run must take at most two passes.
"""
from nodes import *
import shutil
import numpy as np
from launch import WAVE

passes = {}
for slow_m_s in 410, 420, 450:
    for old in [*work.glob("s[0-9]"), work / "out"]:
        shutil.rmtree(old, ignore_errors=True)
    speeds = np.full((40, 36, 36), 3000, "f4")
    speeds[19:37, 7:27, 7:25] = slow_m_s
    np.save(work / "vp.npy", speeds)
    (work / "run.toml").write_text(
        f"""
grid = [40, 36, 36]\nspacing_m = [20.0, 20.0, 20.0]\nsteps = 500\ndt_s = {0.85 * 150 / 500 * 40 / (3000 * np.pi * 3**0.5)}\nmodel = {{ file = "vp.npy" }}
sources = [{{ position_m = [320.0, 340.0, 320.0], peak_hz = 9.0, delay_s = {1.5 / 9}, amplitude = 1e6 }}]\nreceivers_m = [[560.0, 340.0, 320.0]]
compress = "always"\nlayout = "slabs"\nmemory_factor = 100\n"""
    )
    job = Job(3, 3, 0, WAVE, work / "run.toml", "--out", work / "out")
    job.end(limit_s=35)
    passes[slow_m_s] = (
        1 + json.loads((work / "out/summary.json").read_text())["steps_given_up"] / 500
    )
verdict(max(passes.values()) <= 2, f"passes, by the slow rock's speed: {passes}")
