"""Of six machines, the first and the fourth crash when they run rank 0. The other four are sound
and a majority, so the job could finish on them. With `control`, only the first is sick."""
import sys

from nodes import SERIES, Job, client, verdict

CRASH = """
        series.append(n - 1, u); comm.barrier()
        if n == 70 and comm.rank == 0 and os.environ["SBX_MACHINE"][-1] in sys.argv[3]:
            time.sleep(1); os.abort()"""
program = client(SERIES.replace("series.append(n - 1, u); time.sleep(0.01)", CRASH))
job = Job(6, 6, 0, *program, 100, "0" if "control" in sys.argv else "03", flags=["--timeout", 2])
code = job.end(limit_s=70)
verdict(code == 0, f"exit {code}")
