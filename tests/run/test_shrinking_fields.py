"""A bound that goes by a field's size holds at the end, however large the field was in between."""
from pathlib import Path

import pytest

from tests.checkpoint.folders import start

# Takes the norm, how the output follows a fading wave, and the step at which the run is stopped.
PROGRAM = """
    norm, kind, last = words
    u[...] = np.random.default_rng(comm.rank).normal(size=u.shape)
    total, exact = 0 * u, (u.copy(), 0 * u, 0 * u)
    def advance(u, v, total):
        u += v - 0.2 * u
        v -= 0.1 * u
        total[...] = {"cancels": total + u, "grows": total + u * u, "anew": u,
                      "mean": (total + u) / 2}[kind]
    with sbx.exit_on_error():
        run = open_run("out", 80, checkpoint_every_steps=20)
        run.protect_field("u", u, *where)
        run.protect_field("v", v, *where)
        run.protect_field("total", total, *where, norm, 0.01)
        run.solve(advance=lambda _: advance(u, v, total),
                  energy=lambda: float(np.sum(v * v / 0.1 + u * u + u * v)),
                  after_step=lambda n: n == int(last) and os.kill(os.getpid(), signal.SIGUSR1))
        for _ in range(80):
            advance(*exact)
        assert (run.statistics().steps_given_up > 0) == (kind == "cancels")
        is_rounded = comm.allreduce((total != exact[2]).any(), MPI.LOR)
        assert kind == "mean" or is_rounded == (kind == "grows")
        assert np.linalg.norm(total - exact[2]) <= 0.01 * np.linalg.norm(exact[2])
        del run"""


@pytest.mark.parametrize("norm, kind", [("l2", "cancels"), ("gradient", "cancels"), ("l2", "anew"),
                                        ("l2", "mean"), ("relative", "cancels"),
                                        ("relative", "grows")])
def test_only_an_error_over_the_bound_costs_a_pass(tmp_path: Path, norm: str, kind: str) -> None:
    for last in 18, 38, -1:
        start(PROGRAM, tmp_path, norm, kind, last, code=75 if last > 0 else 0)
