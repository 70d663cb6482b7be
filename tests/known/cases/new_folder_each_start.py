"""A program names its output folder after the time, and always crashes after its Run has finished.
With --max-failures 3 the job must give up with the rank's code, well within 25 starts. With
`control` the folder is fixed.
"""
from nodes import *

(work / "starts").touch()
job = Job(
    2,
    2,
    0,
    *client(
        """
u, name = np.zeros((1, 8, 8)), comm.bcast(str(time.time_ns()) if sys.argv[2] == "time" else "shot")
if comm.rank == 0: print(file=open(out.with_name("starts"), "a"), flush=True)
with sbx.exit_on_error(), sbx.Run(comm, steps=20, compress="lossless", checkpoint_folder=out / name, checkpoint_fingerprint=name, progress=False) as run:
    run.protect_field("u", u, (comm.size, 8, 8), ((comm.rank, 0, 0), u.shape)); run.solve(lambda n: np.add(u, 1, out=u), lambda: float(np.sum(u * u)))
if comm.rank == 0: os._exit(3)
comm.barrier()
"""
    ),
    "fixed" if "control" in sys.argv else "time",
    flags=["--max-failures", 3],
)
starts = lambda: (work / "starts").stat().st_size
job.until(lambda: starts() > 25, limit_s=110)
code = job.end() if job.ended() else None
verdict(code == 3, f"{f'exit {code}' if job.ended() else 'still going'} after {starts()} starts")
