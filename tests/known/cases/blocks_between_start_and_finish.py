"""Rank 0 starts a transpose, receives a message of its own from rank 1, and finishes. Rank 1 sends
it after its `finish`.

With MPI_Ialltoall that is a sound program. With a plan it deadlocks, since data moves only
inside sbx's calls. It is right if it ends with the right values. With `control` rank 0 finishes
before it receives. Each rank sends 16 MB, since up to 4 MB may leave inside `start`.
"""
from launch import launch

launch(2, limit_s=20, may_refuse=False)
from client import *

rows, columns = slabs(128, 128, 512)
field = np.random.default_rng(1).normal(size=(128, 128, 512))
lines = np.zeros(columns.extent)
with sbx.exit_on_error(), sbx.Run(comm, steps=1, progress=False) as run:
    plan = run.plan_transpose(float, rows, columns)
    plan.start(field[rows.origin[0] :][:64], lines)
    early = comm.rank == 0 and "control" not in sys.argv
    if early:
        comm.recv(source=1)
    plan.finish()
    if comm.rank == 1:
        comm.send("a halo", 0)
    elif not early:
        comm.recv(source=1)
result(comm.allreduce((lines == field[:, columns.origin[1] :][:, :64]).all(), MPI.LAND), "it ended")
