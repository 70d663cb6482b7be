"""A run resumes on any ranks, if its initial state agrees to a tenth of the tolerance.

A field of doubles on a grid of one tile (4,096 nodes or fewer) begins uniform, at the mean of a
float32 table. On other ranks that sum differs in its last digit. The run must go on.
The control stays on two ranks.
"""
from _large import judge_resume
from _rig import CONTROL

MEAN = "comm.allreduce(np.sum(np.sin(x + y * z).astype(np.float32)**2)) / np.float32(N**3)"
judge_resume(dict(n=12, stop=4, untested=True, start=f"1e5 * float({MEAN})",
                  speed="np.exp(-(z - 8)**2 / 9)"), {}, 2 if CONTROL else 3)
