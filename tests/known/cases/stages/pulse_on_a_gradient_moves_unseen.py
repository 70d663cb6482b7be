"""A resume compares the initial state, on a grid of any size.

Water has a hydrostatic pressure of 10,000 Pa for each cell of depth, and a pulse of 100 Pa in one cell. A run with no test steps has finished.
The pulse is moved. The command must be refused, or give the new result. In the control the background is uniform, at the highest pressure.
"""
from _large import judge_change
from _rig import CONTROL

START = ("8e5" if CONTROL else "1e4 * z * (y != 5)") + " + 100 * at(40, 5, PLACE)"  # The result's plane has the pulse alone.
judge_change(dict(start=START.replace("PLACE", "20"), untested=True, ear=40), dict(start=START.replace("PLACE", "30")))
