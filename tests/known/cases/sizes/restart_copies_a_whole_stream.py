"""What a restart does before it goes on does not grow with all that was ever stored.

A run with a movie goes on after 20 steps, and another after 420. The second's rank 0 may read and
write a tenth of the further 105 MB more, up to its first new frame. The control films few steps.
"""
import sys

from _ranks import CONTROL, ends, script, start, work

MOST_MB = 10.5
solver, every, moved = script("_movie.py"), 20 if CONTROL else 1, []
for steps in (20, 120 if CONTROL else 420):
    for last_step in (steps, steps + 20):
        ends(start(2, solver, f"out{steps}", last_step=last_step, every=every))
    moved.append(int((work / f"out{steps}/moved").read_text()) / 1e6)
print(f"rank 0 read and wrote {moved[0]:.0f} MB, and {moved[1]:.0f} MB with the longer movie")
sys.exit(not moved[1] - moved[0] <= MOST_MB)
