"""A finished run's folder is renamed, and the run is given again with a tighter `snapshot_bound`,
into an empty folder of the old name. It must start from step 0, as a new folder does, but is
refused. With `control` it has a new name.
"""
from starts import *

wave("out", "snapshot_every_steps=50", "snapshot_bound=0.01").check_returncode()
(work / "out").rename(work / "rough")
code = wave("new" if control else "out", "snapshot_every_steps=50", "snapshot_bound=0").returncode
verdict(code == 0, f"exit {code}")
