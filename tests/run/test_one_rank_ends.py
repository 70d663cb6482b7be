"""What ends a run on some ranks reaches those that would wait for them."""
from pathlib import Path

import pytest

from tests.checkpoint.test_results import start
from tests.support.mpirun import needs_open_mpi

pytestmark = needs_open_mpi


@pytest.mark.parametrize("target", ["np.zeros(16384 - comm.rank)",
                                    "np.zeros(32768)[::1 + comm.rank][:16384]"])
def test_a_plan_s_error_ends_its_run_though_it_is_caught(tmp_path: Path, target: str) -> None:
    start("""
    with open_run() as run:
        plan = run.plan_alltoallv(float, comm, [8192] * 2, [0, 8192], [8192] * 2, [0, 8192])
        exits = []
        run.protect_field("u", u, *where)
        for call in (lambda: plan.exchange(np.ones(16384), eval(words[0])),
                     lambda: run.solve(*counting(u))):
            try:
                call()
            except sbx.Error as error:
                exits.append(error.exit)
            comm.barrier()
    assert exits == [[70, 70], [64, 70]][comm.rank], exits""", tmp_path, target)


def test_a_team_s_stop_stops_the_others(tmp_path: Path) -> None:
    result = start("""
    sbx.join_job(comm, "independent")
    with sbx.exit_on_error(), sbx.Run(MPI.COMM_SELF, steps=10**9, checkpoint_copies=1,
                                      checkpoint_folder=out / str(comm.rank)) as run:
        run.protect_field("u", u, u.shape, ((0, 0, 0), u.shape))
        def after_step(n):
            if n == 3:
                comm.barrier()
                if comm.rank == 1:
                    os.kill(os.getpid(), signal.SIGUSR1)
        run.no_inputs()
        run.no_test_steps()
        run.solve(lambda n: np.add(u, 1, out=u), after_step=after_step)""", tmp_path, code=75)
    assert result.stderr.count("stopped on request with step") == 2
