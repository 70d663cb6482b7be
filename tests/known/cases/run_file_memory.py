"""A legal run file just under 64 MiB, a long list of receivers, on one rank that may take 2 GB.

It must run, or be refused with 64 and the run file as the cause. Today the parse alone takes
over 2 GB, on every rank, and the run ends with 70 and "out of memory; use more machines or a
smaller grid", neither of which helps. With `control` the file has 1 MiB.
"""
from model_file import *
import resource

size = (1 if "control" in sys.argv else 63) << 20
resource.setrlimit(resource.RLIMIT_DATA, (2 << 30, 2 << 30))
code, said, out = wave(
    "out",
    (8, 8, 8),
    '{ kind = "basin" }',
    more="receivers_m = [\n" + "[20,0,40],\n" * (size // 11) + "]",
)
print(
    f"exit {code} at a peak of {resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss / 1e6:.2f} GB:",
    said.splitlines()[-1],
)
sys.exit(not (code == 0 or code == 64 and ("run.toml" in said or "receivers" in said)))
