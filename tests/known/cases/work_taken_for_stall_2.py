"""Before the Run, the ranks of one machine take turns to compute for 15 s in all, as in a sweep
for travel times. The stall timeout is 3 s. Ranks that compute are never restarted, "however
long it takes".
"""
from nodes import *

job = Job(
    1,
    3,
    0,
    *client(
        """
for turn in range(300):
    if turn % comm.size == comm.rank:
        end = time.monotonic() + 0.05
        while time.monotonic() < end: sum(range(1000))
    comm.barrier()
"""
        + SERIES.replace(
            "checkpoint_every_steps=50", "checkpoint_every_steps=50, checkpoint_copies=1"
        )
    ),
    50,
    flags=["--stall-timeout", 3],
)
code = job.end(limit_s=110)
restarts = len({line for line in log() if "starting incarnation" in line and "no progress" in line})
verdict(code == 0 and restarts == 0, f"exit {code}, after {restarts} restarts for a stall")
