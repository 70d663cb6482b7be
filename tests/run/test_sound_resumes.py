"""A resume is held only to what its stored steps depend on."""
from pathlib import Path

from tests.checkpoint.folders import start
from tests.run.starts import check
from tests.support.mpirun import needs_open_mpi

pytestmark = needs_open_mpi


def test_a_step_may_read_the_ghosts_that_its_output_has_filled(tmp_path: Path) -> None:
    check("""
    def start(folder, wall, end):
        w = np.ones((len(u) + 2, 4, 4))
        def step(n): w[1:-1] += 0.1 * (w[:-2] + w[2:] - 3 * w[1:-1])
        def fill(n): w[comm.rank - 1] = comm.sendrecv(w[3 * comm.rank - 2], 1 - comm.rank)
        with sbx.Run(comm, steps=60, checkpoint_folder=folder,
                     checkpoint_fingerprint=folder * (folder != "once")) as run:
            run.protect_field("w", w, *where, halo=(1, 0, 0))
            w[-comm.rank] = wall
            run.no_inputs()
            run.solve(step, lambda: float(np.sum(w[1:-1]**2)), after_step=fill, last_step=end)
        return w
    start("once", 2, 45)
    assert "cannot tell whether it is this problem's" in refusal(start, "once", 4, 60)
    for wall in 1, 2:
        start(f"parts{wall}", wall, 45)
        assert "another problem" in refusal(start, f"parts{wall}", 3, 60)
        assert np.all(start(f"parts{wall}", wall, 60) == start(f"whole{wall}", wall, 60))""",
          tmp_path)


def test_a_source_may_change_until_it_is_taken(tmp_path: Path) -> None:
    check("""
    def start(folder, initial, end, loudness, onset=30, edit=1.0):
        u[...], v[...], v[1, 2, 3] = initial, 0.1, 0.1 * edit
        def step(n): u[...] += (n < 9) + loudness * (n >= onset) - v * np.tanh(u)
        with open_run(f"{folder}{initial}", 60) as run:
            run.protect_field("u", u, *where)
            run.solve(step, lambda: float(np.sum(u * u)), last_step=end)
        return u.copy()
    for initial in 1, 0:
        start("parts", initial, 20, 1)
        for edits in (19, 1), (30, 1.03):
            assert "another problem" in refusal(start, "parts", initial, 60, 2, *edits)
        start("parts", initial, 50, 2)
        assert np.all(start("parts", initial, 60, 2) == start("whole", initial, 60, 2))""",
          tmp_path)


def test_a_trial_with_a_hard_source_that_is_released_may_be_extended(tmp_path: Path) -> None:
    check("""
    def start(folder, steps, release=10):
        u[...] = 0
        def step(n):
            u[...] *= 0.9
            u[0, 2, 2] = np.exp(-(0.1 * (n - 30))**2) + u[0, 2, 2] * (n >= release)
        with open_run(folder, steps, compress="lossless") as run:
            run.protect_field("u", u, *where)
            run.solve(step, lambda: float(np.sum(u * u)))
        return u.copy()
    start("parts", 50)
    assert "another problem" in refusal(start, "parts", 100, 5)
    assert np.all(start("parts", 100) == start("whole", 100))
    start("parts", 110)""", tmp_path)


def test_a_kept_snapshot_follows_the_last_output(tmp_path: Path) -> None:
    check("""
    for at, steps, given_up in (3, 6, 0), (5, 6, 6), (5, 7, 6), (9, 9, 6):
        u[...] = 0
        with open_run("run", steps, compress="lossless") as run:
            run.protect_field("u", u, *where)
            run.output_steps(at=[at])
            run.solve(**count(u), after_step=lambda n: run.keep("snapshot", u, *where))
            run.recall("snapshot", v, *where)
            assert np.all(v == at) and run.statistics().steps_given_up == given_up""", tmp_path)


