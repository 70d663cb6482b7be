"""A run ends however often it is cut off, also if its machines come and go in the verdict.

Each start is stopped after 700 steps of any kind. The run has 1,000, and its twin about 2,500, so
six or seven starts are enough. The job has 4 and 3 machines in turn. The control always has 4.
"""
import sys

from _ranks import CONTROL, script, start

MOST_STARTS = 14
for count in range(1, MOST_STARTS + 1):
    machines = 4 if CONTROL or count % 2 else 3
    code = start(machines, script("_strings.py"), "out", steps=1000, calls=700).wait()
    if code != 75:
        break
print(f"exit {code} after {count} starts")
sys.exit(code != 0)
