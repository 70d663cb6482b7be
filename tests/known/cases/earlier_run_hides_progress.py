"""A program makes its forward and its backward Run at the top, each with its own folder and
fingerprint, and then solves one after the other. One rank crashes every 100 steps of the
backward Run, as with a leak, each time 100 steps and five checkpoints further on. "Progress is
a later step, a later checkpoint or a later Run", so the job must finish. With `control`, the
backward Run is made only once the forward one has finished, and the crashes are the same.
"""
from nodes import *

job = Job(
    3,
    3,
    0,
    *client(
        """
import contextlib
u, v = np.zeros((2, 1, 8, 8)); where = (comm.size, 8, 8), ((comm.rank, 0, 0), u.shape); out.mkdir(exist_ok=True)
def after_step(n):
    time.sleep(0.003)
    if n % 100 == 90 and comm.rank == 1 and not (out / f"hit{n}").exists(): (out / f"hit{n}").touch(); os.abort()
with sbx.exit_on_error(), contextlib.ExitStack() as stack:
    def make(name):
        return stack.enter_context(sbx.Run(comm, steps=900, checkpoint_folder=out / name, checkpoint_fingerprint=name, checkpoint_every_steps=20, progress=False))
    def solve(run, w, **more):
        run.protect_field("w", w, *where)
        run.solve(sources=lambda n: [1.0], advance=lambda a: np.add(w, a[0], out=w), energy=lambda: float(np.sum(w * w)), **more)
    forward = make("forward"); backward = make("backward") if sys.argv[2] != "control" else None
    solve(forward, u)
    solve(backward or make("backward"), v, after_step=after_step)
assert (u == 900).all() and (v == 900).all()
"""
    ),
    (sys.argv[1:] or ["early"])[0],
)
code = job.end(limit_s=100)
steps = sorted({int(line.split()[-1]) for line in log() if "resuming from" in line} - {900})
verdict(
    code == 0,
    f"exit {code} after {len(list(work.glob('out/hit*')))} crashes; the backward Run resumed from steps {steps}",
)
