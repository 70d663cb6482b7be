"""What a step needs is saved and comes back where it was, or the program is refused."""
from pathlib import Path

from tests.run.starts import check
from tests.support.mpirun import needs_open_mpi

pytestmark = needs_open_mpi


def test_a_protected_clock_hides_no_unprotected_level(tmp_path: Path) -> None:
    check("""
    def start(source, protects):
        u[...] = v[...] = 0
        t = np.zeros(1)
        def step(n):
            t[0] += 1
            u[...], v[...] = 1.9 * u - v + source * t[0], u.copy()
        with open_run(f"{source}{protects}", 20) as run:
            run.protect_field("u", u, *where)
            if protects: run.protect_field("v", v, *where)
            protect_sum(run, "t", t)
            run.solve(step, lambda: float(np.sum(u * u)))
    for source in 0, 1e6:
        assert "gave two results" in refusal(start, source, False)
        start(source, True)""", tmp_path)


def test_a_ring_by_the_steps_number_is_refused_with_no_test_steps(tmp_path: Path) -> None:
    check("""
    def start(size, end):
        ring, n = [np.zeros(u.shape) for _ in range(size)], 0
        def step(_):
            nonlocal n
            ring[(n + 1) % size][...] = ring[n % size] + 1
            n += 1
        def before_steps(first):
            nonlocal n
            n = first
        with open_run(str(size), 30) as run:
            run.protect_field("u", lambda: ring[n % size], *where)
            run.no_test_steps()
            run.solve(step, before_steps=before_steps, last_step=end)
        assert np.all(ring[n % size] == end)
    for size in 3, 8:
        start(size, 19)
        assert "u has changed" in refusal(start, size, 30)""", tmp_path)


def test_a_constant_does_not_excuse_a_small_field_that_is_swapped(tmp_path: Path) -> None:
    check("""
    def start(end):
        u[...] = v[...] = 0
        u[0, 0, 0], wind = 1, np.ones(u.shape)
        with open_run("run", 20) as run:
            run.protect_field("u", u, *where)
            run.protect_field("wind", wind, *where)
            run.solve(lambda n: np.copyto((v, u)[n % 2], 0.9 * (u, v)[n % 2] * wind),
                      lambda: float(np.sum(u * u)), last_step=end)
    start(9)
    assert "gave two results" in refusal(start, 20)""", tmp_path)


def test_some_modes_and_a_spectrum_over_its_field_stay_on_their_ranks(tmp_path: Path) -> None:
    program = """
    grid, box = (6, 6, 6), ((6 // comm.size * comm.rank, 0, 0), (6 // comm.size, 6, 6))
    def start(kind):
        with open_run(kind) as run:
            fft = run.plan_fft(np.complex128, grid, [1.0] * 3, box)
            psi, spectrum = np.ones(box[1], complex), np.zeros(fft.spectrum_shape, complex)
            run.protect_field("psi", psi, grid, box)
            plane = np.zeros((spectrum if kind == "modes" else psi)[:, :, :1].shape)
            origin = (0, plane.shape[1] * comm.rank, 0) if kind == "modes" else box[0]
            run.protect_image("plane", plane, (6, 6, 1), (origin, plane.shape))
            def step(n):
                if kind != "over" or n == 0: fft.forward(psi, spectrum)
                if kind == "over" and n == 0: psi[...] = spectrum.reshape(psi.shape)
            run.no_test_steps()
            run.solve(step, last_step=3 if comm.size == 3 else 6)
    start("surface")
    for kind, why in ("modes", "plane is split among"), ("over", "psi has the size of"):
        assert (why if comm.size != 3 else "no refusal") in refusal(start, kind), kind"""
    for machines in 3, 2:
        check(program, tmp_path, machines=machines)


def test_so_do_modes_whose_axes_are_in_another_order(tmp_path: Path) -> None:
    program = """
    grid, box = (6, 12, 4), ((6 // comm.size * comm.rank, 0, 0), (6 // comm.size, 12, 4))
    def start():
        with open_run("run") as run:
            fft = run.plan_fft(np.complex128, grid, [1.0] * 3, box)
            psi, spectrum = np.ones(box[1], complex), np.zeros(fft.spectrum_shape, complex)
            run.protect_field("psi", psi, grid, box)
            plane = np.zeros(spectrum[:, :, :1].swapaxes(0, 1).shape)
            origin = (len(plane) * comm.rank, 0, 0)
            run.protect_image("plane", plane, (12, 6, 1), (origin, plane.shape))
            run.no_test_steps()
            run.solve(lambda n: fft.forward(psi, spectrum), last_step=3 if comm.size == 3 else 6)
    assert ("plane is split among" if comm.size != 3 else "no refusal") in refusal(start)"""
    for machines in 3, 2:
        check(program, tmp_path, machines=machines)
