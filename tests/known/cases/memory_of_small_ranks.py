"""With the default `memory_factor`, compression should take at most 1.5 times an uncompressed run's
memory. Both count from that of a run on next to no grid. With `control` the ranks are larger.
"""
from starts import *


def memory(out, *settings):
    wave(out, "steps=60", "checkpoint_every_steps=20", 'laplacian="fft"', *settings).check_returncode()
    return json.loads((work / out / "summary.json").read_text())["stepping_rss_bytes"]


grid = "grid=[128,96,96]" if control else "grid=[48,32,40]"
idle = memory("idle", 'compress="off"', "grid=[20,16,16]")
ratio = (memory("lossy", 'compress="always"', grid) - idle) / (memory("raw", 'compress="off"', grid) - idle)
verdict(ratio <= 1.5, f"it takes {ratio:.2f} times raw's memory")
