"""The step adds the wavefield to a protected image in step 100. The run is stopped at step 150, step 77
is added to that list, and the same folder is given. That must be refused, or give the new image.
With `control` the added step is 99.
"""
from launch import launch

launch(2, "first", "edited", limit_s=50)
from client import *

N, T, STEPS = 16, 400, (99 if "control" in sys.argv else 77, 100)


def solve(folder, steps, stop=None):
    with sbx.Run(
        comm,
        steps=T,
        checkpoint_folder=f"{WORK}/{folder}",
        checkpoint_every_steps=50,
        progress=False,
    ) as run:
        w = Wave(run, N)
        total = 0 * w.u
        run.protect_field("image", total, (N,) * 3, w.rows)

        def step(n):
            w.step(n)
            if n in steps:
                total[...] += w.u

        def after(n):
            if n == stop:
                os.kill(os.getpid(), signal.SIGUSR1)

        run.solve(step, w.energy, after_step=after)
        return np.concatenate(comm.allgather(total))


with sbx.exit_on_error():
    if PHASE == "first":
        solve("out", (100,), stop=150)
    got, truth = solve("out", STEPS), solve("fresh", STEPS)
    error = np.linalg.norm(got - truth) / np.linalg.norm(truth)
    result(error < 1e-3, f"resumed with exit 0, and the image is off by {error:.2g}")
