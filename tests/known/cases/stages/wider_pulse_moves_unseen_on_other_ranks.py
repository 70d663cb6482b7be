"""C20: a resume compares the initial state, on any ranks.

As `wide_pulse_moves_unseen_on_other_ranks`, but with a sigma of 3 cells, on a grid of 64^3.
In the control the resume has the same ranks.
"""
from _large import judge_change
from _rig import CONTROL

START = "1e4 * z * (y != 5) + 100 * np.exp(-((x - 20)**2 + (y - 5)**2 + (z - PLACE)**2) / 18)"
judge_change(dict(n=64, start=START.replace("PLACE", "15"), untested=True, ear=20),
             dict(start=START.replace("PLACE", "31")), ranks=2 if CONTROL else 3)
