"""A run of sbx-wave may be extended by raising `steps` (W4, C20).

Here the two poles of a loud dipole are 4 m apart on a 10 m grid, so "nearest"
puts both on one node, where they cancel. The control has them on two nodes.
"""
import numpy as np
from _wave import CONTROL, verdict, wave, work

speeds = np.full((61, 17, 13), 340, "f4")
speeds[30:] = 1020
np.save(work / "speeds.npy", speeds)
(work / "run.toml").write_text("""
grid = [61, 17, 13]
spacing_m = [10.0, 10.0, 10.0]
dt_s = 0.0032431111495399537
model = { file = "speeds.npy" }
positions = "nearest"
""" + "".join(f"""
[[sources]]
position_m = [{x}.0, 90.0, 40.0]
peak_hz = 2.0556392794654466
delay_s = 0.7297000086464897
amplitude = {amplitude}
""" for x, amplitude in [(300, 1e16), (310 if CONTROL else 304, -1e16)]))
codes = [wave(2, "out", steps=steps) for steps in (140, 200)]
verdict(codes == [0, 0], f"the run and its extension exit with {codes}")
