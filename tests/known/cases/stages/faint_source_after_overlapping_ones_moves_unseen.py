"""docs/inputs.md: with `advance`, a moved source shows if it is among "the first 64 that begin in one step, however faint".

200 sources begin in 200 different steps. All but the last share their nodes in pairs, so sbx cannot tell at once that each is loud.
The step scales the last by 1e-7, and only it is heard at the result's place. The run has finished, and that source is moved.
The command must be refused, or give the new result. In the control each source has a node of its own.
"""
from _large import judge_change
from _rig import CONTROL

NODES = f"np.r_[np.arange(199) // {1 if CONTROL else 2} * 24, (12 * 24 + 5) * 24 + PLACE]"
judge_change(dict(n=24, steps=210, nodes=NODES.replace("PLACE", "3"), amplitudes="n == i", gains="np.where(i == 199, 1e-7, 1)", ear=12),
             dict(nodes=NODES.replace("PLACE", "13")))
