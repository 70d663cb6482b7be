"""A migration's stored wavefield: sbx against zfp and SZ3, each at an image error of 1e-3.

Run it with a Python that has hdf5plugin, mpi4py and this build's sbx. See journal/series.md.
"""
import argparse
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import numpy as np
from mpi4py import MPI
from numpy.typing import NDArray
from scipy.ndimage import correlate1d, gaussian_filter, laplace

import sbx
from bench.checkpoint.peers import within_bound

Frames = NDArray[np.float32]
Shot = tuple[Frames, Frames]  # the source's and the receivers' wavefields, as [frame, x, y, z]

IMAGE_ERROR = 1e-3
SPACING_M, DT_S = 10.0, 1e-3
TAPS = np.array([-1 / 560, 8 / 315, -1 / 5, 8 / 5, -205 / 72, 8 / 5, -1 / 5, 8 / 315, -1 / 560])


class Outcome(NamedTuple):
    frames: Frames
    size: int
    write_s: float
    read_s: float


def shoot(speed: NDArray[np.float64], source: tuple[int, int], steps: int, every: int,
          peak_hz: float, surface: int) -> Shot:
    """A shot by finite differences, in two or three dimensions."""
    axes = [axis for axis in range(3) if speed.shape[axis] > 1]
    scale = (DT_S / SPACING_M)**2
    c2_dt2 = (np.stack([gaussian_filter(speed, 10), speed])**2 * scale).astype(np.float32)
    nodes = np.indices(speed.shape)
    edge = np.min([np.minimum(nodes[a], speed.shape[a] - 1 - nodes[a]) for a in axes], axis=0)
    damping = np.exp(-0.08 * np.clip(1 - edge / (surface - 2), 0, None)**2).astype(np.float32)

    def advance(u: Frames, previous: Frames) -> tuple[Frames, Frames]:
        laplacian = sum(correlate1d(u, TAPS, 1 + axis, mode="wrap") for axis in axes)
        return damping * (2 * u - previous + c2_dt2[:len(u)] * laplacian), damping * u

    near = np.exp(-(np.hypot(nodes[0] - source[0], nodes[1] - source[1])[..., 0] / 60)**4)
    forward, backward, data = [], [], []
    u = previous = np.zeros_like(c2_dt2)
    for step in range(steps):
        u, previous = advance(u, previous)
        q = (np.pi * (peak_hz * DT_S * step - 1.2))**2
        u[:, source[0], source[1], surface] += (1 - 2 * q) * np.exp(-q)
        data.append(u[1, ..., surface] - u[0, ..., surface])
        forward += [u[0].copy()] if step % every == 0 else []
    u = previous = np.zeros_like(c2_dt2[:1])
    for step in reversed(range(steps)):
        u, previous = advance(u, previous)
        u[0, ..., surface] += data[step] * near
        backward += [u[0].copy()] if step % every == 0 else []
    return np.array(forward), np.array(backward[::-1])


