"""A shot finishes with one copy. Its command is given again with the default of two, which makes the second copies. One machine is then lost.

Pieces are down to one copy, so `sbx verify` must exit with 1 (O4). The control has two copies from the start."""
from _site import *

copies = lambda: json.loads(sbx("ls", "stores", "--json")[1])["checkpoints"][0]["copies"]
assert run(wave("compress=lossless", *["checkpoint_copies=1"] * (not CONTROL))) == 0
assert run(wave("compress=lossless")) == 0 and copies() == 2
sh("rm -r stores/machine1")
code = sbx("verify", "stores")[0]
verdict(code == 1, f"pieces have {copies()} of 2 copies, and verify gave {code}")
