"""A finished run has begun a later pass, and was stopped. Its result, which `sbx export` gives, then loses all copies of one piece.

`sbx verify` must exit with 1 (O4, A5). The control begins no later pass."""
from _site import *

assert Job(3, 3, 0, wave("compress=always")).end() == [0, 0, 0]
name = json.loads(sbx("ls", "stores", "--json")[1])["checkpoints"][0]["name"]
CONTROL or stop_in_later_pass()
pieces = list(Path("stores").rglob(f"{name}-rank1.piece"))
for piece in pieces:
    piece.unlink()
assert pieces and (CONTROL or sbx("export", "stores", "--step", 600, "--out", "u.npy")[0] != 0)
code, text = sbx("verify", "stores")
print(text, end="")
verdict(code == 1, f"the finished result cannot be read, and verify gave {code}")
