"""A survey of ten short shots with checkpoints off, no folders and no fingerprints. It skips the
shots whose results exist. A rank crashes once after each shot's results are written, so each
start finishes one more shot, and the job must not give up. With `control` each shot has a
fingerprint and a folder.
"""
from nodes import *

job = Job(
    2,
    2,
    0,
    *client(
        """
for shot in range(10):
    result = out.with_name(f"result{shot}")
    if comm.bcast(result.exists()): continue
    u, name = np.zeros((1, 8, 8)), dict(checkpoint_folder=out / str(shot), checkpoint_fingerprint=str(shot)) if sys.argv[2] == "named" else {}
    with sbx.exit_on_error(), sbx.Run(comm, steps=20, compress="lossless", checkpoint_every_s=0, progress=False, **name) as run:
        run.protect_field("u", u, (comm.size, 8, 8), ((comm.rank, 0, 0), u.shape)); run.solve(lambda n: np.add(u, 1, out=u), lambda: float(np.sum(u * u)))
    assert (u == 20).all()
    if comm.rank == 0: result.touch(); os._exit(3)
    comm.barrier()
"""
    ),
    "named" if "control" in sys.argv else "unnamed",
)
code = job.end(limit_s=100)
verdict(code == 0, f"exit {code}, with {len(list(work.glob('result*')))} of 10 shots done")
