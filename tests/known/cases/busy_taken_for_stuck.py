"""Before their Run, two ranks of one machine smooth a model for 12 s, with all-to-all calls
through shared memory.

They compute all the time, so with a stall timeout of 4 s they must be left alone. The kernel
does MPI's copies.
"""
from nodes import *

began = time.monotonic()
code = Job(
    1,
    2,
    0,
    *client(
        """
a = np.ones((2, 1 << 19)); b = a.copy(); began = time.time()
while not comm.allreduce(time.time() - began > 12):
    comm.Alltoall(a, b); np.multiply(b, 0.5, out=a); a += 0.5
with sbx.exit_on_error(), sbx.Run(comm, steps=10, compress="lossless", checkpoint_folder=out, checkpoint_copies=1, checkpoint_fingerprint="one") as run:
    u = np.zeros((1, 8, 8)); run.protect_field("u", u, (2, 8, 8), ((comm.rank, 0, 0), u.shape))
    run.solve(lambda n: np.add(u, 1, out=u), lambda: float(np.sum(u * u)))
"""
    ),
    flags=["--stall-timeout", 4, "--max-failures", 1],
).end(limit_s=60)
verdict(code == 0, f"exit {code} after {time.monotonic() - began:.0f} s")
