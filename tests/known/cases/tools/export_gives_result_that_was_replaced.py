"""A finished lossy shot is repeated exactly in its folder, with checkpoints off, as for a quick reference run.

The old result stays only until the new pass ends (A5). So `sbx export` must give the exact traces, or fail, or say that its traces are an
earlier pass's. The control leaves checkpoints on."""
from _site import *

assert run(wave("compress=always", "tolerance=0.02")) == 0
assert run(wave("compress=off", *["checkpoint_every_s=0"] * (not CONTROL))) == 0
code, text = sbx("export", "stores", "--folder", "out", "--item", "traces", "--out", "traces.npy")
print(text, end="")
if code or len(text.splitlines()) > 1:
    verdict(not CONTROL, "export refused or warned")
exact = np.load("out/traces.npy")
error = np.linalg.norm(np.load("traces.npy") - exact) / np.linalg.norm(exact)
verdict(error == 0, f"the traces that export gives for the exact run are {error:.2g} off")
