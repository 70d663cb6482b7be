"""A restart takes a few test steps, and a run ends however often it fails.

At full size a spare must be sent three copies' worth of each snapshot: 1.3 GB a rank, or 50 s at 25 MB/s. With eight
snapshots that is 400 s, and a machine is lost every 210 s. Here it is 26 s, and a machine is replaced every 13 s.
With `control` the run has taken one snapshot."""
from _rig import *

GRID, MACHINES, RANKS, SNAPSHOTS, LOSSES = [96, 64, 64], 11, 8, 1 if CONTROL else 16, 6
piece_bytes = 0.87 * 8 * GRID[0] * GRID[1] * GRID[2] / RANKS
job = Cluster(MACHINES, RANKS, MACHINES - RANKS, wave(GRID, 10**5, compress="lossless", snapshot_every_steps=200, checkpoint_every_s=1),
              apart=MACHINES, slack_s=3e-4)
job.start()
assert job.until(lambda: job.saved_step() > 200 * SNAPSHOTS, 100), job.tell()
job.cap(3 * 16 * piece_bytes / 26)
time.sleep(4)
step, began = job.saved_step(), time.time()
for loss in range(LOSSES):
    job.replace_one()
    job.until(lambda: False, 13)
job.tell(since=began, most=12)
saving = {incarnation for incarnation, saved in job.saves() if saved > step and incarnation > 1}
restored = {event["incarnation"] for event in job.events("restored")}
verdict(len(saving) >= LOSSES // 2, f"with {step // 200} snapshots, {len(restored)} of {LOSSES} restarts ended their restore, and {len(saving)} saved a further step")
