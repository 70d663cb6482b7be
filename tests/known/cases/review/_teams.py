"""Two independent teams of two ranks, which are stopped at step 70. Not a case."""
from _stores import *

write_client("""
import contextlib
words = sys.argv[1:]
sbx.join_job(comm, "independent")
mine = comm.rank // 2; team = comm.Split(mine)
u, box = np.zeros((6, 8, 8)), ((6 * team.rank, 0, 0), (6, 8, 8))
def after_step(n):
    time.sleep(0.01)
    if n == 70 and "on" not in words:
        comm.Barrier(); stop(); time.sleep(3 * mine * ("slow" in words))
archive = {} if "mixed" in words and mine == 0 else dict(checkpoint_archive=f"archive{mine}")
try:
    with contextlib.nullcontext() if "abort" in words else sbx.exit_on_error():
        with sbx.Run(team, steps=200, checkpoint_folder=f"shot{mine}", checkpoint_every_steps=20, progress=False, **archive) as run:
            run.protect_field("u", u, grid, box); run.no_inputs()
            run.solve(**counter(u), after_step=after_step, before_steps=lambda n: comm.rank == 2 and print("told: begins at", n, flush=True))
except sbx.Error as error:
    if "first" in words and comm.rank > 0:
        comm.Barrier()
    if "first" in words:
        time.sleep(2)
    comm.Abort(int(error.exit))
""")
