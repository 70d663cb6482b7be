"""Three machines and a spare on which the program cannot start. The job is stopped, one machine
goes away, and the same command is given. The two sound machines hold the checkpoint and are
enough for two copies, so the job must go on without the spare and finish. Today the spare
counts as proven merely by being in the first start, and is seated until the job gives up. With
`control` the machine is lost just after the command is given again, which works.
"""
from nodes import *
import signal

job = Job(
    4,
    3,
    1,
    "sh",
    "-c",
    'case $SBX_STORE in */s3) exit 127;; esac; exec "$@"',
    "-",
    *client(SERIES),
    600,
    flags=["--timeout", 1],
)
job.saved(100)
job.nodes[0].send_signal(signal.SIGTERM)
job.end()
job.kill(2)
if "control" in sys.argv:
    job.start(*job.all)
    job.saved(250)
    job.kill(2)
else:
    job.start(0, 1, 3)
code = job.end(limit_s=100)
verdict(code == 0, f"exit {code}, with two sound machines and a majority")
