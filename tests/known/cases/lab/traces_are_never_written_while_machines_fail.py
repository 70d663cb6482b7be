"""A run whose steps are all saved gets its results written, however often it fails.

At full size, 100,000 traces of 50,000 steps are 20 GB. Rank 0 fetches them in 200 s, at 100 MB/s a machine, and again for
traces.sgy, whose resampling takes 245 s more. A machine is lost every 210 s. Here rank 0's link takes 16 s for the
traces, and a machine reboots every 8 s.
With `control` that link takes 2 s."""
from _rig import *

GRID, STEPS, RECEIVERS, MACHINES = [64, 16, 4], 4000, 1500, 9
receivers = [[20.0 * (16 + i % 48), 20.0 * (i // 48 % 16), 20.0 * (i // 768)] for i in range(RECEIVERS)]
program = wave(GRID, STEPS, receivers_m=receivers, positions="nearest", layout="slabs")
job = Cluster(MACHINES, 4, 4, program, apart=MACHINES)
batch("tc", [f"qdisc replace dev port0 root tbf rate {round(32 * STEPS * RECEIVERS / (2 if CONTROL else 16))}bit burst 36000 limit 400000"])
job.start()
assert job.until(lambda: job.events("run_finished"), 100), job.tell()
losses, fetched = 0, 0
while losses < 8 and not job.until(job.has_ended, 8) and not job.has_ended():
    fetched += size_of(HOME / "out", ".staging-*/traces.*") / (4 * STEPS * RECEIVERS)
    job.replace_one(keeps_disk=True)
    losses += 1
job.tell(most=6)
is_written = (HOME / "out/summary.json").exists()
verdict(is_written, f"after {losses} losses the results are {'' if is_written else 'not '}written, "
        f"and the lost starts had written the traces {fetched:.1f} times over")
