"""A run's last step always gets a progress line."""
from tests.support.mpirun import PYTHON, mpirun, needs_open_mpi


@needs_open_mpi
def test_it_follows_a_verdict_that_has_lines_of_its_own() -> None:
    program = """if True:
        import time, numpy as np, sbx
        from mpi4py import MPI
        first = 2 * MPI.COMM_WORLD.rank
        rows, columns = sbx.Box((first, 0, 0), (2, 4, 64)), sbx.Box((0, first, 0), (4, 2, 64))
        u, lines = np.random.default_rng(first).random(rows.extent), np.zeros(columns.extent)
        pauses = []
        def advance(_):
            time.sleep(pauses.pop() if pauses else 0)
            out.exchange(u, lines)
            back.exchange(np.roll(lines, 1, 0), u)
        with sbx.exit_on_error(), sbx.Run(MPI.COMM_WORLD, steps=30, compress="always") as run:
            out = run.plan_transpose(u.dtype, rows, columns)
            back = run.plan_reverse(out)
            run.protect_field("u", u, (4, 4, 64), rows)
            run.no_inputs()
            run.solve(advance=advance, energy=lambda: float(np.sum(u * u)),
                      after_step=lambda done: pauses.extend([2.5] * (done == 30)))"""
    log = mpirun([PYTHON, "-c", program], [1, 1]).stderr
    assert "test step" in log and "step 30/30" in log
