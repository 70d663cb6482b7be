"""At `round_off`, a run that gives an energy must round its checkpoints, or say that it does not.

docs/round-off.md says "If you give an energy, checkpoints are rounded", and recommends that level for
a PML. This runs examples/elastic with its default fields. The control gives them weights by hand.
"""
from _lab import *

log = run("stores", build_elastic(), "out", "compress=round_off", "nx=48", "ny=40", "nz=44", "steps=240", "save=100",
          "edge=sponge", "q=0", f"rounded={2 * IS_CONTROL}").stdout
ratios = [save["bytes_raw"] / save["bytes"] for save in events("stores", "checkpoint_saved") if 0 < save["step"] < 240]
is_said = "lossless" in log or "checkpoints are exact" in log
verdict(min(ratios) > 2 or is_said, f"checkpoints shrink {min(ratios):.2f} times, and the log {'says why' if is_said else 'is silent'}")
