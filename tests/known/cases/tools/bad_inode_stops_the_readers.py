"""One machine's store is on ext4, and the inode of one piece there is damaged. Another machine has a good copy.

`sbx export` must try that copy (C12, O5), and `sbx verify` must name the damage and exit with 1 (O4). The control damages the file's data."""
from _site import *

sh("truncate -s 40M disk; mkfs.ext4 -q disk; mkdir -p stores/machine0; mount -o loop disk stores/machine0")
atexit.register(call, "umount", "-l", work / "stores/machine0")
assert run(wave("compress=lossless")) == 0
name = json.loads(sbx("ls", "stores", "--json")[1])["checkpoints"][0]["name"]
piece = next(Path("stores/machine0").rglob(f"{name}-rank0.piece"))
inode = piece.stat().st_ino
CONTROL and piece.write_bytes(bytes(piece.stat().st_size))
sh("umount stores/machine0")
CONTROL or call("debugfs", "-w", "-R", f"clri <{inode}>", "disk")
sh("mount -o loop disk stores/machine0")
export, text = sbx("export", "stores", "--out", "u.npy")
print(text, end="")
verify = sbx("verify", "stores")[0]
verdict((export, verify) == (0, 1), f"with one damaged copy, export gave {export} and verify {verify}")
