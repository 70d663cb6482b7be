"""A migration's wavelet is corrected. sbx refuses the forward run's store, so the user gives that run a new folder, and removes the old one.
The backward run reads the new forward run's frames. Its image must be the new wavelet's, or it must be refused.
control: the old folder stays."""
from launch import launch

launch(2, "first", "corrected", limit_s=50)
from client import *
import shutil

N, T, control = 16, 60, "control" in sys.argv
period, name = (14, "forward") if PHASE == "first" else (24, "forward2")
if not control and PHASE == "corrected" and comm.rank == 0:
    shutil.rmtree(f"{WORK}/forward")
comm.barrier()


def solver(run, x, sources):
    w = Wave(run, N)
    w.u[...] = 0

    def advance(a):
        w.v[x, 4, 4] += a[0] * (comm.rank == 0)
        w.step(0)

    return w, dict(sources=sources, advance=advance, energy=w.energy)


def ricker(n, p):
    q = (np.pi * (n / p - 1)) ** 2
    return [(1 - 2 * q) * np.exp(-q)]


def migrate(forward, backward):
    options = dict(steps=T, checkpoint_every_steps=20, progress=False)
    with sbx.Run(comm, checkpoint_folder=f"{WORK}/{forward}", **options) as f, sbx.Run(
        comm, checkpoint_folder=f"{WORK}/{backward}", **options
    ) as b:
        w, args = solver(f, 2, lambda n: ricker(n, period))
        frames = sbx.Series(f, "u", float, (N,) * 3, w.rows)
        f.solve(**args, after_step=lambda n: frames.append(n - 1, w.u))
        v, args = solver(b, 6, lambda n: ricker(n, 20))
        image = 0 * v.u  # The recorded data have not changed.
        b.protect_bytes(
            "image",
            image.tobytes,
            lambda saved: np.copyto(image, np.frombuffer(saved).reshape(image.shape)),
        )
        b.solve(**args, after_step=lambda n: np.add(image, frames.read(T - n) * v.u, out=image))
    return np.concatenate(comm.allgather(image))


with sbx.exit_on_error():
    image = migrate(name, "backward")
    if PHASE == "corrected":
        truth = migrate("f3", "b3")
        error = np.linalg.norm(image - truth) / np.linalg.norm(truth)
        result(error < 1e-3, f"exit 0, and the image is off by {error:.2g}")
