"""A 2D line of 32,768 x 8 nodes on two machines, with default keys, for 10 steps of a few
milliseconds. To keep the case short, --stall-timeout is 2 s; at the default of 60 s the same
begins near the 65,536 nodes that the manual allows.

The ranks compute throughout, so they must not be restarted, and the job must end with 0. Today
the search for edge modes takes a time that grows as the square of the axis, at every start, and
shows no progress. The launcher kills it as stuck five times, and gives up with 70. With
`control` the run has compress = "off".
"""
from nodes import *
from launch import WAVE

(work / "run.toml").write_text(
    """grid = [32768, 1, 8]\nspacing_m = [20.0, 20.0, 20.0]\ndt_s = 0.001\nsteps = 10\nmodel = { kind = "basin" }
sources = [{ position_m = [1000.0, 0.0, 80.0], peak_hz = 15.0, delay_s = 0.1, amplitude = 1e9 }]\n"""
    + 'compress = "off"' * ("control" in sys.argv)
)
began = time.monotonic()
code = Job(
    2, 2, 0, WAVE, work / "run.toml", "--out", work / "out", flags=("--stall-timeout", 2)
).end(110)
starts = sum("speeds are" in line for line in log())
verdict(
    code == 0 and starts == 1,
    f"exit {code} after {time.monotonic() - began:.0f} s and {starts} starts",
)
