"""The archive is OUT/archive, as in job.sbatch. Its disk fills during the run, which warns and finishes. The operator checks OUT before
the machines' disks are given up.

The folder's mark names a last checkpoint that the archive lacks, so `sbx verify OUT` must exit with 1 (O4). In the control the disk does
not fill, and verify must give 0."""
from _site import *

sh("mkdir out")
fill = small_disk("out/archive")
job = Job(3, 3, 0, wave("compress=lossless", "steps=4000", "checkpoint_every_steps=200", "archive=out/archive"))
job.until(lambda: events("stores", "checkpoint_archived"))
CONTROL or fill()
assert job.end() == [0, 0, 0]
code, text = sbx("verify", "out")
print(text, end="")
whole = sbx("export", "out", "--step", 4000, "--out", "u.npy")[0] == 0
verdict(code == (0 if whole else 1), f"the result {'can' if whole else 'cannot'} be read from OUT, and verify gave {code}")
