"""Jobs of many runs, written from the manual: `jobs.py NAME OUT` and the values of a `Job`."""

import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
from mpi4py import MPI

import sbx

from .faults import reach
from .problem import EVERY, GRID, RECEIVERS_X, SHOTS_X, SPONGE, STEPS, Array, Job, spots, updated

WORLD = MPI.COMM_WORLD
NX, NY, NZ = GRID


class Waves:
    """One `Run` of a leapfrog solver. `method` says how its Laplacian crosses the ranks."""

    def __init__(self, job: Job, folder: Path, number: int, method: str, model: Array,
                 places: tuple[int, ...], comm: MPI.Intracomm = WORLD) -> None:
        reach("between")
        self.job, self.folder, self.comm, self.mirror = job, folder, comm, job.mirror(number)
        self.run = sbx.Run(comm, steps=STEPS, tolerance=job.tolerance, compress="always",
                           checkpoint_folder=folder, checkpoint_every_steps=job.every_steps,
                           checkpoint_copies=job.copies, wall_time_limit_s=job.wall_s)
        first, end = NX * comm.rank // comm.size, NX * (comm.rank + 1) // comm.size
        self.rows, self.box = slice(first, end), sbx.Box((first, 0, 0), (end - first, NY, NZ))
        self.u, self.previous, self.force = np.zeros((3, *self.box.extent), np.float32)
        self.model, self.sponge = (a[self.rows].astype(np.float32) for a in (model, SPONGE))
        self.spots = spots(places)[:, self.rows]
        self.apply = self.plan(method)
        self.run.protect_wave_pair("wave", self.u, self.previous, self.model, GRID, self.box,
                                   (1, 1, 1), 1)
        self.run.input("model", self.model)
        self.run.input("sponge", self.sponge)
        self.run.input("spots", self.spots)
        mine = [i for i, x in enumerate(RECEIVERS_X) if first <= x < end]
        at = [RECEIVERS_X[i] - first for i in mine]
        self.traces = sbx.Traces(mine, lambda: np.asarray(
            self.u[at, 8, 4] - self.mirror * self.u[at, 4, 4].astype(float)))

    def plan(self, method: str) -> Callable[[Array, Array], None]:
        run, comm = self.run, self.comm
        if method == "fft":
            return run.plan_fft(np.float32, GRID, (1, 1, 1), self.box).plan_laplacian().apply
        if method == "derivatives":
            terms = [sbx.Term(axis, "second") for axis in range(3)]
            return run.plan_derivatives(np.float32, GRID, (1, 1, 1), self.box, terms).apply
        first, end = NY * comm.rank // comm.size, NY * (comm.rank + 1) // comm.size
        lines = np.zeros((NX, end - first, NZ), np.float32)
        out = run.plan_transpose(np.float32, self.box, ((0, first, 0), lines.shape))
        back = run.plan_reverse(out)
        dx, dy, dz = (np.fft.ifft(-np.fft.fftfreq(n, 0.5 / np.pi)**2 * np.fft.fft(np.eye(n))).real
                      for n in GRID)

        def apply(u: Array, result: Array) -> None:
            out.exchange(u, lines)
            back.exchange(np.tensordot(dx, lines, 1).astype(np.float32), result)
            result += dy @ u + u @ dz
        return apply

    def laplacian(self, u: Array) -> Array:
        reach("apply")
        self.apply(u, self.force)
        return np.asarray(self.force)

    def advance(self, amplitudes: Array) -> None:
        force = self.model * self.laplacian(self.u) + np.tensordot(amplitudes, self.spots, 1)
        new = (2 * self.u - (1 - self.sponge) * self.previous + force) / (1 + self.sponge)
        self.previous[...], self.u[...] = self.u, new

    def energy(self) -> float:
        u, previous = self.u.astype(float), self.previous
        return float(np.sum((u - previous)**2 / self.model - u * self.laplacian(previous)))

    def solver(self, sources: Callable[[int], Array]) -> dict[str, Any]:
        return dict(sources=sources, advance=self.advance, energy=self.energy, traces=self.traces)

    def write(self, **more: Array) -> Array:
        """Writes the results beside the run's folder, all or nothing. Returns the traces."""
        reach("between")
        assert "no_inputs" not in self.run.statistics().why_exact
        traces: Array = self.comm.bcast(self.run.traces())
        state = np.concatenate(self.comm.allgather(np.stack([self.u, self.previous])), 1)
        if self.comm.rank == 0:
            partial = self.folder.with_suffix(".partial.npz")
            np.savez(partial, traces=traces, state=state, job=self.job[:4], **more)
            partial.replace(self.folder.with_suffix(".npz"))
        reach("between")
        return traces


