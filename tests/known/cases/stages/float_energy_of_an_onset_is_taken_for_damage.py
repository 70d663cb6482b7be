"""A sound run with no fault ends with 0.

At `round_off`, a float32 program sums its energy in float32, as NumPy does by default. A Ricker
wavelet of size 1 rises from rest, so the squares are denormal for some steps. In the control the
sums are in double.
"""
from _mpirun import CONTROL, run, verdict

codes, _ = run("_wavelet_client.py", dict(sums="f8" if CONTROL else "f4"), most_jobs=4)
verdict(codes == [0], f"exit codes {codes}")
