"""A run ends however often it fails, and failed starts must not fill the output folder.

At full size a snapshot of 2 TB takes shared storage 500 s at 4 GB/s, and the steps wait for it. A machine is lost every
210 s. Here a snapshot takes 19 s, and a machine is replaced every 8 s. Ten losses leave time to write it three times.
With `control` the storage takes the snapshot in 2 s."""
from _rig import *

GRID, MACHINES, LOSSES = [96, 64, 64], 5, 10
snapshot_bytes = 8 * GRID[0] * GRID[1] * GRID[2]
disk = shared_disk(HOME / "out", snapshot_bytes / (2 if CONTROL else 19))
job = Cluster(MACHINES, MACHINES - 1, 1, wave(GRID, 4000, snapshot_every_steps=2100, snapshot_file_limit_gb=0.001), env=disk)
job.start()
assert job.until(lambda: any(HOME.glob("out/*.parts")), 100), job.tell()
has_passed = lambda: (HOME / "out/state_2100.json").exists()
for loss in range(LOSSES):
    if job.until(has_passed, 8):
        break
    job.destroy(1 + loss % 3)
    job.start(1 + loss % 3)
job.tell(most=8)
verdict(has_passed(), f"the snapshot is {'' if has_passed() else 'not '}written; the last save is of step {job.saved_step()}; the storage has taken "
        f"{bytes_read_and_written()[1] / snapshot_bytes:.1f} snapshots' bytes, and --out has {len(list(HOME.glob('out/*.parts')))} folders of parts")
