"""The operator copies all stores to `backup` beside them. The live stores then lose every copy of a piece. In a second case the archive,
which lies in the output folder, has a backup beside it, and its own pieces are cut short.

`sbx verify --folder` must exit with 1 for that run (O4, O6). The control keeps the backups elsewhere."""
from _site import *

assert run(wave("compress=lossless", out="site/out"), stores="site/stores") == 0
sh(f"cp -a site/stores {'far1' if CONTROL else 'site/backup'}; rm site/stores/*/checkpoints/*/*rank1.piece")
assert run(wave("compress=lossless", "archive=out/archive")) == 0
sh(f"cp -a out/archive {'far2' if CONTROL else 'out/2027-01-09'}; truncate -s 9 out/archive/checkpoints/*/*.piece")
codes = [sbx("verify", place, "--folder", out)[0] for place, out in [("site", "site/out"), ("out", "out")]]
verdict(codes == [1, 1], f"verify gave {codes[0]} for the broken stores, and {codes[1]} for the broken archive")
