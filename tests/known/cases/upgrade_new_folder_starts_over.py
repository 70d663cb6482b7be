"""An exact run of sbx-wave takes a new `--out` for each job. 0.3 took its first 100 steps;
`wave-0.3.tar.xz` has the folders that the first call below left. The first job after the upgrade
must go on from there. With `control` both jobs are of this version.
"""
from starts import *

SETTINGS = "compress=lossless", "grid=[16,16,16]", "budget_steps=200"
wave("job1", *SETTINGS, "steps=100").check_returncode() if control else unpack("wave-0.3.tar.xz")
done = wave("job2", *SETTINGS)
has_resumed = "resuming from the checkpoint of step 100" in done.stdout
verdict(
    has_resumed and done.returncode == 0,
    f"exit {done.returncode}; the second job began at step {100 * has_resumed}",
)
