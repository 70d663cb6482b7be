"""A job on three machines loses one for good and goes on with two. It is then stopped with
SIGTERM, as at the end of an allocation, and the same command is given on those two, whose
stores are whole. They are a majority, which is all that a later start needs, so the job must
finish. Today any odd number of members needs one more than a majority. With `control` all three
are started again. A number as argument is the member count.
"""
from nodes import *
import signal

count = next((int(word) for word in sys.argv[1:] if word.isdigit()), 3)
alive = range(count // 2 + 1)
job = Job(count, count, 0, *client(SERIES), 900, flags=["--timeout", 1, "--wait", 20])
job.saved(100)
for i in reversed(range(len(alive), count)):
    job.kill(i)
    job.saved(200 + 100 * (count - i))
job.nodes[0].send_signal(signal.SIGTERM)
stopped = job.end()
if stopped != 75:
    sys.exit(f"the stop gave {stopped}")
job.start(*(job.all if "control" in sys.argv else alive))
code = job.end()
verdict(
    code == 0, f"given again on {len(job.nodes)} of {count} members with whole stores: exit {code}"
)
