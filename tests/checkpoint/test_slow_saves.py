"""A save that outlasts the interval leaves the steps time to go on."""
from pathlib import Path

from tests.checkpoint.folders import start
from tests.support.mpirun import needs_open_mpi

pytestmark = needs_open_mpi


def test_the_steps_get_as_long_as_they_have_waited(tmp_path: Path) -> None:
    # A busy machine can only make the gaps longer.
    start("""
    import time
    WAIT_S, times = 0.1, []
    def save_slowly():
        times.append(time.monotonic())
        time.sleep(WAIT_S)
        return b"note"
    def count_saves(n):
        if n == 1:
            times.clear()
        if comm.bcast(len(times)) >= 5:
            raise Dropped
    with sbx.exit_on_error(), open_run("out", 10**9, checkpoint_every_s=WAIT_S / 10,
                                       compress="lossless") as run:
        run.protect_field("u", u, *where)
        run.protect_bytes("note", save_slowly, lambda saved: None, is_note=True)
        run.no_test_steps()
        with contextlib.suppress(Dropped):
            run.solve(lambda n: np.add(u, 1, out=u), after_step=count_saves)
        assert comm.rank > 0 or np.diff(times).min() >= 2 * WAIT_S, np.diff(times)""", tmp_path)
