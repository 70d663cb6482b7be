""""A moved source shows if it is over 1e-5 of the strongest".

A `step(n)` has 100,000 sources of noise that fire all the time, and at step 33 one impulse of 2e-4 of their strength, which alone is heard at the result's place.
The run has finished, and the impulse is moved. The command must be refused, or give the new result. The control has 10 sources of noise.
"""
from _large import judge_change
from _rig import CONTROL

MANY = 10 if CONTROL else 100_000
NODES = f"np.r_[np.arange({MANY}), (46 * 48 + 5) * 48 + PLACE]"
judge_change(dict(n=48, steps=60, by_step=True, nodes=NODES.replace("PLACE", "3"), amplitudes=f"np.where(i < {MANY}, np.cos(i + 0.7 * n), 2e-4 * (n == 33))", ear=46),
             dict(nodes=NODES.replace("PLACE", "30")))
