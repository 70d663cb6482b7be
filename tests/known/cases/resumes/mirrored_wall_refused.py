"""A loop on end_step mirrors its field into the wall ghosts with the other sign, after restore and in each body.

An unedited resume must give an unbroken run's field. Control: the wall is a constant.
"""
from _jobs import *
from _walls import PROGRAM

job, mode = Job("broken", PROGRAM), "always" if control else "mirror"
assert job.start(mode, -1, 20) == 0
judge(job, Job("unbroken", PROGRAM), mode, -1, 60)
