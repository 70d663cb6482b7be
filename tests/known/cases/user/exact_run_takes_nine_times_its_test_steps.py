"""An exact run with checkpoints must take about the 30 test steps that the manual states.

See "The checks" in docs/accuracy.md. This counts the calls of examples/elastic at `compress=off`, with
its 33 arrays, and allows 90. The control counts those of the next start, which finds the run finished.
"""
import re

from _lab import *

STEPS = 200
command = build_elastic(), "out", "compress=off", "nx=40", "ny=32", "nz=40", f"steps={STEPS}"
calls = lambda: int(re.search(r"calls (\d+)", run("stores", *command, machines=2).stdout)[1])
extra = calls() - STEPS
if IS_CONTROL:
    extra = calls()
verdict(extra <= 90, f"{extra} test steps, where the manual states about 30")
