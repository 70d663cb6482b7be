"""docs/inputs.md: a resume compares "the sources so far".

250 sources begin one after another, and the run is stopped at step 50. The user drops those from step 55 on. No stored step changes, so it must go on.
The control has 190 sources.
"""
from _large import judge_resume
from _rig import CONTROL

judge_resume(dict(n=32, steps=260, stop=50, nodes=f"np.arange({190 if CONTROL else 250}) * 97", amplitudes="(n >= i) * (n < i + 3) * np.cos(i)"),
             dict(nodes="np.arange(55) * 97"))