def faulted_2d() -> list[Shot]:
    """Faulted layers over a dome."""
    x, z = np.ogrid[:400, :200]
    depth = z + 25 * np.exp(-((x - 150) / 60)**2) * z / 200 - 12 * (x > 300 - 0.4 * z)
    speed = 1800 + 200 * np.clip(depth // 22 - 2, 0, None) + 0.0
    return [shoot(speed[:, None], (at, 0), 1800, 4, 15.0, 30) for at in (70, 135, 200, 265, 330)]


def rough_3d() -> list[Shot]:
    """Dipping layers with 6% of scatter, and about 3 nodes to the shortest wave."""
    x, y, z = np.ogrid[:112, :104, :96]
    scatter = gaussian_filter(np.random.default_rng(1).normal(size=(112, 104, 96)), 2)
    layers = 2000 + 200 * np.clip((z + 0.15 * x - 0.1 * y) // 14 - 1, 0, None)
    return [shoot(layers * (1 + 0.06 * scatter / scatter.std()), (50, 55), 720, 4, 25.0, 16)]


def with_sbx(frames: Frames, bound: float) -> Outcome:
    """The time includes syncing one copy to disk."""
    grid = frames.shape[1:]
    with tempfile.TemporaryDirectory() as folder, sbx.Run(
            MPI.COMM_SELF, steps=1, checkpoint_folder=folder, checkpoint_copies=1) as run:
        series = sbx.Series(run, "u", frames.dtype, grid, ((0, 0, 0), grid), bound=bound, floor=1)
        back = np.zeros_like(frames)
        starts: list[float] = []

        def append(_: int) -> None:
            starts.append(time.perf_counter())
            for step, frame in enumerate(frames):
                series.append(step, frame)

        run.no_inputs()
        run.no_test_steps()
        run.solve(append)
        written = time.perf_counter()
        for step in reversed(series.steps):
            series.read(step, back[step])
        read_s = time.perf_counter() - written
        return Outcome(back, sum(path.stat().st_size for path in Path(folder).rglob("*-step*")),
                       written - starts[0], read_s)


def with_peer(name: str, together: int) -> Callable[[Frames, float], Outcome]:
    """In memory, and `together` frames at a time. The bound is a share of the shot's peak."""
    def store(frames: Frames, bound: float) -> Outcome:
        absolute = bound * float(np.abs(frames).max())
        results = [within_bound(name, frames[at:at + together].squeeze(), absolute)
                   for at in range(0, len(frames), together)]
        back = np.concatenate([each.values.reshape(-1, *frames.shape[1:]) for each in results])
        return Outcome(back.astype(np.float32), sum(each.size for each in results),
                       sum(each.encode_s for each in results),
                       sum(each.decode_s for each in results))
    return store


def at_the_image_error(shots: list[Shot], store: Callable[[Frames, float], Outcome],
                       bound: float, depths: slice) -> str:
    """Interpolates between two real bounds, a factor of 2 apart, on either side of the error."""
    def image(sources: list[Frames]) -> NDArray[np.float64]:
        return np.asarray(laplace(sum(np.einsum("t...,t...", source, shot[1], dtype=np.float64)
                                      for source, shot in zip(sources, shots))))[..., depths]

    exact = image([source for source, _ in shots])
    assert np.isfinite(exact).all(), "the solver is unstable"
    tried: dict[bool, list[float]] = {}
    while len(tried) < 2:
        frames, *totals = zip(*(store(source, bound) for source, _ in shots))
        error = float(np.linalg.norm(image(list(frames)) - exact) / np.linalg.norm(exact))
        tried[error > IMAGE_ERROR] = np.log([error, bound, *map(sum, totals)]).tolist()
        bound *= 0.5 if error > IMAGE_ERROR else 2
    errors, *columns = zip(tried[False], tried[True])
    bound, size, write_s, read_s = (float(np.exp(np.interp(np.log(IMAGE_ERROR), errors, column)))
                                    for column in columns)
    raw = sum(source.nbytes for source, _ in shots)
    return (f"{bound:.2g} | {raw / size:.1f} | {raw / write_s / 1e6:.0f} | "
            f"{raw / read_s / 1e6:.0f}")


def main() -> None:
    workloads = {"faulted_2d": faulted_2d, "rough_3d": rough_3d}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", choices=workloads)
    parser.add_argument("cache", type=Path, help="a folder for the wavefields, up to 2 GB")
    parser.add_argument("--thin", type=int, default=1, help="keep only every nth frame")
    parser.add_argument("--mute", type=int, default=0, help="leave out so many nodes at the top")
    parser.add_argument("--only", default="", help="the codecs whose names start so")
    given = parser.parse_args()
    cache = given.cache / f"{given.workload}.npy"
    if not cache.exists():
        np.save(cache, workloads[given.workload]())
    shots = [(source[::given.thin], receivers[::given.thin])
             for source, receivers in np.load(cache)]

    codecs = {"sbx": (with_sbx, 4e-3), "zfp": (with_peer("zfp", 1), 2e-3),
              "SZ3": (with_peer("SZ3", 1), 5e-5), "zfp, 48 frames": (with_peer("zfp", 48), 4e-3),
              "SZ3, 48 frames": (with_peer("SZ3", 48), 5e-5)}
    print("| Codec | Bound | Ratio | Written, MB/s | Read, MB/s |")
    for name, (store, first_bound) in codecs.items():
        crashes = name == "SZ3, 48 frames" and min(shots[0][0].shape) > 1  # in four dimensions
        if name.startswith(given.only) and not crashes:
            row = at_the_image_error(shots, store, first_bound, slice(given.mute, None))
            print(f"| {name} | {row} |", flush=True)


if __name__ == "__main__":
    main()
