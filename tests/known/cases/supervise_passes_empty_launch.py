"""The launcher starts no rank and returns 0, as `srun` may. `sbx supervise` must not say that the
job has finished. With `control` the launcher returns 1.
"""
from starts import *

code = sh(SBX, "supervise", "--max-failures", 1, "--", "false" if control else "true").returncode
verdict(code != 0, f"no rank ran, and sbx supervise exits with {code}")
