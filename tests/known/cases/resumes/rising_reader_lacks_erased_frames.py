"""A reader takes the first 30 of 40 frames in rising order. Then all are erased. Both runs are extended by 10 steps.

The reader must go on, with the erased frames made again. Control: none is erased.
"""
from _jobs import *
from _migration import PROGRAM

words = ["rising"] + ["erase"] * (not control)
job = Job("extended", PROGRAM)
assert job.start(40, *words) == 0
judge(job, Job("new", PROGRAM), 50, *words)
