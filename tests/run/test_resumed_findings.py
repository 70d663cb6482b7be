"""A resume with a fingerprint takes from the stored findings what still holds, and no more."""
from pathlib import Path

from tests.checkpoint.folders import start

# Takes the solver's form, `compress`, and the step at which the run is stopped. Prints its calls.
PROGRAM = """
    form, compress, last = words
    u[...], lines, calls = np.random.default_rng(0).normal(size=u.shape), np.zeros((12, 2, 4)), []
    with sbx.exit_on_error():
        run = open_run("out", 400, compress=compress, checkpoint_every_steps=190,
                       checkpoint_fingerprint="a", validated=form == "validated")
        run.protect_field("u", u, *where)
        there = run.plan_transpose(float, where[1], ((0, 2 * comm.rank, 0), lines.shape))
        back = run.plan_reverse(there)
        def step(_):
            calls.append(None)
            there.exchange(u, lines)
            back.exchange(np.roll(lines, 1, 0), u)
        run.solve(**{"advance" if form == "advance" else "step": step},
                  energy=lambda: float(np.sum(u * u)),
                  after_step=lambda n: n == int(last) and os.kill(os.getpid(), signal.SIGUSR1))
        assert (run.statistics().error_estimate > 0) == (compress == "always")
        if comm.rank == 0:
            print(len(calls))
        del there, back, run"""


def test_an_exact_step_resumes_a_lossy_advance(tmp_path: Path) -> None:
    start(PROGRAM, tmp_path, "advance", "always", 300, code=75)
    assert "checkpoint of step 3" in start(PROGRAM, tmp_path, "step", "off", -1).stderr


def test_a_validated_resume_does_not_sweep_again(tmp_path: Path) -> None:
    start(PROGRAM, tmp_path, "validated", "always", 300, code=75)
    assert int(start(PROGRAM, tmp_path, "validated", "always", -1).stdout) < 200
