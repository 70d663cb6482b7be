"""A rank is killed after MPI_Finalize, before it has written its results, behind a pipe that loses
mpirun's code. `sbx supervise` must not exit with 0 without the results. With `control` there is no
pipe.
"""
from starts import *
import shlex

PROGRAM = """
with sbx.exit_on_error(), open_run() as run: run.protect_field("u", u, *where); run.solve(**counter(u))
rank = comm.rank; MPI.Finalize()
if rank == 0:
    if not Path("hit").exists(): Path("hit").touch(); os.kill(os.getpid(), signal.SIGKILL)
    Path("results").touch()
"""
line = shlex.join(map(str, command(PROGRAM))) + ("" if control else " | cat")
code, has_results = (
    sh(SBX, "supervise", "--", "sh", "-c", line).returncode,
    (work / "results").exists(),
)
verdict(
    code != 0 or has_results, f"exit {code}, {'with' if has_results else 'without'} the results"
)
