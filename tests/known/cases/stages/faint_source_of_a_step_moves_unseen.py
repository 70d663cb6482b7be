"""A moved source shows if it is over 1e-5 of the strongest.

A `step(n)` fires 30 sources in each of 20 steps, and scales one by 1e-4. Only that one is heard at the result's place. The run has
finished, and that source is moved. The command must be refused, or give the new result. In the control it is scaled by 1e-2.
"""
from _large import judge_change
from _rig import CONTROL

NODES = "np.where(np.arange(600) == 159, (12 * 40 + 5) * 40 + PLACE, np.arange(600) * 2)"
judge_change(dict(n=40, steps=25, nodes=NODES.replace("PLACE", "3"), amplitudes="1.0 * (n == i // 30)", by_step=True,
                  gains=f"np.where(i == 159, {1e-2 if CONTROL else 1e-4}, 1)", ear=12), dict(nodes=NODES.replace("PLACE", "7")))
