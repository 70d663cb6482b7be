"""18 machines and eight spares. At step 100 eight machines, one rack, lose a mount, and from then
on the program cannot start there. The other 18 are sound, so the job must replace the eight and
finish. Today each failure blames only the one machine whose report won, so two in a row seldom
agree, and the job gives up. With `control` one machine is sick.
"""
from nodes import *

sick = "[3]" if "control" in sys.argv else "[2-9]"
job = Job(
    26,
    18,
    8,
    "sh",
    "-c",
    f'case $SBX_STORE in */s{sick}) [ -e {work}/sick ] && exit 127;; esac; exec "$@"',
    "-",
    *client(
        SERIES.replace(
            "time.sleep(0.01)",
            """time.sleep(0.01); \
n == 100 and comm.rank == 3 and not out.with_name("sick").exists() and (out.with_name("sick").touch(), os.abort())""",
        )
    ),
    200,
    flags=["--timeout", 2],
)
code = job.end(limit_s=110)
starts = {line.split("starting")[1] for line in log() if "starting incarnation" in line}
verdict(
    code == 0,
    f"exit {code}, after {len(starts)} restarts; the last was"
    + max(starts, key=lambda line: int(line.split()[1])),
)
