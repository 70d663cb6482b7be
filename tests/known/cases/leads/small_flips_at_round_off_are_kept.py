"""Damage is rolled back. At `round_off` a flip that moves the energy by under 0.1% is not seen, so the job ends with 0, over 1% off.

A tracer drifts on two machines. In step 250 one bit flips once, and makes one value of 0.37 four times as large. In the control a higher bit flips.
"""
from _drift import CONTROL, run, verdict

stuck = dict(step=250, rank=1, plane=0, bit=30 if CONTROL else 24, once=True)
code, error = run(2, 2, 0, dict(grid=(192, 16, 16), steps=400, options=dict(compress="round_off", checkpoint_every_steps=100), stuck=[stuck]))
verdict(code == 0 and error < 1e-3, f"exit code {code}" + (f", and the last state is off by {error:.2g} of its size" if code == 0 else ""))
