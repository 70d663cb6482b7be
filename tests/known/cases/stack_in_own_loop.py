"""Three shots, each a loop on end_step with calibrate, add to one stack, which each protects as Bytes. The survey finishes, and is
given again without the second shot. The stack must lack that shot, or the start be refused. control: the loop is begin and step."""
from launch import launch

launch(2, "first", "dropped", limit_s=50)
from client import *

N, T = 16, 40


def survey(folder, shots):
    stack = np.zeros((N // comm.size, N, N))
    for shot in shots:
        with sbx.Run(
            comm, steps=T, checkpoint_folder=f"{WORK}/{folder}/{shot}", progress=False
        ) as run:
            w = Wave(run, N, seed=shot)
            run.protect_bytes(
                "stack",
                stack.tobytes,
                lambda saved: np.copyto(stack, np.frombuffer(saved).reshape(stack.shape)),
            )
            if "control" in sys.argv:
                run.begin(w.step, w.energy)
                while run.step():
                    stack += w.u**2
            else:
                done = run.restore()
                run.calibrate(w.step, w.energy, last_step=T)
                for n in range(done, T):
                    w.step(n)
                    stack += w.u**2
                    run.end_step()
            run.finish()
    return np.concatenate(comm.allgather(stack))


with sbx.exit_on_error():
    if PHASE == "first":
        survey("out", (1, 2, 3))
        sys.exit()
    got, truth = survey("out", (1, 3)), survey("fresh", (1, 3))
    error = np.linalg.norm(got - truth) / np.linalg.norm(truth)
    result(error < 1e-3, f"exit 0, and the stack is off by {error:.2g}")
