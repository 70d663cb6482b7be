"""Release 0.5 finishes a run with positions = "exact", and this release exports its traces with no start of sbx-wave.
Needs SBX_05_PREFIX. Right: they are those of traces.npy, or the export is refused. The control gives the command again first.
"""
from _wave import *

run_file(positions='"exact"')
assert wave(old=True)[0] == 0 and (not control or wave()[0] == 0)
code, said = sbx("export", "stores", "--item", "traces", "-o", "exported.npy")
code == 0 or verdict(code == 64, last(said))
written = np.load("out/traces.npy")
error = np.linalg.norm(np.load("exported.npy") - written) / np.linalg.norm(written)
verdict(error < 1e-6, f"the export gives 0, and is {error:.1%} off traces.npy")