class SummedImage:
    """An image in `Bytes`, which is summed between the steps."""

    def __init__(self, waves: Waves) -> None:
        self.values = values = np.zeros(GRID)
        self.mine = values[waves.rows]
        waves.run.protect_bytes(
            "image", values.tobytes, per_rank="share",
            load=lambda saved: np.add(values, np.frombuffer(saved).reshape(GRID), out=values))

    def before_steps(self, steps_done: int) -> None:
        if steps_done == 0:
            self.values[...] = 0

    def total(self) -> Array:
        return np.asarray(WORLD.allreduce(self.values))


def shoot_unless_done(job: Job, out: Path, shot: int, method: str, comm: MPI.Intracomm) -> None:
    result = out / f"shot{shot}.npz"
    if comm.bcast(comm.rank == 0 and result.exists() and tuple(np.load(result)["job"]) == job[:4]):
        return
    waves = Waves(job, out / f"shot{shot}", shot, method, job.model(), (SHOTS_X[shot],), comm)
    with waves.run as run:
        run.solve(**waves.solver(job.wavelet))
        waves.write()


def survey(job: Job, out: Path) -> None:
    """A folder for each shot. Finished shots are skipped."""
    for shot in range(4):
        shoot_unless_done(job, out, shot, "plans", WORLD)


def split(job: Job, out: Path) -> None:
    """Two groups of ranks take shots side by side."""
    sbx.join_job(WORLD, "independent")
    comm = WORLD.Split(WORLD.rank % 2)
    assert isinstance(comm, MPI.Intracomm)
    for shot in range(WORLD.rank % 2, 4, 2):
        shoot_unless_done(job, out, shot, "derivatives", comm)
    WORLD.Barrier()


def record(waves: Waves, every: int = EVERY) -> tuple[sbx.Series, Array]:
    """Solves a shot, with its wavefield in a series."""
    frames = sbx.Series(waves.run, "u", np.float32, GRID, waves.box, floor=1, bound=1e-4)

    def store(steps_done: int) -> None:
        if steps_done % every == 0:
            frames.append(steps_done, waves.u)

    waves.run.solve(**waves.solver(waves.job.wavelet), after_step=store)
    return frames, waves.write()


def migration(job: Job, out: Path) -> None:
    """The backward step reads the forward run's series, and adds to an image that is a `Field`."""
    forward = Waves(job, out / "forward0", 0, "fft", job.model(), SHOTS_X[:1])
    with forward.run:
        frames, data = record(forward)
        back = Waves(job, out / "back0", 1, "fft", job.model(), RECEIVERS_X)
        image = np.zeros_like(back.u)

        def step(steps_done: int) -> None:
            back.advance(data[-1 - steps_done])
            if steps_done % EVERY == 0:
                image[...] += frames.read(STEPS - steps_done) * back.u

        with back.run as run:
            run.protect_field("image", image, GRID, back.box)
            run.solve(step=step, energy=back.energy, traces=back.traces)
            back.write(image=np.concatenate(WORLD.allgather(image)))


def gradient(job: Job, out: Path, iteration: int, model: Array) -> Array:
    forward = Waves(job, out / f"forward{iteration}", 2 * iteration, "plans", model, SHOTS_X[:1])
    with forward.run:
        frames, data = record(forward)
        back = Waves(job, out / f"back{iteration}", 2 * iteration + 1, "plans", model, RECEIVERS_X)
        with back.run as run:
            image = SummedImage(back)

            def add(steps_done: int) -> None:
                if (steps_done - 1) % EVERY == 0:
                    image.mine += frames.read(STEPS + 1 - steps_done) * back.u

            run.solve(**back.solver(data[::-1].__getitem__), before_steps=image.before_steps,
                      after_step=add)
            total = image.total()
            back.write(image=total)
    return total


def inversion(job: Job, out: Path) -> None:
    """The adjoint source is the forward run's traces, and the image gives the next model."""
    model = job.model()
    for iteration in range(2):
        model = updated(model, gradient(job, out, iteration, model))


def product(job: Job, out: Path) -> None:
    """The second run sums the product of its field and the first one's, in every step."""
    first = Waves(job, out / "shot0", 0, "derivatives", job.model(), SHOTS_X[:1])
    with first.run:
        frames, _ = record(first, every=1)
        second = Waves(job, out / "shot1", 1, "fft", job.model(), SHOTS_X[1:2])
        with second.run as run:
            image = SummedImage(second)

            def add(steps_done: int) -> None:
                image.mine += frames.read(steps_done) * second.u

            run.solve(**second.solver(job.wavelet), before_steps=image.before_steps, after_step=add)
            second.write(image=image.total())


if __name__ == "__main__":
    name, folder, *words = sys.argv[1:]
    values: list[Any] = [type(default)(word) for default, word in zip(Job(), words)]
    jobs: dict[str, Callable[[Job, Path], None]] = {
        "survey": survey, "split": split, "migration": migration, "inversion": inversion,
        "product": product}
    with sbx.exit_on_error():
        jobs[name](Job(*values), Path(folder))
