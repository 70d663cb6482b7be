"""A second pass needs the initial state, which waits on the machines' disks."""
from pathlib import Path

import pytest

from tests.checkpoint.folders import start

# Takes each rank's machine, and the machines whose disks spoil what waits there.
PROGRAM = """
    os.environ.update(SBX_MACHINE=words[0][comm.rank], SBX_STORE=f"stores/{words[0][comm.rank]}")
    shape = 2 + comm.rank, 256, 256
    where = (9, 256, 256), (([0, 2, 5][comm.rank], 0, 0), shape)
    first = np.random.default_rng(comm.rank).normal(size=shape)
    first[:2] *= comm.rank != 2
    u = first.copy()
    with sbx.exit_on_error(), open_run("out", 40, compress="always") as run:
        run.protect_field("u", u, *where)
        there = run.plan_transpose(float, where[1], ((0, [0, 64, 128][comm.rank], 0),
                                                     (9, [64, 64, 128][comm.rank], 256)))
        back, lines = run.plan_reverse(there), np.zeros((9, [64, 64, 128][comm.rank], 256))
        def advance(_):
            there.exchange(u, lines)
            back.exchange(np.roll(lines, 1, 0), u)
        def spoil(n):
            if n < 40 or len(passes) > 1:
                return
            comm.barrier()
            for machine in words[1] * (comm.rank == 0):
                assert [os.truncate(f, 8) for f in Path("stores", machine).glob("**/parked*")]
            comm.barrier()
        passes = []
        run.solve(advance=advance, energy=lambda: float(np.sum(u * u)), after_step=spoil,
                  before_steps=lambda n: passes.append((u == first).all()),
                  bearable=lambda: 0 if len(passes) == 1 else np.inf)
        assert passes == [True, True]"""


@pytest.mark.parametrize("machines, failed, code", [("abc", "c", 0), ("aab", "a", 0),
                                                    ("abc", "bc", 70)])
def test_it_outlasts_one_disk(tmp_path: Path, machines: str, failed: str, code: int) -> None:
    start(PROGRAM, tmp_path, machines, failed, code=code, machines=3)
