"""Between two Runs, rank 0 looks through the survey's files for 12 s while the other waits. The
stall timeout is 4 s.
"""
from nodes import *

(work / "gathers").mkdir()
for i in range(2000):
    (work / "gathers" / f"shot{i}").touch()
began = time.monotonic()
code = Job(
    2,
    2,
    0,
    *client(
        """
for shot in "ab":
    with sbx.exit_on_error(), sbx.Run(comm, steps=10, compress="lossless", checkpoint_folder=out / shot, checkpoint_fingerprint=shot) as run:
        u = np.zeros((1, 8, 8)); run.protect_field("u", u, (2, 8, 8), ((comm.rank, 0, 0), u.shape))
        run.solve(lambda n: np.add(u, 1, out=u), lambda: float(np.sum(u * u)))
    began = time.time()
    while shot == "a" and comm.rank == 0 and time.time() - began < 12:
        sum(entry.stat().st_size for entry in os.scandir(out.with_name("gathers")))
    comm.barrier()
"""
    ),
    flags=["--stall-timeout", 4, "--max-failures", 1],
).end(limit_s=70)
verdict(code == 0, f"exit {code} after {time.monotonic() - began:.0f} s")