def test_so_does_that_of_a_run_which_has_ended_early(tmp_path: Path) -> None:
    check("""
    for first, steps in (4, {"every": 4}), (5, {"every": 5}), (7, {"at": [7]}), (4, {"every": 4}):
        u[...] = 0
        with open_run("run", 20, compress="lossless") as run:
            run.protect_field("u", u, *where)
            run.output_steps(**steps)
            run.solve(**count(u),
                      after_step=lambda n: (run.keep("snapshot", u, *where), run.end_here()))
            run.recall("snapshot", v, *where)
            assert np.all(v == first)""", tmp_path)


def test_a_combined_peak_need_not_change_as_one_share_did(tmp_path: Path) -> None:
    program = """
    peak = np.zeros(1)
    with contextlib.suppress(Killed), open_run("run", 9, checkpoint_every_steps=1000) as run:
        run.protect_field("u", u, *where)
        run.protect_bytes("peak", peak.tobytes, lambda s: np.fmax(peak, np.frombuffer(s), out=peak),
                          clear=lambda: peak.fill(0), per_rank="share")
        def output(n):
            if n == 6 and began == [0]: kill_after(run, 4)
            peak[0] = max(peak[0], 99 if n == 1 and comm.rank < 3 else n)
            if n == 4: run.save_next()
        run.solve(**count(u), before_steps=(began := []).append, after_step=output)
        assert peak[0] == 99
    assert began == [0 if comm.size == 4 else 4]"""
    for machines in 4, 3:
        check(program, tmp_path, machines=machines)


def test_nor_must_other_ranks_draw_the_same_forcing(tmp_path: Path) -> None:
    program = """
    seed = np.array([comm.rank + 1.0])
    with contextlib.suppress(Killed), open_run("run", 9, checkpoint_every_steps=1000) as run:
        run.protect_field("u", u, *where)
        run.protect_field("forcing", v, *where)
        run.protect_bytes("seed", seed.tobytes, lambda s: np.copyto(seed, np.frombuffer(s)),
                          per_rank="own")
        def step(n):
            if n == 5 and began == [0]: kill_after(run, 4)
            if n % 4 == 0: v[...] = seed[0] = 75 * seed[0] % 65537
            u[...] += v
        run.no_test_steps()
        run.solve(step, before_steps=(began := []).append,
                  after_step=lambda n: n == 4 and run.save_next())
    assert began == [0 if comm.size == 2 else 4]"""
    for machines in 2, 3:
        check(program, tmp_path, machines=machines)


def test_no_fingerprint_vouches_for_a_share_that_began_with_a_dropped_shot(tmp_path: Path) -> None:
    program = """
    def start(shot, first=0.0):
        u[...], total = 0, np.array([first])
        with open_run(shot, 9, compress="lossless") as run:
            run.independent()
            run.protect_field("u", u, *where)
            run.protect_bytes("total", total.tobytes, lambda s: np.copyto(total, np.frombuffer(s)),
                              per_rank="sum")
            run.solve(**count(u), after_step=lambda n: np.add(total, comm.rank + 1, out=total))
        return total[0]
    why = refusal(start, "last", sum(map(start, "abc" if comm.size == 2 else "bc")))
    assert ("no refusal" if comm.size == 2 else "does not vouch") in why"""
    for machines in 2, 3:
        check(program, tmp_path, machines=machines)


def test_a_past_source_is_compared_to_a_hundred_thousandth_of_its_peak(tmp_path: Path) -> None:
    program = """
    sources = lambda n: [np.cos(n) + float(words[1]) * (n == int(words[2]))]
    with sbx.exit_on_error(), open_run("out") as run:
        run.protect_field("u", u, *where)
        run.solve(**count(u) | dict(sources=sources), last_step=int(words[0]))"""
    start(program, tmp_path, 60, 0, 0)
    for step in 2, 58:
        assert f"not these at step {step}" in start(program, tmp_path, 80, 1.2e-5, step,
                                                    code=64).stderr
    assert "of step 60" in start(program, tmp_path, 80, 1e-7, 58).stderr
