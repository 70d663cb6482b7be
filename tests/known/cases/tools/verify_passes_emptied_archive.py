"""A finished run's archive is emptied by a purge. In a second case it is put back from a backup of an earlier job. No job is running.

`sbx verify stores archive` must exit with 1, since the archive lacks the result (O4, C19). The control leaves the archive alone, and wants 0."""
from _site import *

settings = "compress=lossless", "budget_steps=600", "archive=archive"
assert run(wave("steps=200", *settings)) == 0
sh("cp -a archive backup")
assert run(wave(*settings)) == 0
codes = []
for fault in "rm -rf archive/*", "cp -a backup/. archive":
    CONTROL or sh(fault)
    codes.append(sbx("verify", "stores", "archive")[0])
verdict(codes == [0 if CONTROL else 1] * 2, f"verify gave {codes[0]} for the emptied archive, and {codes[1]} for the old one")
