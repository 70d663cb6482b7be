"""An exploding reflector for `sbx-wave`: 313,600 sources, one at each node of a dipping plane, with wall_time_limit_s = 9.

Right: the job exits with 75 by about its limit, as it did with 0.6. With `control` the positions are "nearest", which need no tails.
"""
from nodes import *
from launch import WAVE

SIDE, LIMIT_S = 560, 9
sources = ",\n".join(f"{{ position_m = [{20 * i}, {20 * j}, {20 * (4 * i // SIDE)}], peak_hz = 10, delay_s = {0.15 + 1e-4 * i:.4f}, amplitude = 1e9 }}"
                     for i in range(SIDE) for j in range(SIDE))
(work / "run.toml").write_text(f"""grid = [{SIDE}, {SIDE}, 4]
spacing_m = [20.0, 20.0, 20.0]
dt_s = 0.001
steps = 50000
wall_time_limit_s = {LIMIT_S}
positions = "{'nearest' if 'control' in sys.argv else 'exact'}"
model = {{ kind = "uniform", speed_m_per_s = 2000 }}
receivers_m = [[110.0, 110.0, 40.0]]
sources = [{sources}]
""")
began = time.monotonic()
code = Job(2, 2, 0, WAVE, work / "run.toml", "--out", work / "out").end(110)
took = time.monotonic() - began
verdict(code == 75 and took < LIMIT_S + 1, f"exit {code} after {took:.1f} s, with a limit of {LIMIT_S} s")
