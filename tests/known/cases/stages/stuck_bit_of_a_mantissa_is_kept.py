"""A flipped bit never gives a wrong answer with exit code 0.

Under `mpirun`, the highest bit of one value's mantissa flips in step 250 of every start. In the
control it does so only in the first.
"""
from _mpirun import CONTROL, run, verdict

codes, off = run("_tracer_client.py", dict(flips=[(250, 22, 0 if CONTROL else -1)]), most_jobs=4)
verdict(off is None or off < 1e-4, f"exit codes {codes}, and the last state is off by {off}")
