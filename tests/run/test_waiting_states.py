"""What waits during a lossy run takes little memory, and outlasts the loss of a disk."""
from pathlib import Path

from tests.checkpoint.folders import start

# A smooth field moves along its lines, and every tenth step smooths it.
SOLVER = """
    where = (8, 128, 256), ((4 * comm.rank, 0, 0), (4, 128, 256))
    x, y, z = np.indices(where[1][1]) + np.reshape(where[1][0], (3, 1, 1, 1))
    u = np.float32(np.sin(np.pi / 4 * x) * np.cos(np.pi / 16 * y) * np.sin(np.pi / 32 * z))
    lines = np.zeros((8, 64, 256), np.float32)
    def solve(run, before_call, after_step, before_audit):
        run.protect_field("u", u, *where)
        run.no_inputs()
        there = run.plan_transpose(np.float32, where[1], ((0, 64 * comm.rank, 0), lines.shape))
        back = run.plan_reverse(there)
        def step(n):
            before_call()
            there.exchange(u, lines)
            back.exchange(np.roll(lines, 1, 0), u)
            if n % 10 == 0:
                u[...] += 0.01 * (np.roll(u, 1, 1) + np.roll(u, -1, 1) - 2 * u)
        run.solve(step, lambda: float(np.sum(u * u, dtype=float)), after_step=after_step,
                  bearable=lambda: (before_audit(), np.inf)[1])
"""


def test_a_disk_loses_all_that_waits_on_it_between_the_real_steps(tmp_path: Path) -> None:
    start(SOLVER + """
    lasting, spoiled = [], set()
    def parked():
        return set(Path().glob(f"**/parked-rank{comm.rank}-*"))
    def spoil():
        for file in parked() - lasting[0] if lasting and comm.rank == 1 else []:
            with contextlib.suppress(FileNotFoundError):
                os.truncate(file, 8)
                spoiled.add(file)
    with sbx.exit_on_error(), open_run("out", 80, compress="always") as run:
        solve(run, spoil, lambda n: lasting.append(parked()), lasting.clear)
        assert run.statistics().steps_given_up == 0 and run.statistics().error_estimate > 0
    assert comm.allreduce(len(spoiled)) > 0""", tmp_path)


def test_the_sums_of_a_solver_with_a_filter_take_under_two_states(tmp_path: Path) -> None:
    start(SOLVER + """
    import ctypes
    class Heap(ctypes.Structure):
        _fields_ = [("sizes", ctypes.c_size_t * 10)]
    mallinfo2, used = ctypes.CDLL(None).mallinfo2, []
    mallinfo2.restype = Heap
    def measure():
        used.append(mallinfo2().sizes[4] + mallinfo2().sizes[7])
    with sbx.exit_on_error(), open_run("out", 80, compress="always", memory_bytes=0) as run:
        solve(run, lambda: None, lambda n: measure(), measure)
        assert run.statistics().steps_given_up == 0 and run.statistics().error_estimate > 0
    assert 0.25 < (used[-2] - used[-1]) / u.nbytes < 2, np.divide(used, u.nbytes)""", tmp_path)
