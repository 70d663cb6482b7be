"""A job's stores are in project/runs/shot7. Two of its three machines' stores are lost, so no checkpoint can be read.

`sbx verify project` must exit with 1 (O4). The control calls the folder `shots` in place of `runs`."""
from _site import *

stores = f"project/{'shots' if CONTROL else 'runs'}/shot7"
assert run(wave("compress=lossless"), stores=stores) == 0
sh(f"rm -r {stores}/machine[12]")
code, text = sbx("verify", "project")
print(text, end="")
verdict(code == 1, f"no checkpoint can be read, and verify gave {code}")
