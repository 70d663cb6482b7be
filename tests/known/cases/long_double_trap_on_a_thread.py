"""A solver traps divisions by zero, and a thread of its own divides by a depth that is always
positive, in `long double`. The depths of a test state should not end the job.
With `control` it divides in `double`.
"""
from starts import *

PROGRAM = """
import ctypes
from concurrent.futures import ThreadPoolExecutor
FE_DIVBYZERO = 4
ctypes.CDLL("libm.so.6").feenableexcept(FE_DIVBYZERO)
u[:], pool = 1, ThreadPoolExecutor(1)
pool.submit(np.seterr, all="ignore").result()
def step(n):
    u[:] = pool.submit(lambda: np.minimum(1 / np.maximum(u - 0.99, 0).astype(float if control else np.longdouble), 1)).result()
with sbx.exit_on_error(), open_run(steps=4, compress="off") as run:
    run.protect_field("u", u, *where); run.no_inputs()
    run.solve(step, lambda: float(np.sum(u * u)))
"""
code = start(PROGRAM)[0]
verdict(code == 0, f"exit code {code}")
