"""An exploding reflector: 25,600 sources, one at each node of a dipping plane, for 50,000 steps of
about a millisecond, with wall_time_limit_s = 4.

The job must exit with 75 by the limit. Today each start first asks for every source at every
step, on every rank, in one loop that heeds neither the limit nor a stop. With `control` there
are 16 sources.
"""
from nodes import *
from launch import WAVE

side = 4 if "control" in sys.argv else 160
sources = ",\n".join(
    f"{{ position_m = [{20 * i}, {20 * j}, {20 * (i // 40)}], peak_hz = 10, delay_s = {0.15 + 1e-4 * i + 1e-5 * j:.5f}, amplitude = 1e9 }}"
    for i in range(side)
    for j in range(side)
)
(work / "run.toml").write_text(
    f"""grid = [160, 160, 4]\nspacing_m = [20.0, 20.0, 20.0]\ndt_s = 0.001\nsteps = 50000\nwall_time_limit_s = 4
model = {{ kind = "uniform", speed_m_per_s = 2000 }}\nreceivers_m = [[100.0, 100.0, 0.0]]\nsources = [{sources}]\n"""
)
began = time.monotonic()
code = Job(2, 2, 0, WAVE, work / "run.toml", "--out", work / "out").end(110)
took = time.monotonic() - began
verdict(code == 75 and took < 5, f"exit {code} after {took:.1f} s, with a limit of 4 s")
