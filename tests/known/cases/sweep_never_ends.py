"""A solver gives `step(n)`, with the default options. A rank is killed 3 s into every start, a
different one each time, and the 1,500 steps take 5 s. "After repeated failures sbx saves
sooner, so that a run ends even if failures come faster than its checkpoints", so the job must
finish. Today each start begins the sweep of all steps anew, nothing is ever saved, and the job
gives up. With `control`, the same solver gives `sources` and `advance`, and the kills are the
same.
"""
from nodes import *

job = Job(
    3,
    3,
    0,
    *client(
        """
import threading
u = np.zeros((1, 8, 8)); out.mkdir(exist_ok=True); start = int(os.environ["SBX_INCARNATION"])
if comm.rank == start % 3:
    (out / f"start{start}").touch(); timer = threading.Timer(3, os.kill, (os.getpid(), signal.SIGKILL)); timer.daemon = True; timer.start()
def advance(a): np.add(u, a[0], out=u); time.sleep(0.0033)
sources = lambda n: [float(n < 10)]
solver = dict(sources=sources, advance=advance) if sys.argv[2] == "control" else dict(step=lambda n: advance(sources(n)))
with sbx.exit_on_error(), sbx.Run(comm, steps=1500, checkpoint_folder=out, progress=False) as run:
    run.protect_field("u", u, (comm.size, 8, 8), ((comm.rank, 0, 0), u.shape))
    run.solve(**solver, energy=lambda: float(np.sum(u * u)))
assert (u == 10).all()
"""
    ),
    (sys.argv[1:] or ["step"])[0],
    flags=["--max-failures", 2],
)
code = job.end(limit_s=110)
saves = sum(
    "checkpoint_saved" in line for line in (work / "s0/events.jsonl").read_text().splitlines()
)
verdict(
    code == 0, f"exit {code} after {len(list(work.glob('out/start*')))} starts and {saves} saves"
)
