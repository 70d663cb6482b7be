"""Three nodes run a job with `wall_time_limit_s = 20`. The first node is killed after 13 s and
started again at once, as a service manager would. The job must still save and stop by its
limit. The limit now counts from that node's new start. With `control`, it is the last node.
"""
from nodes import *

program = client(
    """
u = np.zeros((1, 8, 8))
with sbx.exit_on_error(), sbx.Run(comm, steps=10**6, checkpoint_folder=out, checkpoint_every_steps=100, checkpoint_fingerprint="count", wall_time_limit_s=20, progress=False) as run:
    run.protect_field("u", u, (comm.size, 8, 8), ((comm.rank, 0, 0), u.shape))
    run.solve(sources=lambda n: [1.0], advance=lambda a: np.add(u, a[0], out=u), energy=lambda: float(np.sum(u * u)), after_step=lambda n: time.sleep(0.01))
"""
)
began, job = time.monotonic(), Job(3, 3, 0, *program)
job.until(lambda: time.monotonic() > began + 13)
node = 2 if "control" in sys.argv else 0
job.kill(node)
job.start(node)
code = job.end()
took = time.monotonic() - began
verdict(
    code == 75 and took < 22, f"the job exits with {code} after {took:.0f} s; its limit is 20 s"
)
