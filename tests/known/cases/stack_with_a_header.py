"""Three shots, each with a fingerprint, add to one stack. Each protects it as Bytes, together with the shot's number. The survey finishes,
and is given again without the second shot. The stack must lack that shot, or the start be refused. control: the Bytes hold only the stack."""
from launch import launch

launch(2, "first", "dropped", limit_s=50)
from client import *

N, T = 16, 40


def survey(folder, shots):
    stack = np.zeros((N // comm.size, N, N))
    for shot in shots:
        with sbx.Run(
            comm,
            steps=T,
            checkpoint_folder=f"{WORK}/{folder}/{shot}",
            checkpoint_fingerprint=f"{folder} {shot}",
            progress=False,
        ) as run:
            w = Wave(run, N, seed=shot)
            head = bytes(8) if "control" in sys.argv else shot.to_bytes(8, "little")
            run.protect_bytes(
                "stack",
                lambda: head + stack.tobytes(),
                lambda saved: np.copyto(stack, np.frombuffer(saved[8:]).reshape(stack.shape)),
            )
            run.begin(advance=w.step, energy=w.energy)
            while run.step():
                stack += w.u**2
            run.finish()
    return np.concatenate(comm.allgather(stack))


with sbx.exit_on_error():
    if PHASE == "first":
        survey("out", (1, 2, 3))
        sys.exit()
    got, truth = survey("out", (1, 3)), survey("fresh", (1, 3))
    error = np.linalg.norm(got - truth) / np.linalg.norm(truth)
    result(error < 1e-3, f"exit 0, and the stack is off by {error:.2g}")
