"""A survey sums its shots into one image, which each shot's run protects as Bytes. One shot was
bad, so the user leaves it out of the list (or corrects it in a new folder), and gives the
command again. The stack must be that of the new list, or be refused. `control` drops the last
shot.
"""
from launch import launch

launch(2, "first", "again", limit_s=60)
from client import *

T, where = 10, ((comm.size, 8, 8), ((comm.rank, 0, 0), (1, 8, 8)))
shots = [1, 10, 100] if PHASE == "first" else [1, 10] if "control" in sys.argv else [1, 100]
stack = np.zeros((1, 8, 8))
for shot in shots:
    u = 0 * stack
    with sbx.exit_on_error(), sbx.Run(
        comm, steps=T, checkpoint_folder=f"{WORK}/shot{shot}", progress=False
    ) as run:
        run.protect_field("u", u, *where)
        run.protect_bytes(
            "stack",
            stack.tobytes,
            lambda saved: np.copyto(stack, np.frombuffer(saved).reshape(stack.shape)),
        )
        run.solve(
            sources=lambda n: [shot],
            advance=lambda a: np.add(u, a[0], out=u),
            energy=lambda: float(np.sum(u * u)),
            after_step=lambda n: np.add(stack, u, out=stack),
        )
result(
    stack.mean() == 55 * sum(shots),
    f"exit 0; the stack of shots {shots} is {stack.mean()}, and should be {55 * sum(shots)}",
)
