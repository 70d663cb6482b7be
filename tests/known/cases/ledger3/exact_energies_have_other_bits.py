"""With `compress` off, sbx-wave's results have the same bits on any ranks
(docs/wave.md, W5). energy.csv is one of them.

This compares 2 ranks with 3. The control compares 2 with 2.
"""
import numpy as np
from _wave import CONTROL, verdict, wave, work

(work / "run.toml").write_text("""
grid = [48, 24, 20]
spacing_m = [20.0, 20.0, 20.0]
dt_s = 0.0012
steps = 500
compress = "off"
snapshot_every_steps = 500
model = { kind = "basin" }
receivers_m = [[500.0, 240.0, 160.0]]
[[sources]]
position_m = [300.0, 240.0, 160.0]
peak_hz = 10.0
delay_s = 0.12
amplitude = 1e9
""")
assert wave(2, "a") == wave(2 if CONTROL else 3, "b") == 0
unlike = [name for name in ("traces.npy", "state_500.npy", "energy.csv")
          if len({(work / out / name).read_bytes() for out in "ab"}) > 1]
a, b = (np.loadtxt(work / out / "energy.csv", delimiter=",", skiprows=1)[:, 1]
        for out in "ab")
verdict(not unlike, f"files that differ: {unlike}; {sum(a != b)} of {len(a)} "
                    f"energies differ, by up to {abs(b / a - 1).max():.1e}")
