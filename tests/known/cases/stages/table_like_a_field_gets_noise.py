"""Under the preload library, values that do not depend on the state arrive exactly.

Each step transposes a slow wave. Step 30 sends a table in its place, which is within 1% of it. In
the control the table is unlike the wave.
"""
from _mpirun import CONTROL, run, verdict

_, off = run("_table_client.py", dict(apart=10 if CONTROL else 0.01), preload=True)
verdict(off == 0, f"the table is off by {off}")
