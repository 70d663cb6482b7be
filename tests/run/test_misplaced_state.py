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


def test_a_ring_by_the_steps_number_is_refused_with_calibrate_or_if_large(tmp_path: Path) -> None:
    check("""
    def start(size, end, moves_values=False):
        ring, n = [np.zeros(u.shape) for _ in range(size)], 0
        def step(_):
            nonlocal n
            ring[(n + 1) % size][...] = ring[n % size] + 1
            n += 1
        with open_run(str(size), 30) as run:
            run.protect_field("u", lambda: ring[n % size], *where)
            first = n = run.restore()
            if moves_values: ring[n % size][...] = ring[0]
            if size == 3: run.calibrate(step, lambda: np.sum(ring[n % size]**2), last_step=30)
            for k in range(first, end):
                step(k)
                run.end_step()
            run.finish()
        assert np.all(ring[n % size] == end)
    for size in 3, 8:
        start(size, 19)
        assert "depends on the step's number" in refusal(start, size, 30)
    start(3, 30, True)""", tmp_path)


def test_a_constant_does_not_excuse_a_small_field_that_is_swapped(tmp_path: Path) -> None:
    check("""
    def start():
        u[0, 0, 0], wind = 1, np.ones(u.shape)
        with open_run("run", 20) as run:
            run.protect_field("u", u, *where)
            run.protect_field("wind", wind, *where)
            for n in range(run.restore(), 20):
                (v, u)[n % 2][...] = 0.9 * (u, v)[n % 2] * wind
                run.end_step()
            run.finish()
    assert "does not change in every step" in refusal(start)""", tmp_path)


def test_nor_does_a_resume_begin_from_its_older_buffer(tmp_path: Path) -> None:
    check("""
    def start(kind, kill):
        u[...] = v[...] = 0
        u[0, 0, 0], wind, pair = 1, np.ones(u.shape), [u, v]
        with contextlib.suppress(Killed), open_run(kind, 20, checkpoint_every_steps=1000) as run:
            run.protect_field("u", u, *where)
            run.protect_field("wind", wind, *where)
            for n in range(run.restore(), 20):
                if n == kill: raise Killed
                wind *= 0.99
                if kind == "by_number": pair = [u, v][::1 - n % 2 * 2]
                if kind != "output": pair[1][...] = pair[0] * wind
                if kind == "output" and n % 2: u[0, 0, 0] = wind[0, 0, 0]
                pair.reverse()
                if n in (8, 9): run.save_next()
                run.end_step()
            run.finish()
    for kind in "swapped", "by_number", "output":
        start(kind, 10)
        wanted = "no refusal" if kind == "output" else "other values in u"
        assert wanted in refusal(start, kind, None), kind""", tmp_path)


def test_a_partner_takes_an_exact_run_with_no_store_back_to_its_start(tmp_path: Path) -> None:
    check("""
    import itertools
    del os.environ["SBX_STORE"]
    def start(time_of):
        u[...] = v[...] = 0
        line = np.zeros((12, 2, 4))
        with (open_run(None, 40, compress="off") as a, open_run(None, 40, compress="always") as b):
            a.protect_field("u", u, *where)
            a.begin(lambda n: np.add(u, float(time_of(n) < 9), out=u), lambda: np.sum(u * u))
            v[...] = np.random.default_rng(comm.rank).random(v.shape)
            out = b.plan_transpose(v.dtype, where[1], ((0, 2 * comm.rank, 0), line.shape))
            back = b.plan_reverse(out)
            def shift(_):
                out.exchange(v, line)
                back.exchange(np.roll(line, 1, 0), v)
            b.protect_field("v", v, *where)
            b.begin(advance=shift, energy=lambda: np.sum(v * v))
            turns = sbx.Turns(a, b)
            for bearable in 1e-300, np.inf:
                while turns.next(): a.step(); b.step()
                assert b.audit(bearable) == (bearable > 1)
        assert np.all(u == 9), u.max()
    start(lambda n: n)
    calls = itertools.count()
    assert "gave two results" in refusal(start, lambda n: next(calls))""", tmp_path)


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
            first = run.restore()
            for n in range(first, first + 3):
                if kind != "over" or n == 0: fft.forward(psi, spectrum)
                if kind == "over" and n == 0: psi[...] = spectrum.reshape(psi.shape)
                run.end_step()
            run.finish()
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
            run.restore()
            for n in range(3):
                fft.forward(psi, spectrum)
                run.end_step()
            run.finish()
    assert ("plane is split among" if comm.size != 3 else "no refusal") in refusal(start)"""
    for machines in 3, 2:
        check(program, tmp_path, machines=machines)
