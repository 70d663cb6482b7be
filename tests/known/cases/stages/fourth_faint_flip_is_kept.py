"""At `round_off`, a flip that moves the state by over 1e-3 is rolled back.

Each of four starts has a flip in another step, which raises the energy by 0.02%. In the control
the fourth start has none.
"""
from _mpirun import CONTROL, run, verdict

flips = [(40 + 70 * start, 18, start) for start in range(3 if CONTROL else 4)]
codes, off = run("_tracer_client.py", dict(flips=flips), most_jobs=5)
verdict(off is not None and off < 1e-4, f"exit codes {codes}, and the last state is off by {off}")
