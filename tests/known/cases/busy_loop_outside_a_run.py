"""After the Run, rank 1 of the first start spins in an endless loop, and rank 0 waits for it. The
ranks are stuck, so they should be restarted after the stall timeout of 8 s. With `control` it
sleeps instead. In a shorter time, a rank on a busy host might get too few ticks to count as working.
"""
from nodes import *

PROGRAM = """
first = out.with_name("first"); is_stuck = not first.exists(); comm.barrier(); first.touch()
while is_stuck and comm.rank == 1:
    if "control" in sys.argv: time.sleep(1e6)
comm.barrier()
"""
job = Job(2, 2, 0, *client(SERIES + PROGRAM), 10, *sys.argv[1:], flags=["--stall-timeout", 8])
job.until((work / "first").exists)
job.until(lambda: any("no progress" in line for line in log()), limit_s=24)
code = job.end(limit_s=30)
verdict(code == 0, f"exit {code}")
