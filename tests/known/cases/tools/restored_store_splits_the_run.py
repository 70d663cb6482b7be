"""Machine 2 is away, so its backup is put on a new machine. It returns, and a job on all four finishes the run.

The run is sound, so `sbx export` must read it from the machines' stores, and `sbx verify` must pass it (O4, O5, O6).
In the control the new machine starts empty."""
from _site import *

settings = "compress=lossless", "budget_steps=600"
assert Job(3, 3, 0, wave("steps=200", *settings)).end() == [0] * 3
CONTROL or sh("cp -a stores/s2 stores/s3")
assert Job(4, 4, 0, wave(*settings)).end() == [0] * 4
export, text = sbx("export", "stores", "--folder", "out", "--out", "u.npy")
print(text, end="")
verify = sbx("verify", "stores")[0]
verdict(export == verify == 0, f"on a sound run, export gave {export} and verify {verify}")
