"""Nine machines. From step 120 on, the first three, one rack, cannot write the output that only
rank 0 writes, and it crashes there. The other six are a majority and are sound, so the job
could finish on them. With `control` only two machines are sick.
"""
from nodes import *

job = Job(
    9,
    9,
    0,
    *client(
        SERIES.replace(
            "series.append(n - 1, u); time.sleep(0.01)",
            """
        series.append(n - 1, u); time.sleep(0.01); comm.barrier()
        if n == 120: out.with_name("sick").touch()
        if out.with_name("sick").exists() and comm.rank == 0 and int(os.environ["SBX_MACHINE"][-1]) < int(sys.argv[3]): os.abort()""",
        )
    ),
    200,
    2 if "control" in sys.argv else 3,
    flags=["--timeout", 2],
)
code = job.end(limit_s=110)
verdict(code == 0, f"exit {code}")
