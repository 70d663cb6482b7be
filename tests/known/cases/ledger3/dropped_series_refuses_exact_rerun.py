"""Turning `compress` off repeats a lossy run exactly (A5). `snapshot_bound`
and `checkpoint_every_s` are no keys of the problem, so they may change (W4).

The second command drops `snapshot_bound`, turns saves off, and has more steps.
In the control, the first command has no `snapshot_bound` either.
"""
from _wave import CONTROL, verdict, wave, work

(work / "run.toml").write_text("""
grid = [48, 12, 12]
spacing_m = [10.0, 10.0, 10.0]
dt_s = 0.002
model = { kind = "uniform", speed_m_per_s = 1500 }
[[sources]]
position_m = [100.0, 60.0, 60.0]
peak_hz = 10.0
delay_s = 0.12
amplitude = 1e9
""")
series = {} if CONTROL else {"snapshot_bound": 0}
codes = [wave(2, "out", steps=130, compress="always", **series),
         wave(2, "out", steps=230, compress="off", checkpoint_every_s=0)]
verdict(codes == [0, 0], f"the lossy run and the exact one exit with {codes}")
