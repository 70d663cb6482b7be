"""Two runs go side by side under plain mpirun, and both are asked to stop. One is in a step that
takes 63 s more. It must still save. With `control` that step takes 3 s.
"""
from nodes import verdict, work
from starts import start

PROGRAM = """
sbx.join_job(comm, "independent")
def after_step(n):
    if n == 20: comm.Barrier(); stop(); time.sleep(comm.rank * (3 if control else 63))
    time.sleep(0.01)
with sbx.exit_on_error(), open_run(f"shot{comm.rank}", 1000, MPI.COMM_SELF, compress="lossless",
                                   checkpoint_copies=1) as run:
    run.protect_field("u", u, u.shape, ((0, 0, 0), u.shape))
    run.solve(**counter(u), after_step=after_step)
"""

code = start(PROGRAM)[0]
saved = any(work.glob("stores/1/**/*.manifest"))
verdict(saved, f"exit code {code}; the slower run has {'a' if saved else 'no'} checkpoint")
