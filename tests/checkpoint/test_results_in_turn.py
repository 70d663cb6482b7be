"""Results of runs in turn stay, until steps that can count replace them."""
import subprocess
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from tests.checkpoint.test_results import start
from tests.support.mpirun import BUILD, needs_open_mpi

pytestmark = needs_open_mpi

# The words are the first run's `compress`, the last step, and the step of a stop.
PROGRAM = """
    v = np.zeros_like(u)
    u += np.random.default_rng(comm.rank).normal(size=u.shape)
    with sbx.exit_on_error(), open_run("a", steps=100, compress=words[0]) as a, \\
            open_run("b", steps=100, compress="off") as b:
        there = a.plan_alltoallv(u.dtype, comm, [32, 32], [0, 32], [32, 32], [0, 32])
        a.protect_field("u", u, *where)
        a.begin(advance=lambda _: there.exchange(u.copy(), u),
                energy=lambda: float(np.sum(u * u)), last_step=int(words[1]))
        b.protect_field("v", v, *where)
        b.begin(advance=lambda s: np.add(v, s[0], out=v), sources=lambda n: [1.0],
                energy=lambda: float(np.sum(v * v)), last_step=int(words[1]))
        turns = sbx.Turns(a, b)
        while turns.next() and a.step() & b.step():
            if a.steps_done() == int(words[2]):
                os.kill(os.getpid(), signal.SIGUSR1)
        a.finish()
        b.finish()"""


def exported(folder: Path, item: str) -> NDArray[np.float64]:
    out = folder.with_suffix(".npy")
    subprocess.run([BUILD / "bin/sbx", "export", folder, "--item", item, "--out", out], check=True)
    return np.asarray(np.load(out))


def test_results_short_of_their_budget_outlast_steps_that_will_not_count(tmp_path: Path) -> None:
    start(PROGRAM, tmp_path, "always", "20", "-1")
    result = exported(tmp_path / "a", "u")
    for stop in "30", "60":
        assert "will not count" in start(PROGRAM, tmp_path, "off", "100", stop, code=75).stderr
        assert np.array_equal(exported(tmp_path / "a", "u"), result)
        assert (exported(tmp_path / "b", "v") == 20).all()
    assert "starts over" not in start(PROGRAM, tmp_path, "always", "100", "-1").stderr
    assert (exported(tmp_path / "b", "v") == 100).all()
    assert not list(tmp_path.rglob("*-step20.manifest"))


def test_a_rounded_field_is_worked_out_again_only_after_the_first_step(tmp_path: Path) -> None:
    program = """
    v, speed = np.zeros((2, *u.shape))
    pattern = np.sin(np.arange(64.0) / 9).reshape(v.shape)
    with sbx.exit_on_error(), open_run("a", steps=100) as a, open_run("b", steps=100) as b:
        a.protect_field("u", u, *where)
        a.begin(advance=lambda s: np.add(u, s[0], out=u), sources=lambda n: [1.0],
                energy=lambda: float(np.sum(u * u)))
        b.protect_field("v", v, *where)
        b.protect_field("speed", speed, *where, norm="l2", bound=1e-4)
        first = b.restore()
        b.calibrate(lambda n: np.add(v, pattern, out=v), lambda: float(np.sum(v * v)),
                    last_step=100)
        assert first == 0 or (speed != np.abs(v)).any()
        if words[1] == "before":
            np.abs(v, out=speed)
        turns = sbx.Turns(a, b)
        while a.steps_done() < first + 15 and turns.next() and a.step():
            if a.steps_done() == first + 1:
                np.abs(v, out=speed)
            v += pattern
            b.end_step(float(np.sum(v * v)))
            np.abs(v, out=speed)
        assert first == int(words[0])"""
    start(program, tmp_path, "0", "before")
    assert "speed has changed" in start(program, tmp_path, "10", "before", code=64).stderr
    start(program, tmp_path, "10", "after")
