"""Reverse-time migration of six shots in 3D. No rank holds more of the grid than its box.

    sbx run --machines 4 --ranks 4 --store STORE -- python3 migration.py OUT

It writes OUT/image.npy. The same command resumes, on any ranks.
"""

import argparse
from pathlib import Path

import numpy as np
from mpi4py import MPI
from numpy.typing import NDArray

import sbx

Array = NDArray[np.float32]
Reals = NDArray[np.float64]
Nodes = NDArray[np.int64]  # [point, axis]

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("out", type=Path)
parser.add_argument("--nodes", type=int, default=64, help="along each axis")
parser.add_argument("--bound", type=float, default=1e-3, help="on the stored wavefield, or 0")
parser.add_argument("--compress", default="auto")
parser.add_argument("--copies", type=int, default=2, help="of a checkpoint: 1 on one machine")
given = parser.parse_args()
comm = MPI.COMM_WORLD

N: int = given.nodes
GRID, SPACING_M, SURFACE = (N, N, N), 20.0, N // 6
STEPS, EVERY, DT_S, PEAK_HZ = 12 * N, 4, 1.8e-3, 15.0
SHOTS = [np.array([[N * x // 6, N * y // 5, SURFACE]]) for x in (2, 3, 4) for y in (2, 3)]
LINE = range(SURFACE, N - SURFACE, 2)
RECEIVERS = np.array([[x, y, SURFACE] for x in LINE for y in LINE])


def open_run(folder: Path | None = None) -> sbx.Run:
    return sbx.Run(comm, steps=STEPS, compress=given.compress, checkpoint_folder=folder,
                   checkpoint_every_steps=STEPS // 3, checkpoint_copies=given.copies)


with sbx.exit_on_error(), open_run() as planning:
    box = planning.decompose(GRID, "fft")
x, y, z = np.ix_(*(np.arange(first, first + count) for first, count in zip(*box)))


def layers(blur: float) -> Array:
    """(c dt)^2 in two layers over a dome, with edges of so many nodes."""
    dome = 0.08 * N * np.exp(-((x - N / 2)**2 + (y - N / 2)**2) / (N / 5)**2)
    steps = np.tanh((z - 0.42 * N) / blur) + np.tanh((z + dome - 0.68 * N) / blur)
    return np.asarray(((2300 + 250 * steps) * DT_S)**2, np.float32)


SMOOTH, SHARP = layers(4), layers(0.5)  # The first migrates, and the second makes the data.
DAMPING = np.asarray(sum(0.15 * np.clip(1 - np.minimum(at, N - 1 - at) / SURFACE, 0, None)**2
                         for at in (x, y, z)), np.float32)
DAMPING = (1 + DAMPING) - 1  # As the step rounds it, or the reported losses would be biased.


def dot(a: Array, b: Array) -> float:
    return float(np.einsum("ijk,ijk->", a, b, dtype=np.float64))


class Points:
    """Those of some nodes that lie in this rank's box."""

    def __init__(self, nodes: Nodes) -> None:
        places = nodes - box.origin
        self.numbers = np.flatnonzero(np.all((places >= 0) & (places < box.extent), axis=1))
        self.places = tuple(places[self.numbers].T)


class Wave:
    """Leapfrog with a sponge: v' - v = c2_dt2 (laplacian u + sources) - damping (v' + v)."""

    def __init__(self, run: sbx.Run, name: str, c2_dt2: Array, sources: Nodes) -> None:
        self.u, self.v, self.force = np.zeros((3, *box.extent), np.float32)
        self.c2_dt2, self.sources, self.net_input = c2_dt2, Points(sources), 0.0
        self.laplacian = run.plan_fft(np.float32, GRID, [SPACING_M] * 3, box).plan_laplacian()
        run.protect_field(f"{name} u", self.u, GRID, box)
        run.protect_field(f"{name} v", self.v, GRID, box)
        run.input(f"{name} medium", lambda: (self.c2_dt2, DAMPING))

    def advance(self, amplitudes: Reals) -> None:
        at, pushes = self.sources.places, amplitudes[self.sources.numbers]
        self.laplacian.apply(self.u, self.force)
        both = 2 * self.v + self.c2_dt2 * self.force
        both[at] += self.c2_dt2[at] * pushes
        both /= 1 + DAMPING
        np.subtract(both, self.v, out=self.v)
        self.u += self.v
        # The scheme times (v' + v) / c2_dt2 gives the energy's change: work less losses.
        self.net_input += both[at] @ pushes - dot(both, both * DAMPING / self.c2_dt2)

    def energy(self, force: Array | None = None) -> float:
        """`force` is the Laplacian of the last step's u, if that is known."""
        if force is None:
            force = np.empty_like(self.u)
            self.laplacian.apply(self.u - self.v, force)
        return dot(self.v, self.v / self.c2_dt2) - dot(self.u, force)


class Waves:
    """The solver of one run."""

    def __init__(self, *waves: Wave) -> None:
        self.waves = waves

    def advance(self, amplitudes: Reals) -> None:
        for wave in self.waves:
            wave.advance(amplitudes)

    def energy(self) -> float:
        return sum(wave.energy() for wave in self.waves)

    def report(self) -> tuple[float, float]:
        """With the net input since the last report, a verdict takes a few steps and no twin run."""
        net_input = sum(wave.net_input for wave in self.waves)
        for wave in self.waves:
            wave.net_input = 0.0
        return sum(wave.energy(wave.force) for wave in self.waves), net_input


def wavelet(step: int) -> list[float]:
    q = (np.pi * (PEAK_HZ * DT_S * step - 1.2))**2
    return [(1 - 2 * q) * np.exp(-q)]


def shoot(run: sbx.Run, shot: Nodes) -> tuple[sbx.Series, Reals]:
    """Returns the wavefield in the smooth model, and the reflections as [step, receiver]."""
    smooth, sharp = Wave(run, "smooth", SMOOTH, shot), Wave(run, "sharp", SHARP, shot)
    waves, receivers = Waves(smooth, sharp), Points(RECEIVERS)
    wavefield = sbx.Series(run, "wavefield", np.float32, GRID, box, bound=given.bound, floor=1)

    def reflections() -> Array:
        return np.asarray(sharp.u[receivers.places] - smooth.u[receivers.places])

    run.output_steps(every=EVERY)
    run.solve(sources=wavelet, advance=waves.advance, energy=waves.energy, report=waves.report,
              after_step=lambda steps_done: wavefield.append(steps_done, smooth.v),
              traces=sbx.Traces(receivers.numbers.tolist(), reflections))
    return wavefield, comm.bcast(run.traces())


def correlate(run: sbx.Run, wavefield: sbx.Series, data: Reals, image: Array) -> None:
    """Sends the reflections down again, last first, and adds this shot to the image."""
    echo = Wave(run, "echo", SMOOTH, RECEIVERS)
    waves = Waves(echo)

    def add_term(steps_done: int) -> None:
        if steps_done < STEPS:
            image[...] += wavefield.read(STEPS - steps_done) * echo.v

    run.protect_image("image", image, GRID, box)
    run.output_steps(every=EVERY)
    run.solve(sources=lambda step: np.asarray(data[-1 - step]), advance=waves.advance,
              energy=waves.energy, report=waves.report, after_step=add_term)


def write(path: Path, image: Array) -> None:
    """Rank 0 takes one box at a time."""
    if comm.rank > 0:
        return comm.ssend((box, image), 0)
    path.parent.mkdir(parents=True, exist_ok=True)
    file = np.lib.format.open_memmap(path, "w+", image.dtype, GRID)  # type: ignore[no-untyped-call]
    for rank in range(comm.size):
        part, values = comm.recv(source=rank) if rank > 0 else (box, image)
        file[tuple(slice(first, first + count) for first, count in zip(*part))] = values
    file.flush()


def main() -> None:
    image = np.zeros(box.extent, np.float32)
    with sbx.exit_on_error():
        for number, shot in enumerate(SHOTS):  # Finished shots take no step, and load their stack.
            with open_run(given.out / f"forward{number}") as forward:
                wavefield, data = shoot(forward, shot)
                with open_run(given.out / f"backward{number}") as backward:
                    correlate(backward, wavefield, data, image)
        write(given.out / "image.npy", image)


if __name__ == "__main__":
    main()
