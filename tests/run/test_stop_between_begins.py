"""A stop in a member's `begin` archives the leader too, though their group is not declared yet."""
import shutil
from pathlib import Path

from tests.support.mpirun import PYTHON, mpirun, needs_open_mpi

pytestmark = needs_open_mpi
PROGRAM = """if True:
    import os, signal, sys, numpy as np, sbx
    from mpi4py import MPI
    comm, (out, stop) = MPI.COMM_WORLD, sys.argv[1:]
    os.environ["SBX_STORE"] = f"{out}/stores/{comm.rank}"

    def begin(name):
        u = np.random.default_rng(comm.rank).normal(size=(1, 8, 8))
        run = sbx.Run(comm, steps=40, compress="always", progress=False,
                      checkpoint_folder=f"{out}/{name}", checkpoint_archive=f"{out}/archive-{name}")
        there = run.plan_alltoallv(u.dtype, comm, [32, 32], [0, 32], [32, 32], [0, 32])
        run.protect_field("u", u, (2, 8, 8), ((comm.rank, 0, 0), u.shape))
        run.no_inputs()
        if stop == name:
            os.kill(os.getpid(), signal.SIGUSR1)
        run.begin(advance=lambda _: there.exchange(u.copy(), u),
                  energy=lambda: float(np.sum(u * u)))
        return run

    with sbx.exit_on_error(), begin("a") as a, begin("b") as b:
        turns = sbx.Turns(a, b)
        if comm.rank == 0:
            print(a.steps_done(), flush=True)
        while turns.next() and a.step() & b.step():
            if stop == str(a.steps_done()):
                os.kill(os.getpid(), signal.SIGUSR1)
        a.finish(), b.finish()"""


def test_the_disks_may_then_go(tmp_path: Path) -> None:
    command = [PYTHON, "-c", PROGRAM, str(tmp_path)]
    mpirun([*command, "5"], [1, 1], 75)
    shutil.rmtree(tmp_path / "archive-a")
    mpirun([*command, "b"], [1, 1], 75)
    shutil.rmtree(tmp_path / "stores")
    assert int(mpirun([*command, "never"], [1, 1]).stdout) >= 5
