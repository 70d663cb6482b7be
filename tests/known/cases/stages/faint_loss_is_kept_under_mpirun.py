"""At `round_off`, a flip that moves the state by over 1e-3 is rolled back.

Under `mpirun`, a bit of one value flips once, which lowers the energy by 0.04%. The control has
`sbx supervise`.
"""
from _mpirun import CONTROL, run, verdict

codes, off = run("_tracer_client.py", dict(flips=[(250, 19, 0)]), most_jobs=2, supervised=CONTROL)
verdict(off is not None and off < 1e-4, f"exit codes {codes}, and the last state is off by {off}")
