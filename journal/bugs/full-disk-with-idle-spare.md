# A spare never stepped in for a full disk

A model that tested 0.3 found `full_disk_with_idle_spare`. One of a job's two disks stayed full. The job was started again on the same machines until it gave up, and the spare never got ranks.

**Cause.** A failed save halts all ranks together, so no failure pointed at a machine.

**Fix.** The error that rank 0 shares names the machines whose disks have failed since the last good save. One rank of each tells its launcher, and all wait for that before they throw.

**Test.** `test_a_halt_tells_the_launcher_whose_disk_has_failed`. **Cost.** A barrier before such a halt.
