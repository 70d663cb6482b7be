"""A step(n) that is not linear ends at step 20 of 100. A source that begins 10 steps later is then made louder, and the same folder is given.
It must give the new source's answer. control: the first start ends at step 45."""
from launch import launch

launch(2, "first", "edited", limit_s=50, may_refuse=False)
from client import *

N, T, END = 16, 100, 45 if "control" in sys.argv else 20


def solve(folder, loudness, end=T):
    with sbx.Run(comm, steps=T, checkpoint_folder=f"{WORK}/{folder}", progress=False) as run:
        w = Wave(run, N)

        def step(n):
            w.v[2, 4, 4] += loudness * np.sin(0.3 * n) * (n >= END + 10)
            w.v[...] -= 1e-3 * np.tanh(w.u)
            w.step(n)

        run.begin(step, w.energy)
        while True:
            while run.steps_done() < end and run.step():
                pass
            if end < T or run.audit():
                break
        run.finish()
    return np.concatenate(comm.allgather(w.u))


with sbx.exit_on_error():
    if PHASE == "first":
        solve("out", 1, END)
        sys.exit()
    got, truth = solve("out", 2), solve("fresh", 2)
    result(
        np.array_equal(got, truth), f"exit 0, and the state is off by {abs(got - truth).max():.2g}"
    )
