"""Sends lines of a field, each with one more number at its end, under the preload library."""
from _ranks import PREFIX, judge

judge(2, LD_PRELOAD=PREFIX / "lib/libsbx_preload.so")


def transposed(mean, swing, last_of):
    """How many of those numbers arrived changed, of how many, and how many times bytes shrank."""
    import numpy as np
    import sbx
    from mpi4py import MPI

    comm, side, part = MPI.COMM_WORLD, 64, 32
    box = sbx.Box((part * comm.rank, 0, 0), (part, side, side))
    x, y, z = np.ogrid[box.origin[0]:box.origin[0] + part, :side, :side]
    u = (mean + swing * np.sin(0.1 * x + 0.23 * y + 2 * np.pi * z / side)).astype(np.float32)
    sent = np.zeros((2, part, part, side + (last_of is not None)), np.float32)
    got, true, counts = np.zeros_like(sent), np.zeros_like(sent), np.zeros(2, int)

    def step(n):
        u[...] += np.float32(0.37) * (np.roll(u, 1, 2) - u)
        sent[..., :side] = lines = u.reshape(part, 2, part, side).swapaxes(0, 1)
        if last_of:
            sent[..., side] = last_of(lines)
        comm.Alltoall(sent, got)
        comm.Ialltoall(sent, true).Wait()   # The library leaves this one to MPI.
        counts[:] += np.sum(got[..., side:] != true[..., side:]), true[..., side:].size

    with sbx.exit_on_error(), sbx.Run(comm, steps=40, compress="always", block_tolerance=1e-4,
                                      progress=False) as run:
        run.protect_field("u", u, (side,) * 3, box)
        run.no_test_steps()
        run.solve(step)
        traffic = run.statistics()
    return *comm.allreduce(counts), traffic.bytes_raw / traffic.bytes_sent
