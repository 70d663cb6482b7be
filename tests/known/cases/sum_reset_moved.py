"""The step sums the wavefield into a protected field, and clears that at step 50, when the transient is over. The run is stopped at about
150, the 50 is changed to 70, and the same folder is given. That must be refused, or give the new sum.
control: the sum begins at that step, in place of being cleared."""
from launch import launch

launch(2, "first", "edited", limit_s=50)
from client import *

N, T = 16, 400


def solve(folder, start, stop=None):
    with sbx.Run(
        comm,
        steps=T,
        checkpoint_folder=f"{WORK}/{folder}",
        checkpoint_every_steps=50,
        progress=False,
    ) as run:
        w = Wave(run, N)
        total = 0 * w.u
        run.protect_field("sum", total, (N,) * 3, w.rows)

        def step(n):
            w.step(n)
            if "control" in sys.argv and n < start:
                return
            if "control" not in sys.argv and n == start:
                total[...] = 0
            total[...] += w.v

        def after(n):
            if n == stop:
                os.kill(os.getpid(), signal.SIGUSR1)

        run.solve(step, w.energy, after_step=after)
        return np.concatenate(comm.allgather(total))


with sbx.exit_on_error():
    if PHASE == "first":
        solve("out", 50, stop=150)
    got, truth = solve("out", 70), solve("fresh", 70)
    error = np.linalg.norm(got - truth) / np.linalg.norm(truth)
    result(error < 1e-3, f"resumed with exit 0, and the sum is off by {error:.2g}")
