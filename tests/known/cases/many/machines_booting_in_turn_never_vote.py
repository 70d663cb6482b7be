"""A later start needs a majority that has its disks, and --wait is how long a node waits for that majority.

sbx-wave runs on 24 machines and 2 spares, with --wait 40. All lose power. They boot again 2.2 s apart, with their disks,
so a majority is up after 29 s, and all after 55 s. The job must resume, and no node may give up for want of a majority.
With `control`, the boots pause for 9 s once 15 are up, and so take longer still.
"""
import random

from _rig import *

c = Cluster(26, 24, 2, wave([32, 8, 8], 10 ** 6, checkpoint_every_steps=10), ["--wait", 40], slack_s=0.002)
c.start()
assert c.wait_saves(3, 200), c.tell()
c.kill(*c.nodes)
moment = time.time()
for count, m in enumerate(random.Random(1).sample(range(26), 26), 1):
    c.start(m)
    time.sleep(9 if CONTROL and count == 15 else 2.2)
resumed = c.until(lambda: c.said("resuming from", moment), 120)
gave_up = c.said("gave up after", moment)
print(*gave_up[:1], sep="\n")
c.tell(moment, 3)
verdict(resumed and not gave_up, f"{len(gave_up)} of 26 nodes gave up; " + ("the job resumed" if resumed else f"the job ended with {c.end(1)}"))
