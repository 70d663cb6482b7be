"""What only looks like damage to the state, or like an edit of the step, must not end a job."""
from pathlib import Path

from tests.support.mpirun import PYTHON, Result, mpirun, needs_open_mpi

pytestmark = needs_open_mpi
PRELUDE = """if True:
    import sys, numpy as np, sbx
    from pathlib import Path
    from mpi4py import MPI
    out, habit, N = sys.argv[1], sys.argv[2], 400
    u, v = np.zeros((2, 1, N, 1))
    def open_run(steps, **options):
        run = sbx.Run(MPI.COMM_WORLD, steps=steps, progress=False, checkpoint_folder=out,
                      checkpoint_copies=1, **options)
        for name, values in ("u", u), ("v", v):
            run.protect_field(name, values, u.shape, ((0, 0, 0), u.shape))
        return run
    def force():
        return np.roll(u, 1) + np.roll(u, -1) - 2 * u
    def energy():
        return float(np.sum(v * v - (u - v) * force()))
"""
# Its net input leaves out a thin absorber, which swallows each pulse between two readings.
ABSORBER = """
    x, work = np.arange(N).reshape(u.shape), [0.0]
    g = np.where(abs(x - 300) < 12, 0.4 * np.cos((x - 300) / 24 * np.pi) ** 2, 0)
    def wavelet(n):
        t = n % 500 - 30
        return t / 2 * np.exp(-(t / 2) ** 2) * (abs(t) < 12)
    def advance(amplitudes):
        source = amplitudes[0] * (x == 100) - amplitudes[1] * (x == 99)
        new = ((1 - g) * v + force() + source) / (1 + g)
        work[0] += np.sum((new + v) * source)
        v[...] = new
        u[...] += new
    def report():
        since, work[0] = work[0], 0.0
        return energy(), float(since)
    with sbx.exit_on_error(), open_run(1000, compress="off", checkpoint_every_steps=100) as run:
        run.solve(sources=lambda n: [wavelet(n), wavelet(n - 1)], advance=advance, energy=energy,
                  report=report)"""
# One real step loses energy that no test step does. A resume passes it in its first readings.
LOSS = """
    u[0, :, 0] = np.cos(2 * np.pi * np.arange(N) / 20)
    is_next = [False]
    def advance(amplitudes):
        v[...] += force()
        u[...] += v
        if is_next[0]:
            is_next[0] = False
            u[...], v[...] = u / 2, v / 2
    def after_step(n):
        is_next[0] = n == 202
        if n == 200:
            run.save_next()
    with sbx.exit_on_error(), open_run(900, compress="off", checkpoint_every_steps=200) as run:
        run.no_inputs()
        run.solve(advance=advance, energy=energy, report=lambda: (energy(), 0.0),
                  after_step=after_step)"""
# A value changes once, in the test step that the save of step 20 takes from rest.
TEST_STATE = """
    u[0, :, 0] = np.cos(2 * np.pi * np.arange(N) / N)
    def advance(amplitudes):
        v[...] += force() / 2
        u[...] += v
        if run.steps_done() == 20 and not u.any() and not Path(out, "flipped").exists():
            Path(out, "flipped").touch()
            u[0, 5, 0] = 1
    with sbx.exit_on_error(), open_run(int(habit), compress="lossless",
                                       checkpoint_every_steps=20) as run:
        run.solve(advance=advance, energy=lambda: float(np.sum(2 * v * v - (u - v) * force())))"""


def start(program: str, out: Path, habit: str = "", code: int = 0) -> Result:
    return mpirun([PYTHON, "-c", PRELUDE + program, out, habit], [1], code)


def test_a_loss_is_the_solvers_own_though_its_wave_has_gone(tmp_path: Path) -> None:
    assert "jumped" not in start(ABSORBER, tmp_path).stderr


def test_a_repeat_in_the_first_readings_is_the_solvers_own(tmp_path: Path) -> None:
    assert "the energy jumped" in start(LOSS, tmp_path, code=70).stderr
    said = start(LOSS, tmp_path).stderr
    assert "of step 200" in said and "so the solver does that itself" in said


def test_a_flip_in_a_test_state_is_no_edit(tmp_path: Path) -> None:
    start(TEST_STATE, tmp_path, "30")
    assert (tmp_path / "flipped").exists()
    assert "of step 30" in start(TEST_STATE, tmp_path, "40").stderr
