"""A restart needs over half of the last machines, and later jobs repair a shot.

Shot `a` finishes on 5 machines. Two come back empty in turn, and each time a job makes a's copies
again. A third is then replaced by another host. Four of the five machines are there, each with a
whole store of `a`, so the same command must give its result.
With `control`, the two keep their disks.
"""
from _rig import CONTROL, job, shots, verdict, wipe

assert job(5, shots("a:2")).returncode == 0
for machine in 1, 2:
    if not CONTROL:
        wipe(machine)
    assert job(5, shots(f"b{machine}:1")).returncode == 0
wipe(3)
done = job([0, 1, 2, 5, 4], shots("a:2"))
verdict(done.returncode == 0 and "resuming" in done.stderr, f"shot a gives {done.returncode}")
