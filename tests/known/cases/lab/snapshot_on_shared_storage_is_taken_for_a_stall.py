"""A sound job that writes a snapshot in parts to shared storage must end with 0.

At full size 4,096 ranks each sync 256 MiB at the same time, with no sign of life. At 2 GB/s in all that takes 550 s,
which is 9 stall timeouts. Here the timeout is 2 s, and the parts take the disk 18 s.
With `control` the same snapshot goes to a disk that takes it in 0.5 s. With `default` the timeout is the default, and
the disk takes 110 s, as at 10 GB/s."""
from _rig import *

GRID, DEFAULT = [96, 64, 64], "default" in sys.argv
snapshot_bytes = 8 * GRID[0] * GRID[1] * GRID[2]
disk = shared_disk(HOME / "out", snapshot_bytes / (0.5 if CONTROL else 110 if DEFAULT else 18))
job = Cluster(4, 4, 0, wave(GRID, 8, snapshot_every_steps=4, snapshot_file_limit_gb=0.001), env=disk,
              options=[] if DEFAULT else ["--stall-timeout", 2])
job.start()
codes = job.end(600 if DEFAULT else 170)
job.tell()
stalls = len({line for line in job.said("no progress") if "giving" not in line and "keeps failing" not in line})
verdict(codes == [0] and not stalls, f"exit codes {codes}, with {stalls} restarts for no progress")
