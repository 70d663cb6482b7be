"""C2: the same command resumes on any ranks, if the initial state agrees to 1e-4.

A float32 program takes its coordinates as `box origin + i * dx`, and starts from a pulse of a few
cells on a smooth mode. On other boxes those cells differ by round-off. A run that has stopped on 2
ranks must resume on 3. In the control, the coordinates do not depend on the boxes.
"""
from _large import judge_resume
from _rig import CONTROL

FIRST = "0" if CONTROL else "first"
X = f"(np.float32(50 + {FIRST} * 0.1) + (x - {FIRST}).astype('f4') * np.float32(0.1))"
START = f"np.cos(0.3 * z) + np.exp(-(({X} - 54.05)**2 + ((y - 30)**2 + (z - 30)**2) / 100) / 0.07**2)"
judge_resume(dict(n=64, type="f4", start=START, stop=6, fingerprint="a"), {}, ranks=3)
