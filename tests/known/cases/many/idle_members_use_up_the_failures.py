"""Two machines lost between two saves cost at most one checkpoint, and the job goes on (docs/failures.md).

sbx-wave runs with one rank on each of 22 machines, 21 spares and --max-failures 1, which keeps the case small.
Over time 20 machines fail, one at a time, and later come back with their disks, as idle members. Then the two machines that
hold one piece of the newest checkpoint die. The job must pass over that checkpoint and resume from the one before.
With `control`, the 20 come back with empty disks.
"""
from _rig import *

machines, spares, returning, options = 22, 21, 20, ["--max-failures", 1]
c = Cluster(machines + spares, machines, spares, wave([22, 8, 8], 10 ** 6, checkpoint_every_steps=5), options, slack_s=0.001)
c.start()
assert c.wait_saves(2, 200), c.tell()
for m in range(1, returning + 1):
    start = c.saves()[-1][0]
    (c.destroy if CONTROL else c.kill)(m)
    assert c.until(lambda: c.saves()[-1][0] > start, 120), c.tell()
c.start(*range(1, returning + 1))
time.sleep(8)
assert c.wait_saves(3)
c.signal(signal.SIGSTOP, 0)   # For a moment, so that no save slips in.
time.sleep(0.3)
step = c.saved_step()
pair = next(holders for name, holders in c.holders().items() if f"-step{step}-" in name and len(holders) == 2 and 0 not in holders)
c.destroy(*pair)
c.signal(signal.SIGCONT, 0)
moment = time.time()
resumed = c.until(lambda: c.said("resuming from", moment), 500)
c.tell(moment, 2)
restarts = len({line.split("incarnation")[1].split()[0] for line in c.said("the run needs; starting", moment)})
verdict(resumed, f"two machines died; after {restarts} restarts for old pieces, the job " + ("resumed" if resumed else f"ended with {c.end(20)}"))
