"""A survey whose archives are all whole ends with 0, however many shots it has.

A survey of 256 shots finishes on three machines. Its archive is moved, and the job is given the new path. One of the machines is now
the spare. Every shot is whole in the new archive, as sbx verify says, so the job must give 0, at the latest when it is given again.
The control has 20 shots.
"""
from _machines import *

file = survey(20 if CONTROL else 256, 2)
run("node", [0, 1, 2], wave(file, "out", "archive"), wanted=0)
sh("mv archive elsewhere")
jobs = [run("node", [0, 1, 2], wave(file, "out", "elsewhere"), spares=1) for _ in range(3)]
codes = [job.code for job in jobs]
verdict(codes[-1] == 0, f"three jobs gave {codes}, and sbx verify of the archive gives {sbx('verify', 'elsewhere')[0]}: {jobs[-1].last_line()[-60:]}")
