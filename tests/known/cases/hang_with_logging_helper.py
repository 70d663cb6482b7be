"""After the Run, rank 1 blocks for good in the first start, and the others wait for it in a
barrier. Rank 0 has a helper that logs a line a second, as a resource monitor does. The ranks
are stuck, so they must be restarted after --stall-timeout (3 s), and the second start finishes.
With `loop` there is no helper, and rank 1 spins in an endless loop. With `control` there is no
helper, and it blocks.
"""
from nodes import *

job = Job(
    3,
    3,
    0,
    *client(
        SERIES
        + """
import subprocess
first = out.with_name("first"); stuck = not first.exists(); comm.barrier(); first.touch()
if comm.rank == 0 and sys.argv[3] == "helper": subprocess.Popen(["sh", "-c", "while sleep 1; do date; done"], stdout=open(out.with_name("monitor"), "a"))
while stuck and comm.rank == 1: sys.argv[3] == "loop" or time.sleep(1e6)
comm.barrier()
"""
    ),
    50,
    sys.argv[1] if sys.argv[1:] else "helper",
    flags=["--stall-timeout", 3],
)
code = job.end(limit_s=60)
verdict(code == 0, f"exit {code}")
