"""A resume holds each source and each array to its own size, whatever the units."""
from pathlib import Path

import pytest

from tests.checkpoint.folders import start
from tests.support.mpirun import needs_open_mpi

pytestmark = needs_open_mpi

# Viscoacoustics on lines. A force reaches the memory of Q, which has no energy, within its step.
# Takes the last step, the place of an explosion, and the medium's density, speed and spacing.
ROD = """
    last, place, (rho, c, dx) = int(words[0]), int(words[1]), map(float, words[2:5])
    grid, box = (2, 1, 64), ((comm.rank, 0, 0), (1, 1, 64))
    v, p, memory = np.zeros((3, 64), "f4")
    dt, stiffness = 0.4 * dx / c, rho * c * c
    def advance(amplitudes):
        v[...] -= dt / rho / dx * (np.roll(p, -1) - p)
        v[12] += amplitudes[0]
        divergence = (v - np.roll(v, 1)) / dx
        memory[...] = 0.8 * memory + 0.02 * stiffness * divergence
        p[...] += dt * (memory - stiffness * divergence)
        p[place] += LOUDNESS * amplitudes[1]
    def sources(n):
        return [1e-3 * (n < 20), rho * c * 1e-3 * (ONSET <= n < 20)]
    def energy():
        return float(np.sum(rho * v.astype(float) ** 2 + p.astype(float) ** 2 / stiffness))
    with sbx.exit_on_error(), open_run("run", compress="off") as run:
        for name, values in dict(v=v, p=p, memory=memory).items():
            run.protect_field(name, values.reshape(box[1]), grid, box)
        run.solve(SOLVER, energy=energy, last_step=last)"""
ADVANCE, STEP = "sources=sources, advance=advance", "step=lambda n: advance(sources(n))"
ROCK, TISSUE = (2600, 5000, 10), (1000, 1500, 1e-4)


def rod(solver: str, loudness: float, onset: int) -> str:
    return (ROD.replace("SOLVER", solver).replace("LOUDNESS", str(loudness))
            .replace("ONSET", str(onset)))


@pytest.mark.parametrize("solver, medium, loudness, onset", [
    (ADVANCE, ROCK, 1, 0), (STEP, TISSUE, 1, 0), (ADVANCE, TISSUE, 1e-7, 0),
    (ADVANCE, ROCK, 1e-7, 5)], ids=["rock", "tissue", "faint", "faint_and_later"])
def test_a_source_that_has_moved_is_seen_beside_another(
        solver: str, medium: tuple[float, ...], loudness: float, onset: int,
        tmp_path: Path) -> None:
    program = rod(solver, loudness, onset)
    start(program, tmp_path, 40, 40, *medium)
    assert "its sources" in start(program, tmp_path, 60, 50, *medium, code=64).stderr
    start(program, tmp_path, 60, 40, *medium)


# Acoustics with a CPML starts from a pulse, so the layer holds only round-off. Takes the last step,
# the medium, and the weight of a term that is not linear.
LAYER = """
    last, (rho, c, h, bend) = int(words[0]), map(float, words[1:])
    grid, dt = (64, 8, 8), 0.12 * h / c
    with sbx.exit_on_error(), sbx.Run(comm, steps=2000, checkpoint_folder="run",
                                      compress="always") as run:
        box = run.decompose(grid, "transposes")
        x, y, z = np.ix_(*(np.arange(first, first + count) for first, count in zip(*box)))
        p, vx, vy, vz, memory_p, memory_v, *slopes = np.zeros((9, *box.extent), "f4")
        p[...] = np.exp(-((x - 32) ** 2 + (y - 4) ** 2 + (z - 4) ** 2) / 8)
        damping = 0.2 * (np.maximum(8 - np.minimum(x, 63 - x), 0) / 8) ** 2
        keeps = np.exp(-damping - 0.02).astype("f4")
        takes = (damping / (damping + 0.02) * (keeps - 1)).astype("f4")
        domain = np.float32, grid, (h, h, h), box
        forward = run.plan_derivatives(
            *domain, [sbx.Term(axis, "forward", target=axis) for axis in range(3)])
        backward = run.plan_derivatives(
            *domain, [sbx.Term(axis, "backward", source=axis, target=axis) for axis in range(3)])
        def advance(amplitudes):
            forward.apply(p, slopes)
            memory_p[...] = keeps * memory_p + takes * slopes[0]
            slopes[0] += memory_p
            for velocity, slope in zip((vx, vy, vz), slopes):
                velocity -= np.float32(dt / rho) * slope
            backward.apply([vx, vy, vz], slopes)
            memory_v[...] = keeps * memory_v + takes * slopes[0]
            p[...] -= np.float32(dt * rho * c * c) * (sum(slopes) + memory_v)
            if bend:
                p[...] -= np.float32(bend) * p * np.abs(p)
        def energy():
            squares = [float(np.sum(one.astype(float) ** 2)) for one in (p, vx, vy, vz)]
            return squares[0] / rho / c / c + rho * sum(squares[1:])
        for name in "p", "vx", "vy", "vz", "memory_p", "memory_v":
            run.protect_field(name, globals()[name], grid, box, in_space=True)
        run.input("layer", lambda: (keeps, takes))
        run.solve(advance=advance, energy=energy, last_step=last)"""


@pytest.mark.parametrize("medium, bend", [((2000, 2000, 5), 0), (TISSUE, 0), (ROCK, 0.1)],
                         ids=["sediment", "tissue", "bent"])
def test_round_off_in_a_layer_is_no_bend_and_no_edit(
        medium: tuple[float, ...], bend: float, tmp_path: Path) -> None:
    for last in 60, 80:
        log = start(LAYER, tmp_path, last, *medium, bend).stderr
        assert ("is not linear" in log) == (bend > 0)
