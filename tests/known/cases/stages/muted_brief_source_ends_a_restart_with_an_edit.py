"""C2: a restart takes up an edit of a step to come, and a body may turn a spent source off.

79 sources fire once each, before step 260. The job is killed at step 1,200, and its restart reads a
table whose step 1,803 has been edited. At step 1,300 the body zeroes source 1, which changes no
step. The job must finish with the right result. In the control the body zeroes nothing.
"""
from _table import CONTROL, jobs, verdict

pulses = [(100 + 10 * (source // 5), source, 1 + source % 3) for source in range(1, 80)]
words = dict(pulses=pulses, count=96, mute=None if CONTROL else 1300,
             starts=[dict(kill=1200), dict(edits=[(1803, 0, 5)])])
[(code, off)] = jobs(words, 1)
verdict(code == 0 and off < 1e-6, f"exit code {code}, and an error of {off}")
