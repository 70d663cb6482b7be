"""With a wall-time limit, a job saves, archives and gives 75 by then, and a chain of such jobs gets on.

At full size a batch job has 24 hours, and a snapshot takes 1,700 s of an archive of 1 GB/s: a fiftieth of the job.
Here a job has 40 s, saves every 2 s, and a snapshot takes 0.8 s. The first job takes eight snapshots, and is
stopped. The second starts on wiped machines, under the limit. With `control` the first job takes one snapshot."""
from _rig import *

GRID, LIMIT_S, SNAPSHOTS = [96, 64, 64], 40, 1 if CONTROL else 8
archive, snapshot_bytes = HOME / "archive", 0.87 * 8 * GRID[0] * GRID[1] * GRID[2]


def job_of(every, rate, **more):
    program = wave(GRID, 10**6, snapshot_every_steps=every, archive=str(archive), **more)
    job = Cluster(4, 4, 0, program, env=shared_disk(archive, rate))
    job.start()
    return job


first = job_of(300, 1e9)
assert first.until((HOME / f"out/state_{300 * SNAPSHOTS}.npy").exists, 100), first.tell()
first.nodes[0].terminate()
assert first.end(60) == [75], first.tell()
step, stored = first.saved_step(), size_of(archive)
first.destroy(*range(4))

began = time.time()
second = job_of(10**5, snapshot_bytes / (LIMIT_S / 50), wall_time_limit_s=LIMIT_S, checkpoint_every_s=2)
second.until(lambda: second.events("restored"), 150)
restored_s, restore_read = time.time() - began, bytes_read_and_written()[0]
codes = second.end(150)
took_s = time.time() - began
second.tell()
verdict(codes == [75] and took_s <= LIMIT_S and second.saved_step() > step,
        f"exit {codes} after {took_s:.0f} s of {LIMIT_S}, {second.saved_step() - step} steps further; the restore took {restored_s:.0f} s and "
        f"read the archive {restore_read / stored:.1f} times, the whole job {bytes_read_and_written()[0] / stored:.1f} times")
