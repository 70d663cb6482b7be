"""SIGTERM saves and gives 75 within 17 steps or three test steps, also during the verdict.

A float32 solver conserves its energy, but round-off scatters that, so the verdict `balanced` takes
over 2,000 steps. The signal comes early in those. In the control the solver loses energy that it
does not report, so the signal comes in a twin.
"""
import sys

from _ranks import CONTROL, script, start, work

code = start(2, script("_strings.py"), "out", steps=12000, calls=12500, type="float32",
             kept=0.9999 if CONTROL else 1).wait()
late = work / "out.late"
steps = int(late.read_text()) if late.exists() else 0
print(f"exit {code}, {steps} steps after the signal")
sys.exit(code not in (0, 75) or steps > 17)
